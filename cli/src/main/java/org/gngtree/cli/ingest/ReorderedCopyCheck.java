package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.ImportedFile;
import org.gngtree.cli.ingest.AnchoredRows.Anchor;
import org.gngtree.formats.VectorFile;

/** Refuses a new file that shares most of its rows with a held file, in any order. See journal/K5-renamed-partial-copy.md. */
final class ReorderedCopyCheck {
    private static final int FIRST_SAMPLE_COUNT = 16;

    /** Among thousands of pairs of files with few distinct rows, one has {@link #FIRST_SAMPLE_COUNT} equal samples by chance. */
    static final int CONFIRMING_SAMPLE_COUNT = 128;

    /** The probability that two rows are equal is estimated from so many rows at the start of the new file. */
    private static final int MAX_ESTIMATION_ROW_COUNT = 1 << 16;

    /** Is added to the number of duplicate rows, which can be below its expected value by chance. */
    private static final int DUPLICATE_COUNT_MARGIN = 8;

    /** A row that more anchors have is common to unrelated files, and no sign of a partial copy. */
    private static final int MAX_EQUAL_ANCHOR_COUNT = 2;

    /** Bounds the estimated probability that a much longer file contains all rows of an independent one. */
    private static final double MAX_CHANCE_PROBABILITY = 1e-8;

    private static final double MIN_SHARED_FRACTION = 0.75;

    /** A lower fraction of a short file can consist of reference rows. */
    private static final double MIN_SHORT_SHARED_FRACTION = 0.875;

    private final AnchoredRows storedRows;
    private final VectorFile file;
    private final NewRows.HashedFile hashed;
    private final Set<Long> foundHashes;

    /** How often each distinct sample occurs in the new file, and the ranks of those that do by their first occurrence. */
    private record SampleMatches(List<Integer> counts, List<Integer> ranks) {
        boolean hasSameOrder() {
            return ranks.equals(ranks.stream().sorted().toList());
        }
    }

    /** {@code foundHashes} are those of the anchors that occur in {@code hashed}. */
    ReorderedCopyCheck(AnchoredRows storedRows, NewRows.HashedFile hashed, Set<Long> foundHashes) {
        this.storedRows = storedRows;
        this.file = hashed.file();
        this.hashed = hashed;
        this.foundHashes = foundHashes;
    }

    void checkFile() throws IOException {
        Map<ImportedFile, Long> anchorCounts = countAnchors(Integer.MAX_VALUE);
        if (anchorCounts.isEmpty()) {
            return;
        }
        long rowCount = Math.min(file.rowCount(), MAX_ESTIMATION_ROW_COUNT);
        Set<Long> distinctHashes = new HashSet<>();
        hashed.streamHashes().limit(rowCount).forEach(distinctHashes::add);
        long duplicateCount = rowCount - distinctHashes.size();
        double collisionProbability = 2.0 * (duplicateCount + DUPLICATE_COUNT_MARGIN) / rowCount / rowCount;
        checkCompleteCopies(anchorCounts.keySet().stream()
                .filter(known -> canBeCompleteCopy(known, duplicateCount))
                .toList());
        checkPartialCopies(countAnchors(MAX_EQUAL_ANCHOR_COUNT).entrySet().stream()
                .filter(entry -> canBePartialCopy(entry.getKey(), entry.getValue(), collisionProbability))
                .map(Map.Entry::getKey)
                .toList());
        if (duplicateCount == 0) {
            checkShortCopies(countAnchors(MAX_EQUAL_ANCHOR_COUNT).keySet().stream()
                    .filter(this::canBeShortCopy)
                    .toList());
        }
    }

    /** Selects files of similar length that are too short for {@link #canBePartialCopy}. */
    private boolean canBeShortCopy(ImportedFile known) {
        long minRowCount = Math.min(known.rowCount(), file.rowCount());
        return minRowCount >= FIRST_SAMPLE_COUNT && isShort(minRowCount) && coversBothFiles(known, minRowCount);
    }

    private static boolean isShort(long rowCount) {
        return rowCount * 3 / 4 <= StoredRowCheck.MAX_SHARED_ROW_COUNT;
    }

