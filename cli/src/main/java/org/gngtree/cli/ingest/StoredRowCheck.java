package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.ImportedFile;
import org.gngtree.cli.ingest.AnchoredRows.Anchor;

/**
 * Refuses a new file that shares its rows with a file of the dataset or the command although no checksum matches, as a renamed partial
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

    /** A row that more anchors have, such as one of zeros, would cost requests for each of them, and identifies no offset. */
    private static final int MAX_ALIGNING_ANCHOR_COUNT = 64;

    /** Independent sparse signals on a fixed axis, such as hourly rainfall, can share a lower fraction of their rows in order. */
    static final double MIN_ORDERED_FRACTION = 31.0 / 32;

    private final AnchoredRows storedRows;
    private final NewRows.HashedFile hashed;

    /** Row {@code r} of the new file corresponds to row {@code r + offset} of {@code known}. */
    private record Alignment(ImportedFile known, long offset) {}

    /** An anchor in the new file, with the range of the rows around it. */
    private record AnchorMatch(Alignment alignment, long firstRow, long rowCount, boolean startsBothFiles) {
        Stream<Anchor> listLastRows() {
            return LongStream.range(Math.max(0, rowCount - 2), rowCount)
                    .mapToObj(index -> new Anchor(alignment.known(), firstRow + index + alignment.offset()));
        }
    }

    StoredRowCheck(AnchoredRows storedRows, NewRows.HashedFile hashed) {
        this.storedRows = storedRows;
        this.hashed = hashed;
    }

    /** {@code indexHits} are known rows that equal {@code searchedRow} of the new file, and serve as further anchors. */
    void checkFile(List<Anchor> indexHits, long searchedRow) throws IOException {
        List<AnchorMatch> matches = new ArrayList<>();
        indexHits.forEach(anchor -> matches.add(createMatch(anchor, searchedRow)));
        Set<Long> foundHashes = new HashSet<>();
        for (long row = 0; row < hashed.countHashes(); row++) {
            List<Anchor> anchors = storedRows.getAnchors(hashed.getHash(row));
            if (!anchors.isEmpty() && foundHashes.add(hashed.getHash(row))) {
                for (Anchor anchor : anchors) {
                    if (anchors.size() <= MAX_ALIGNING_ANCHOR_COUNT || (row == 0 && anchor.row() == 0)) {
                        matches.add(createMatch(anchor, row));
                    }
                }
            }
        }
        // The last two adjacent rows exclude most chance matches.
        storedRows.prefetchRows(
                matches.stream().filter(match -> !match.startsBothFiles()).flatMap(AnchorMatch::listLastRows));
        for (Alignment alignment : matches.stream()
                .filter(this::matchesAdjacentRows)
                .map(AnchorMatch::alignment)
                .distinct()
                .toList()) {
            checkAlignment(alignment.known(), alignment.offset());
        }
        if (hashed.countHashes() == hashed.file().rowCount()) {
            new ReorderedCopyCheck(storedRows, hashed, foundHashes).checkFile();
        }
    }

    /** The adjacent rows exclude the first and the last common row, which may have changed. */
    private AnchorMatch createMatch(Anchor anchor, long row) {
        long offset = anchor.row() - row;
        long start = Math.max(row - MAX_SAMPLE_COUNT / 2, Math.max(0, -offset) + 1);
        long end = Math.min(hashed.countHashes(), anchor.file().rowCount() - offset) - 1;
        return new AnchorMatch(
                new Alignment(anchor.file(), offset),
                start,
                Math.min(end - start, MAX_SAMPLE_COUNT),
                row == 0 && offset == 0);
    }

    private boolean matchesAdjacentRows(AnchorMatch match) {
        Alignment alignment = match.alignment();
        return match.startsBothFiles()
                || matchesSamples(
                        alignment.known(),
                        match.firstRow(),
                        match.firstRow() + alignment.offset(),
                        match.rowCount(),
                        1);
    }

    private void checkAlignment(ImportedFile known, long offset) throws IOException {
        boolean hasSameFirstRow = hashed.getHash(0) == storedRows.hashRow(known, 0);
        if (hasSameFirstRow && offset == 0) {
            checkOverlap(known, 0, 0);
        }
        // Reference rows that start both files can recur in the second half of one.
        if (!hasSameFirstRow || (2 * offset < known.rowCount() && -2 * offset < hashed.countHashes())) {
            // The first of the common rows may be the changed one.
            checkOverlap(known, Math.max(0, -offset) + 1, Math.max(0, offset) + 1);
        }
    }

    /** Compares the new rows from {@code firstRow} on with those of {@code known} from {@code firstKnownRow} on. */
    private void checkOverlap(ImportedFile known, long firstRow, long firstKnownRow) throws IOException {
        // The last row may be cut. A power of two lets files of different lengths share the requests.
        long commonRowCount = Math.min(hashed.countHashes() - firstRow, known.rowCount() - firstKnownRow) - 1;
        long rowCount = Long.highestOneBit(commonRowCount);
        // A shorter overlap can consist of reference rows that end one file and start the other.
        if (rowCount < MIN_MATCH_COUNT
                || (commonRowCount < MAX_SHARED_ROW_COUNT
                        && 2 * commonRowCount < Math.min(hashed.countHashes(), known.rowCount()))) {
            return;
        }
        long sampleCount = Math.min(rowCount, MAX_SAMPLE_COUNT);
        long confirmingCount = Math.min(rowCount, ReorderedCopyCheck.CONFIRMING_SAMPLE_COUNT);
        if (matchesSamples(known, firstRow, firstKnownRow, sampleCount, rowCount / sampleCount)
                // Sparse files, whose rows are mostly zeros, match in a few samples by chance.
                && (countDistinctSamples(firstRow, sampleCount, rowCount / sampleCount) > sampleCount / 2
                        || matchesSamples(known, firstRow, firstKnownRow, confirmingCount, rowCount / confirmingCount))
                && (rowCount > MAX_REFERENCE_ROW_COUNT
                        || matchesLastRows(firstRow + commonRowCount, known, firstKnownRow + commonRowCount))
                && (!hashed.hasRepeatedValues()
                        || matchesRunBoundaries(
                                new Alignment(known, firstKnownRow - firstRow),
                                firstRow,
                                confirmingCount,
                                rowCount / confirmingCount))) {
            throw storedRows.createError(
                    hashed.file(),
                    known,
                    "has the same samples among %d rows from its row %d on".formatted(rowCount, firstKnownRow));
        }
    }

    /** Tolerates one corrected row in a full sample. Starts at the end, where unrelated files differ first. */
    private boolean matchesSamples(ImportedFile known, long firstRow, long firstKnownRow, long sampleCount, long step) {
        Set<Long> matches = new HashSet<>();
        int mismatchCount = 0;
        for (long index = sampleCount - 1; index >= 0; index--) {
            long hash = hashed.getHash(firstRow + index * step);
            if (storedRows.hashRow(known, firstKnownRow + index * step) != hash) {
                if (++mismatchCount > sampleCount / MAX_SAMPLE_COUNT) {
                    return false;
                }
            } else if (matches.add(hash)
                    && matches.size() == 1
                    && countDistinctSamples(firstRow, sampleCount, step) < MIN_MATCH_COUNT) {
                // Rows of zeros would otherwise take a request each.
                return false;
            }
        }
        return matches.size() >= MIN_MATCH_COUNT;
    }

    /** Independent sorted files have the same runs of equal rows, but these end at other indexes. Tolerates one mismatch in 32. */
    private boolean matchesRunBoundaries(Alignment alignment, long firstRow, long sampleCount, long step) {
        long[] rows = LongStream.range(0, sampleCount - 1)
                .flatMap(index -> findRunBoundary(firstRow + index * step, firstRow + (index + 1) * step))
                .distinct()
                .toArray();
        return LongStream.of(rows)
                .filter(row -> hashed.getHash(row) != storedRows.hashRow(alignment.known(), row + alignment.offset()))
                .skip(Math.round(rows.length * (1 - MIN_ORDERED_FRACTION)))
                .findFirst()
                .isEmpty();
    }

    /** Returns two adjacent, different rows from {@code lowRow} to {@code highRow}, or none if those two are equal. */
    private LongStream findRunBoundary(long lowRow, long highRow) {
        if (hashed.getHash(lowRow) == hashed.getHash(highRow)) {
            return LongStream.empty();
        }
        if (highRow - lowRow == 1) {
            return LongStream.of(lowRow, highRow);
        }
        long middleRow = (lowRow + highRow) / 2;
        return hashed.getHash(middleRow) == hashed.getHash(lowRow)
                ? findRunBoundary(middleRow, highRow)
                : findRunBoundary(lowRow, middleRow);
    }

    private long countDistinctSamples(long firstRow, long sampleCount, long step) {
        return LongStream.range(0, sampleCount)
                .map(index -> hashed.getHash(firstRow + index * step))
                .distinct()
                .count();
    }

    /** Returns whether one of the two rows before {@code endRow} equals its counterpart before {@code endKnownRow}. */
    private boolean matchesLastRows(long endRow, ImportedFile known, long endKnownRow) {
        return LongStream.of(2, 1)
                .anyMatch(distance ->
                        hashed.getHash(endRow - distance) == storedRows.hashRow(known, endKnownRow - distance));
    }
}
