package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gngtree.formats.VectorFile;

/** Refuses two new files of one command if one starts with the rows and labels of the other. See journal/file-identity.md. */
final class PartialCopyCheck {
    private static final int BATCH_ROW_COUNT = 1024;

    private final Map<Long, List<VectorFile>> filesByFirstRow = new LinkedHashMap<>();

    void addFile(VectorFile file, RowRange firstRows) {
        filesByFirstRow
                .computeIfAbsent(hashRow(firstRows, 0), _ -> new ArrayList<>())
                .add(file);
    }

    /** Reads only the files that share their first row with another. */
    void checkFiles() throws IOException {
        for (List<VectorFile> group : filesByFirstRow.values()) {
            if (group.size() > 1) {
                group.sort(Comparator.comparingLong(VectorFile::rowCount));
                comparePrefixes(group);
            }
        }
    }

    /** {@code files} are in ascending order of their row counts, so each is read once. */
    private static void comparePrefixes(List<VectorFile> files) throws IOException {
        Map<Long, VectorFile> filesByChecksum = new HashMap<>();
        long maxRowCount = countComparedRows(files.get(files.size() - 2));
        for (VectorFile file : files) {
            long rowCount = Math.min(countComparedRows(file), maxRowCount);
            long checksum = 0;
            long[] hashes = {};
            try (VectorFile.RowCursor cursor = file.openCursor()) {
                for (long row = 0; row < rowCount; row++) {
                    int index = (int) (row % BATCH_ROW_COUNT);
                    if (index == 0) {
                        hashes = hashRows(
                                cursor, row, (int) Math.min(BATCH_ROW_COUNT, file.rowCount() - row), file.dimension());
                    }
                    checksum += hashes[index];
                    VectorFile copy = filesByChecksum.get(checksum);
                    if (copy != null) {
                        throw new IOException(
                                ("%s: has the same first %d rows as %s, which seems to be a copy of it or of"
                                                + " its start. Omit that file, or import both without --skip-imported")
                                        .formatted(
                                                file.input().getLocation(),
                                                row + 1,
                                                copy.input().getLocation()));
                    }
                }
            }
            filesByChecksum.put(checksum, file);
        }
    }

    /** Omits the last row, which may be cut inside a number, unless only one row would remain. */
    private static long countComparedRows(VectorFile file) {
        return file.rowCount() > 2 ? file.rowCount() - 1 : file.rowCount();
    }

    private static long[] hashRows(VectorFile.RowCursor cursor, long firstRow, int rowCount, int dimension)
            throws IOException {
        RowRange rows = RowRange.readRows(cursor, firstRow, rowCount, dimension);
        return IntStream.range(0, rowCount)
                .mapToLong(index -> hashRow(rows, index))
                .toArray();
    }

    private static long hashRow(RowRange rows, int index) {

        // The odd factor makes a sum of these hashes depend on the order of the labels.
        return rows.sumRows(index, index + 1) + rows.hashLabel(index) * (2 * (rows.firstRow() + index) + 1);
    }
}