    private boolean coversBothFiles(ImportedFile known, long sharedRowCount) {
        return sharedRowCount >= MIN_SHORT_SHARED_FRACTION * Math.max(known.rowCount(), file.rowCount());
    }

    /** Compares all rows. Independent sparse signals on a fixed axis share as many, so they are exempt. */
    private void checkShortCopies(List<ImportedFile> candidates) throws IOException {
        if (candidates.isEmpty() || hasSparseAxis()) {
            return;
        }
        List<ImportedFile> matches = filterBySamples(
                candidates,
                ImportedFile::rowCount,
                (known, samples) -> coversBothFiles(known, samples.ranks().size()));
        if (!matches.isEmpty()) {
            throw storedRows.createError(file, matches.getFirst(), "shares at least 7/8 of the rows of both files");
        }
    }

    /** Returns whether three quarters of the values of an axis are repetitions. A constant one can be a signal without an event. */
    private boolean hasSparseAxis() throws IOException {
        int rowCount = Math.toIntExact(file.rowCount());
        int dimension = file.dimension();
        float[] values = StoredRows.readRows(file, 0, rowCount).values();
        return IntStream.range(0, dimension)
                .anyMatch(axis -> IntStream.range(0, rowCount)
                                .mapToDouble(row -> values[row * dimension + axis])
                                .distinct()
                                .count()
                        <= rowCount / 4);
    }

    /** Counts the anchors that occur in the new file, except first and last rows, which can be reference rows. */
    private Map<ImportedFile, Long> countAnchors(int maxEqualAnchorCount) {
        return foundHashes.stream()
                .map(storedRows::getAnchors)
                .filter(anchors -> anchors.size() <= maxEqualAnchorCount)
                .flatMap(anchors -> anchors.stream()
                        .filter(anchor ->
                                anchor.row() > 0 && anchor.row() < anchor.file().rowCount() - 1)
                        .map(Anchor::file)
                        .distinct())
                .collect(Collectors.groupingBy(known -> known, LinkedHashMap::new, Collectors.counting()));
    }

    /** A longer file contains a short one by chance if few rows are possible. Then rows also repeat elsewhere. */
    private boolean canBeCompleteCopy(ImportedFile known, long duplicateCount) {
        if (known.rowCount() < StoredRowCheck.MIN_MATCH_COUNT || known.rowCount() > file.rowCount()) {
            return false;
        }
        double estimationRowCount = (double) Math.min(file.rowCount(), MAX_ESTIMATION_ROW_COUNT);
        double rowProbability = -Math.expm1(
                -2.0 * duplicateCount * file.rowCount() / estimationRowCount / (estimationRowCount - duplicateCount));
        if (known.rowCount() < Math.min(file.rowCount() / 2, CONFIRMING_SAMPLE_COUNT)
                && Math.pow(rowProbability, (double) known.rowCount()) > MAX_CHANCE_PROBABILITY) {
            return false;
        }
        boolean needsUniqueRows = known.rowCount() < Math.min(FIRST_SAMPLE_COUNT, file.rowCount());
        return storedRows
                .listAnchors(known)
                .map(anchor -> storedRows.hashRow(known, anchor.row()))
                .allMatch(hash -> foundHashes.contains(hash)
                        && (!needsUniqueRows
                                || (duplicateCount == 0
                                        && storedRows.getAnchors(hash).size() == 1)));
    }

    /** Independent files must be expected to share at most half of the shorter one, and a quarter of a copy's anchors must occur. */
    private boolean canBePartialCopy(ImportedFile known, long anchorCount, double collisionProbability) {
        long minRowCount = Math.min(known.rowCount(), file.rowCount());
        return !isShort(minRowCount)
                && collisionProbability * Math.max(known.rowCount(), file.rowCount()) <= 0.5
                && 4 * anchorCount >= minRowCount / storedRows.getAnchorSpacing();
    }

