package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.gngtree.api.ImportedFile;
import org.gngtree.cli.ingest.StoredRows.Anchor;
import org.gngtree.formats.VectorFile;

/**
 * Refuses a new file that shares its rows with a file of the dataset although no checksum matches, as a renamed partial
 * or sorted copy does. It compares samples with the stored rows. See journal/K5-renamed-partial-copy.md.
 */
final class StoredRowCheck {
    private static final int MAX_SAMPLE_COUNT = 16;

    /** Unrelated files can start with this many equal rows, such as measurements of reference materials. */
    private static final int MAX_REFERENCE_ROW_COUNT = 64;

    /** Fewer distinct rows can be equal by chance, as rows of zeros are. */
    static final int MIN_MATCH_COUNT = 4;

    /** More common rows than this are not only reference rows. */
    static final int MAX_SHARED_ROW_COUNT = 2 * MAX_REFERENCE_ROW_COUNT;

    private final StoredRows storedRows;

    /** The rows of a new file from which samples are taken. */
    private record SampleRange(long firstRow, long rowCount) {}

    /** Row {@code r} of a new file corresponds to row {@code r + offset} of {@code known}. */
    private record Alignment(ImportedFile known, long offset) {}

    StoredRowCheck(StoredRows storedRows) {
        this.storedRows = storedRows;
    }

    /** Returns the number of first rows that {@link #checkFile} needs. */
    static int countSearchedRows(VectorFile file) {
        return (int) Math.min(file.rowCount(), RowHashes.BATCH_ROW_COUNT);
    }

    /** Seeks the anchors among the first {@code searchableRowCount} rows, or among all if a held file has the same row count. */
    void checkFile(VectorFile file, RowRange firstRows, long searchableRowCount) throws IOException {
        if (storedRows.getFiles().isEmpty()) {
            return;
        }
        long rowCount = storedRows.getFiles().stream().anyMatch(known -> known.rowCount() == file.rowCount())
                ? file.rowCount()
                : searchableRowCount;
        Set<Alignment> alignments = new LinkedHashSet<>();
        Set<Long> foundHashes = new HashSet<>();
        RowHashes.scanFile(file, rowCount, (hashes, firstRow) -> {
            for (int index = 0; index < hashes.length; index++) {
                List<Anchor> anchors = storedRows.getAnchors(hashes[index]);
                if (!anchors.isEmpty() && foundHashes.add(hashes[index])) {
                    alignments.addAll(listAlignments(anchors, hashes, firstRow, index));
                }
            }
        });
        long[] firstHashes = RowHashes.hashRows(firstRows, countSearchedRows(file));
        if (rowCount < storedRows.getAnchorSpacing()) {
            int index = firstHashes.length / 2;
            alignments.addAll(listAlignments(storedRows.searchIndex(firstRows.copyRow(index)), firstHashes, 0, index));
        }
        checkAlignments(file, firstRows, alignments);
        if (rowCount == file.rowCount()) {
            new ReorderedCopyCheck(storedRows, file, foundHashes).checkFile();
        }
    }

    /** {@code anchors} equal the row at {@code index} of {@code hashes}, which start at {@code firstRow} of the new file. */
    private List<Alignment> listAlignments(List<Anchor> anchors, long[] hashes, long firstRow, int index) {
        return anchors.stream()
                .filter(anchor ->
                        (anchor.row() == 0 && firstRow + index == 0) || matchesAdjacentRows(anchor, hashes, index))
                .map(anchor -> new Alignment(anchor.file(), anchor.row() - firstRow - index))
                .toList();
    }

    /** Excludes most chance matches with two requests per anchor. The first and last common rows may have changed. */
    private boolean matchesAdjacentRows(Anchor anchor, long[] hashes, int index) {
        long offset = anchor.row() - index;
        int start = (int) Math.max(index - MAX_SAMPLE_COUNT / 2, Math.max(0, -offset) + 1);
        int end = (int) Math.min(
                start + MAX_SAMPLE_COUNT, Math.min(hashes.length, anchor.file().rowCount() - offset) - 1);
        List<Long> samples =
                IntStream.range(start, end).mapToObj(row -> hashes[row]).toList();
        return Set.copyOf(samples).size() >= MIN_MATCH_COUNT
                && matchesSamples(anchor.file(), start + offset, samples, 1);
    }

    private void checkAlignments(VectorFile file, RowRange firstRows, Set<Alignment> alignments) throws IOException {
        Map<SampleRange, List<Long>> samplesByRange = new HashMap<>();
        long firstHash = RowHashes.hashRow(firstRows.copyRow(0));
        for (Alignment alignment : alignments) {
            ImportedFile known = alignment.known();
            long offset = alignment.offset();
            boolean hasSameFirstRow = firstHash == storedRows.hashRow(known, 0).whole();
            if (hasSameFirstRow && offset == 0) {
                checkShortFile(file, firstRows, known);
                checkOverlap(file, known, 0, 0, samplesByRange);
            }
            // Reference rows that start both files can recur in the second half of one.
            if (!hasSameFirstRow || (2 * offset < known.rowCount() && -2 * offset < file.rowCount())) {
                // The first of the common rows may be the changed one.
                checkOverlap(file, known, Math.max(0, -offset) + 1, Math.max(0, offset) + 1, samplesByRange);
            }
        }
    }

