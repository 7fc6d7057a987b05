package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ImportedFile;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.VectorFile;

/**
 * Refuses a new file that shares its rows with a file of the dataset although no checksum matches, as a renamed partial
 * copy does. It compares samples with the stored rows. See journal/K5-renamed-partial-copy.md.
 */
final class StoredRowCheck {
    private static final int THREAD_COUNT = 16;
    private static final int MAX_SAMPLE_COUNT = 16;

    /** Fewer distinct rows can be equal by chance, as rows of zeros are. */
    private static final int MIN_MATCH_COUNT = 4;

    /** Unrelated files can start with this many equal rows, such as measurements of reference materials. */
    private static final int MAX_REFERENCE_ROW_COUNT = 64;

    private final ClusterApi client;
    private final String dataset;
    private final Map<Long, Long> storedHashesById = new ConcurrentHashMap<>();
    private final Map<Long, List<ImportedFile>> filesByFirstRow;

    /** Reads the first row of each of the dataset's {@code files}. */
    StoredRowCheck(ClusterApi client, String dataset, List<ImportedFile> files) {
        this.client = client;
        this.dataset = dataset;
        filesByFirstRow = files.stream()
                .filter(file -> !file.removed() && file.rowCount() > MIN_MATCH_COUNT)
                .gather(Gatherers.<ImportedFile, Map.Entry<Long, ImportedFile>>mapConcurrent(
                        THREAD_COUNT, file -> Map.entry(hashStoredRow(file.firstId()), file)))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    }

    void checkFile(VectorFile file, float[] firstRow) throws IOException {
        Map<Long, List<Long>> samplesByRowCount = new HashMap<>();
        for (ImportedFile known : filesByFirstRow.getOrDefault(hashRow(firstRow), List.of())) {
            // The last row may be cut. A power of two lets files of different lengths share the requests.
            long commonRowCount = Math.min(file.rowCount(), known.rowCount()) - 1;
            long rowCount = Long.highestOneBit(commonRowCount);
            if (rowCount < MIN_MATCH_COUNT) {
                continue;
            }
            List<Long> samples = samplesByRowCount.get(rowCount);
            if (samples == null) {
                samples = hashSamples(file, rowCount);
                samplesByRowCount.put(rowCount, samples);
            }
            if (matchesSamples(known, samples, rowCount / samples.size())
                    && (rowCount > MAX_REFERENCE_ROW_COUNT || matchesLastRows(file, known, commonRowCount))) {
                throw ChangedFileCheck.createError(
                        file.input(),
                        dataset,
                        known.id(),
                        known.name(),
                        "has the same samples among its first " + rowCount + " rows");
            }
        }
    }

    /** Tolerates one corrected row in a full sample. Starts at the end, where unrelated files differ first. */
    private boolean matchesSamples(ImportedFile known, List<Long> samples, long step) {
        Set<Long> matches = new HashSet<>();
        int mismatchCount = 0;
        for (int index = samples.size() - 1; index >= 0; index--) {
            if (hashStoredRow(known.firstId() + index * step) == samples.get(index)) {
                matches.add(samples.get(index));
            } else if (++mismatchCount > samples.size() / MAX_SAMPLE_COUNT) {
                return false;
            }
        }
        return matches.size() >= MIN_MATCH_COUNT;
    }

    /** Returns whether one of the two rows before {@code endRow} is equal in both files. */
    private boolean matchesLastRows(VectorFile file, ImportedFile known, long endRow) throws IOException {
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            for (long row = endRow - 2; row < endRow; row++) {
                if (hashRow(RowRange.readRows(cursor, row, 1, file.dimension()).values())
                        == hashStoredRow(known.firstId() + row)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static List<Long> hashSamples(VectorFile file, long rowCount) throws IOException {
        List<Long> hashes = new ArrayList<>();
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            for (long row = 0; row < rowCount; row += Math.max(1, rowCount / MAX_SAMPLE_COUNT)) {
                hashes.add(hashRow(
                        RowRange.readRows(cursor, row, 1, file.dimension()).values()));
            }
        }
        return hashes;
    }

    private long hashStoredRow(long id) {
        Long hash = storedHashesById.get(id);
        if (hash == null) {
            hash = hashRow(client.getRow(dataset, id).vector());
            storedHashesById.put(id, hash);
        }
        return hash;
    }

    private static long hashRow(float[] values) {
        return RowChecksum.sumRows(RowBlock.wrap(values.length, 0, values));
    }
}