    private void checkCompleteCopies(List<ImportedFile> candidates) throws IOException {
        // Rows that repeat within a file, as those of a few categories do, also occur in unrelated files.
        List<ImportedFile> matches = filterBySamples(
                candidates,
                _ -> FIRST_SAMPLE_COUNT,
                (known, samples) -> !samples.counts().contains(0)
                        && samples.counts().stream().filter(count -> count == 1).count()
                                >= Math.max(
                                        StoredRowCheck.MIN_MATCH_COUNT,
                                        Math.min(known.rowCount(), FIRST_SAMPLE_COUNT) * 3 / 4));
        matches = filterBySamples(
                matches,
                _ -> CONFIRMING_SAMPLE_COUNT,
                (_, samples) -> !samples.counts().contains(0));
        if (!matches.isEmpty()) {
            throw storedRows.createError(file, matches.getFirst(), "has only sample rows that this file contains too");
        }
    }

    private void checkPartialCopies(List<ImportedFile> candidates) throws IOException {
        List<ImportedFile> matches = filterByOverlap(candidates, FIRST_SAMPLE_COUNT, (_, _) -> 0.25);
        boolean canBeSparse = !matches.isEmpty() && hashed.hasRepeatedValues();
        matches = filterByOverlap(
                matches,
                CONFIRMING_SAMPLE_COUNT,
                (known, samples) ->
                        canBeSparse && samples.hasSameOrder() ? computeMinOrderedFraction(known) : MIN_SHARED_FRACTION);
        if (!matches.isEmpty()) {
            throw storedRows.createError(
                    file,
                    matches.getFirst(),
                    "shares most rows of the shorter of the two files, according to a sample");
        }
    }

    /** Keeps the files that share {@code minFraction} of the shorter file, which {@code matchCount} samples represent. */
    private List<ImportedFile> filterByOverlap(
            List<ImportedFile> candidates, int matchCount, ToDoubleBiFunction<ImportedFile, SampleMatches> minFraction)
            throws IOException {
        ToLongFunction<ImportedFile> countSamples =
                known -> Math.min(known.rowCount(), matchCount * Math.ceilDiv(known.rowCount(), file.rowCount()));
        return filterBySamples(candidates, countSamples, (known, samples) -> {
            double foundFraction = (double)
                            samples.counts().stream().filter(count -> count > 0).count()
                    / countSamples.applyAsLong(known);
            return foundFraction * known.rowCount()
                    >= minFraction.applyAsDouble(known, samples) * Math.min(known.rowCount(), file.rowCount());
        });
    }

    /** The ratio of the row counts allows for the sampling error of a filtered copy of {@code known}. */
    private double computeMinOrderedFraction(ImportedFile known) {
        return Math.clamp(
                StoredRowCheck.MIN_ORDERED_FRACTION * file.rowCount() / known.rowCount(),
                MIN_SHARED_FRACTION,
                StoredRowCheck.MIN_ORDERED_FRACTION);
    }

    private List<ImportedFile> filterBySamples(
            List<ImportedFile> candidates,
            ToLongFunction<ImportedFile> countSamples,
            BiPredicate<ImportedFile, SampleMatches> condition)
            throws IOException {
        Map<ImportedFile, List<Long>> samplesByFile = new LinkedHashMap<>();
        Map<Long, Integer> counts = new HashMap<>();
        for (ImportedFile known : candidates) {
            List<Long> samples = storedRows.hashSamples(known, countSamples.applyAsLong(known));
            samplesByFile.put(known, samples);
            samples.forEach(hash -> counts.put(hash, 0));
        }
        Map<Long, Integer> ranksByHash = new HashMap<>();
        if (!counts.isEmpty()) {
            hashed.streamHashes().filter(counts::containsKey).forEach(hash -> {
                counts.merge(hash, 1, Integer::sum);
                ranksByHash.putIfAbsent(hash, ranksByHash.size());
            });
        }
        return samplesByFile.entrySet().stream()
                .filter(entry -> condition.test(
                        entry.getKey(),
                        new SampleMatches(
                                entry.getValue().stream().map(counts::get).toList(),
                                entry.getValue().stream()
                                        .filter(ranksByHash::containsKey)
                                        .map(ranksByHash::get)
                                        .toList())))
                .map(Map.Entry::getKey)
                .toList();
    }
}