    /** Compares all values but the last of a file that has too few rows for samples. */
    private void checkShortFile(VectorFile file, RowRange firstRows, ImportedFile known) throws IOException {
        long rowCount = Math.min(file.rowCount(), known.rowCount());
        if (rowCount > MIN_MATCH_COUNT || file.rowCount() == known.rowCount()) {
            return;
        }
        int lastRow = (int) rowCount - 1;
        if (IntStream.range(0, (lastRow + 1) * file.dimension() - 1)
                                .mapToDouble(index -> firstRows.values()[index])
                                .distinct()
                                .count()
                        >= MIN_MATCH_COUNT
                && IntStream.range(0, lastRow)
                        .allMatch(row -> RowHashes.hashRow(firstRows.copyRow(row))
                                == storedRows.hashRow(known, row).whole())
                && RowHashes.hashValues(firstRows.copyRow(lastRow)).prefix()
                        == storedRows.hashRow(known, lastRow).prefix()) {
            throw storedRows.createError(
                    file, known, "has the same first " + rowCount + " rows, apart perhaps from their last value");
        }
    }

    /** Compares the rows of {@code file} from {@code firstRow} on with those of {@code known} from {@code firstKnownRow} on. */
    private void checkOverlap(
            VectorFile file,
            ImportedFile known,
            long firstRow,
            long firstKnownRow,
            Map<SampleRange, List<Long>> samplesByRange)
            throws IOException {
        // The last row may be cut. A power of two lets files of different lengths share the requests.
        long commonRowCount = Math.min(file.rowCount() - firstRow, known.rowCount() - firstKnownRow) - 1;
        long rowCount = Long.highestOneBit(commonRowCount);
        // A shorter overlap can consist of reference rows that end one file and start the other.
        if (rowCount < MIN_MATCH_COUNT
                || (commonRowCount < MAX_SHARED_ROW_COUNT
                        && 2 * commonRowCount < Math.min(file.rowCount(), known.rowCount()))) {
            return;
        }
        SampleRange range = new SampleRange(firstRow, rowCount);
        List<Long> samples = samplesByRange.get(range);
        if (samples == null) {
            samples = hashSamples(file, range);
            samplesByRange.put(range, samples);
        }
        if (matchesSamples(known, firstKnownRow, samples, rowCount / samples.size())
                && (rowCount > MAX_REFERENCE_ROW_COUNT
                        || matchesLastRows(file, firstRow + commonRowCount, known, firstKnownRow + commonRowCount))) {
            throw storedRows.createError(
                    file,
                    known,
                    "has the same samples among %d rows from its row %d on".formatted(rowCount, firstKnownRow));
        }
    }

    /** Tolerates one corrected row in a full sample. Starts at the end, where unrelated files differ first. */
    private boolean matchesSamples(ImportedFile known, long firstKnownRow, List<Long> samples, long step) {
        Set<Long> matches = new HashSet<>();
        int mismatchCount = 0;
        for (int index = samples.size() - 1; index >= 0; index--) {
            if (storedRows.hashRow(known, firstKnownRow + index * step).whole() == samples.get(index)) {
                matches.add(samples.get(index));
            } else if (++mismatchCount > samples.size() / MAX_SAMPLE_COUNT) {
                return false;
            }
        }
        return matches.size() >= MIN_MATCH_COUNT;
    }

    /** Returns whether one of the two rows before {@code endRow} equals its counterpart before {@code endKnownRow}. */
    private boolean matchesLastRows(VectorFile file, long endRow, ImportedFile known, long endKnownRow)
            throws IOException {
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            for (int distance = 2; distance > 0; distance--) {
                if (RowHashes.hashRow(RowRange.readRows(cursor, endRow - distance, 1, file.dimension())
                                .values())
                        == storedRows.hashRow(known, endKnownRow - distance).whole()) {
                    return true;
                }
            }
        }
        return false;
    }

    private static List<Long> hashSamples(VectorFile file, SampleRange range) throws IOException {
        List<Long> hashes = new ArrayList<>();
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            for (long row = 0; row < range.rowCount(); row += Math.max(1, range.rowCount() / MAX_SAMPLE_COUNT)) {
                hashes.add(RowHashes.hashRow(RowRange.readRows(cursor, range.firstRow() + row, 1, file.dimension())
                        .values()));
            }
        }
        return hashes;
    }
}
