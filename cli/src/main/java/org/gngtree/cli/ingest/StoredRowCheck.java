package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.VectorFile;

/**
 * Refuses a new file that shares its rows with a file of the dataset although no checksum matches, as a renamed partial
 * or sorted copy does. It compares samples with the stored rows. See journal/K5-renamed-partial-copy.md.
 */
final class StoredRowCheck {
    private static final int THREAD_COUNT = 16;
    private static final int MAX_SAMPLE_COUNT = 16;

    /** Among thousands of pairs of files with few distinct rows, one has {@link #MAX_SAMPLE_COUNT} equal samples by chance. */
    private static final int CONFIRMING_SAMPLE_COUNT = 128;

    /** Fewer distinct rows can be equal by chance, as rows of zeros are. */
    private static final int MIN_MATCH_COUNT = 4;

    /** Unrelated files can start with this many equal rows, such as measurements of reference materials. */
    private static final int MAX_REFERENCE_ROW_COUNT = 64;

    /** The anchors of held files are sought among so many rows at the start of a new file. */
    private static final int MAX_SEARCHED_ROW_COUNT = 1024;

    /** A file with more values, which exceed one chunk, is read whole only if a held file has its row count. */
    private static final int MAX_SCANNED_VALUE_COUNT = ImportSession.MAX_CHUNK_BYTES / Float.BYTES;

    private final ClusterApi client;
    private final String dataset;
    private final List<ImportedFile> presentFiles;
    private final Map<Long, RowHashes> storedHashesById = new ConcurrentHashMap<>();
    private final Map<Long, List<Anchor>> anchorsByHash;

    /** A row of a held file, by which a new file is aligned with it. */
    private record Anchor(ImportedFile file, long row) {}

    /** {@code prefix} omits the last value, inside which a partial copy can end. */
    private record RowHashes(long whole, long prefix) {
        static RowHashes hashValues(float[] values) {
            float[] prefix = values.clone();
            prefix[prefix.length - 1] = 0;
            return new RowHashes(hashRow(values), hashRow(prefix));
        }
    }

    /** The rows of a new file from which samples are taken. */
    private record SampleRange(long firstRow, long rowCount) {}

    /** Reads the first row of each of the dataset's {@code files}, and one that survives a change of the file's start. */
    StoredRowCheck(ClusterApi client, String dataset, List<ImportedFile> files) {
        this.client = client;
        this.dataset = dataset;
        presentFiles = files.stream().filter(file -> !file.removed()).toList();
        anchorsByHash = presentFiles.stream()
                .flatMap(StoredRowCheck::listAnchors)
                .gather(Gatherers.<Anchor, Map.Entry<Long, Anchor>>mapConcurrent(
                        THREAD_COUNT,
                        anchor -> Map.entry(
                                hashStoredRow(anchor.file(), anchor.row()).whole(), anchor)))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    }

    private static Stream<Anchor> listAnchors(ImportedFile file) {
        return file.rowCount() <= MIN_MATCH_COUNT
                ? Stream.of(new Anchor(file, 0))
                : Stream.of(
                        new Anchor(file, 0), new Anchor(file, Math.min(file.rowCount(), MAX_SEARCHED_ROW_COUNT) / 2));
    }

    /** Returns the number of rows that {@link #checkFile} needs. */
    static int countSearchedRows(VectorFile file) {
        return (int) Math.min(file.rowCount(), MAX_SEARCHED_ROW_COUNT);
    }

    void checkFile(VectorFile file, RowRange firstRows) throws IOException {
        Map<SampleRange, List<Long>> samplesByRange = new HashMap<>();
        long[] hashes = IntStream.range(0, countSearchedRows(file))
                .mapToLong(row -> hashRow(firstRows.copyRow(row)))
                .toArray();
        Set<Long> earlierHashes = new HashSet<>();
        for (int row = 0; row < hashes.length; row++) {
            if (!earlierHashes.add(hashes[row])) {
                continue;
            }
            for (Anchor anchor : anchorsByHash.getOrDefault(hashes[row], List.of())) {
                if (row == 0 && anchor.row() == 0) {
                    checkShortFile(file, firstRows, anchor.file());
                    checkOverlap(file, anchor.file(), 0, 0, samplesByRange);
                } else if (matchesNextRow(anchor, hashes, row)) {
                    // The first of the common rows may be the changed one.
                    long precedingCount = Math.min(row, anchor.row()) - 1;
                    checkOverlap(
                            file, anchor.file(), row - precedingCount, anchor.row() - precedingCount, samplesByRange);
                }
            }
        }
        checkReorderedRows(file);
    }

    /** Refuses a {@code file} that has the rows of a held file in any order. */
    private void checkReorderedRows(VectorFile file) throws IOException {
        boolean isSmall = file.rowCount() * file.dimension() <= MAX_SCANNED_VALUE_COUNT;
        List<ImportedFile> candidates = presentFiles.stream()
                .filter(known -> known.rowCount() == file.rowCount()
                        ? known.rowCount() >= MIN_MATCH_COUNT
                        : isSmall && known.rowCount() >= MAX_SAMPLE_COUNT && known.rowCount() < file.rowCount())
                .toList();
        Map<Long, Integer> anchorCounts = countRows(file, candidates.isEmpty() ? Set.of() : anchorsByHash.keySet());
        Map<ImportedFile, Set<Long>> samplesByFile = new LinkedHashMap<>();
        for (ImportedFile known : candidates) {
            if (listAnchors(known)
                    .allMatch(anchor -> anchorCounts.containsKey(
                            hashStoredRow(known, anchor.row()).whole()))) {
                samplesByFile.put(known, hashStoredSamples(known, MAX_SAMPLE_COUNT));
            }
        }
        Map<Long, Integer> sampleCounts = countRows(
                file, samplesByFile.values().stream().flatMap(Set::stream).collect(Collectors.toSet()));
        for (Map.Entry<ImportedFile, Set<Long>> entry : samplesByFile.entrySet()) {
            // Rows that repeat within a file, as those of a few categories do, also occur in unrelated files.
            long uniqueCount = entry.getValue().stream()
                    .filter(hash -> sampleCounts.getOrDefault(hash, 0) == 1)
                    .count();
            if (sampleCounts.keySet().containsAll(entry.getValue())
                    && uniqueCount
                            >= Math.max(MIN_MATCH_COUNT, Math.min(entry.getKey().rowCount(), MAX_SAMPLE_COUNT) * 3 / 4)
                    && containsRows(file, hashStoredSamples(entry.getKey(), CONFIRMING_SAMPLE_COUNT))) {
                throw createError(file, entry.getKey(), "has only sample rows that this file contains too");
            }
        }
    }

    private static boolean containsRows(VectorFile file, Set<Long> hashes) throws IOException {
        return countRows(file, hashes).size() == hashes.size();
    }

    /** The samples are evenly spaced from the first row to the last. */
    private Set<Long> hashStoredSamples(ImportedFile known, int maxSampleCount) {
        long sampleCount = Math.min(known.rowCount(), maxSampleCount);
        return LongStream.range(0, sampleCount)
                .mapToObj(index -> hashStoredRow(known, index * (known.rowCount() - 1) / (sampleCount - 1))
                        .whole())
                .collect(Collectors.toSet());
    }

    /** Returns the number of rows in {@code file} for each of {@code hashes} that occurs there. */
    private static Map<Long, Integer> countRows(VectorFile file, Set<Long> hashes) throws IOException {
        Map<Long, Integer> counts = new HashMap<>();
        if (hashes.isEmpty()) {
            return counts;
        }
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            for (long firstRow = 0; firstRow < file.rowCount(); firstRow += MAX_SEARCHED_ROW_COUNT) {
                int rowCount = (int) Math.min(MAX_SEARCHED_ROW_COUNT, file.rowCount() - firstRow);
                RowRange rows = RowRange.readRows(cursor, firstRow, rowCount, file.dimension());
                IntStream.range(0, rowCount)
                        .mapToObj(row -> hashRow(rows.copyRow(row)))
                        .filter(hashes::contains)
                        .forEach(hash -> counts.merge(hash, 1, Integer::sum));
            }
        }
        return counts;
    }

    /** Excludes most chance matches of an anchor with one request per held file. */
    private boolean matchesNextRow(Anchor anchor, long[] hashes, int row) {
        return row + 1 < hashes.length
                && anchor.file().rowCount() > MIN_MATCH_COUNT
                && hashes[row + 1] != hashes[row]
                && hashes[row + 1]
                        == hashStoredRow(anchor.file(), anchor.row() + 1).whole();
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
                        .allMatch(row -> hashRow(firstRows.copyRow(row))
                                == hashStoredRow(known, row).whole())
                && RowHashes.hashValues(firstRows.copyRow(lastRow)).prefix()
                        == hashStoredRow(known, lastRow).prefix()) {
            throw createError(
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
        if (rowCount < MIN_MATCH_COUNT || 2 * commonRowCount < Math.min(file.rowCount(), known.rowCount())) {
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
            throw createError(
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
            if (hashStoredRow(known, firstKnownRow + index * step).whole() == samples.get(index)) {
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
                if (hashRow(RowRange.readRows(cursor, endRow - distance, 1, file.dimension())
                                .values())
                        == hashStoredRow(known, endKnownRow - distance).whole()) {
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
                hashes.add(hashRow(RowRange.readRows(cursor, range.firstRow() + row, 1, file.dimension())
                        .values()));
            }
        }
        return hashes;
    }

    private RowHashes hashStoredRow(ImportedFile known, long row) {
        long id = known.firstId() + row;
        RowHashes hashes = storedHashesById.get(id);
        if (hashes == null) {
            hashes = RowHashes.hashValues(client.getRow(dataset, id).vector());
            storedHashesById.put(id, hashes);
        }
        return hashes;
    }

    private IOException createError(VectorFile file, ImportedFile known, String relation) {
        return ChangedFileCheck.createError(file.input(), dataset, known.id(), known.name(), relation);
    }

    private static long hashRow(float[] values) {
        return RowChecksum.sumRows(RowBlock.wrap(values.length, 0, values));
    }
}
