package org.gngtree.core.search;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import org.gngtree.core.codes.CodeGatherer;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.shard.CodedRows;
import org.gngtree.core.shard.IndexSegment;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowMask} on the codes of one segment. A random mask leaves a match in nearly every block, so once enough probes have come,
 * the matching codes are gathered into blocks of their own. It does not reference the index, which it may outlive. Thread-safe.
 */
final class MaskedSegment {
    /** An estimate of the probes that cost as much as gathering does. See journal/filters.md. */
    static final int MIN_GATHERING_PROBE_COUNT = 24;

    /** A denser mask saves less than gathering costs. */
    private static final double MAX_GATHERED_FRACTION = 0.75;

    private static final int GATHERED_OVERHEAD_BYTES = 4096;

    /** A bit for each code index. */
    private final long[] matches;

    /** A bit for each block with a match. */
    private final long[] matchingBlocks = new long[CodeSegment.MAX_BLOCK_COUNT / Long.SIZE];

    private final int matchCount;
    private final AtomicInteger probeCount = new AtomicInteger();
    private volatile @Nullable CodedRows gathered;

    /** {@code segment} must have codes. */
    MaskedSegment(RowMask mask, IndexSegment segment) {
        int codeCount = Objects.requireNonNull(segment.getCodes()).getRowCount();
        matches = new long[Math.ceilDiv(codeCount, BLOCK_ROW_COUNT)];
        int count = 0;
        for (int block = 0; block < matches.length; block++) {
            int firstIndex = block * BLOCK_ROW_COUNT;
            int rowCount = Math.min(BLOCK_ROW_COUNT, codeCount - firstIndex);
            int firstRow = segment.findRow(firstIndex);
            if (segment.findRow(firstIndex + rowCount - 1) == firstRow + rowCount - 1) {
                matches[block] = mask.getBits(firstRow, rowCount);
            } else {
                for (int index = 0; index < rowCount; index++) {
                    matches[block] |= mask.getBits(segment.findRow(firstIndex + index), 1) << index;
                }
            }
            matchingBlocks[block / Long.SIZE] |= (matches[block] == 0 ? 0L : 1L) << block;
            count += Long.bitCount(matches[block]);
        }
        matchCount = count;
    }

    /** Returns the codes that one more probe is to scan: {@code segment} itself, or only the matching ones. */
    CodedRows selectCodes(IndexSegment segment, LongPredicate memoryReserver) {
        if (probeCount.get() < MIN_GATHERING_PROBE_COUNT && probeCount.incrementAndGet() == MIN_GATHERING_PROBE_COUNT) {
            gathered = tryGatherCodes(segment, memoryReserver);
        }
        return Objects.requireNonNullElse(gathered, segment);
    }

    /** Clears the bits of the segment's own {@code blocks} that have no match. */
    void retainBlocks(long[] blocks) {
        for (int index = 0; index < blocks.length; index++) {
            blocks[index] &= matchingBlocks[index];
        }
    }

    /** Returns the matches in the segment's own block that begins at {@code firstCodeIndex}. */
    long getMatches(int firstCodeIndex) {
        return matches[firstCodeIndex / BLOCK_ROW_COUNT];
    }

    private @Nullable CodedRows tryGatherCodes(IndexSegment segment, LongPredicate memoryReserver) {
        CodeSegment source = Objects.requireNonNull(segment.getCodes());
        int blockCount = Arrays.stream(matchingBlocks).mapToInt(Long::bitCount).sum();
        long byteCount = source.getMemoryBytes() * (matchCount + BLOCK_ROW_COUNT) / source.getRowCount()
                + (long) matchCount * Integer.BYTES
                + GATHERED_OVERHEAD_BYTES;
        if (matchCount == 0
                || matchCount > MAX_GATHERED_FRACTION * blockCount * BLOCK_ROW_COUNT
                || !CodeGatherer.canGather(source)
                || !memoryReserver.test(byteCount)) {
            return null;
        }
        int[] rows = new int[matchCount];
        BitSet matchSet = BitSet.valueOf(matches);
        for (int index = 0, match = matchSet.nextSetBit(0); match >= 0; match = matchSet.nextSetBit(match + 1)) {
            rows[index++] = match;
        }
        CodeSegment codes = CodeGatherer.tryGatherRows(source, rows);
        Arrays.setAll(rows, index -> segment.findRow(rows[index]));
        return codes == null ? null : new GatheredCodes(codes, rows);
    }

    /** @param rows the shard's row index of each code */
    private record GatheredCodes(CodeSegment codes, int[] rows) implements CodedRows {
        @Override
        public CodeSegment getCodes() {
            return codes;
        }

        @Override
        public int countCodesBefore(int row) {
            if (row <= rows[0] || row > rows[rows.length - 1]) {
                return row <= rows[0] ? 0 : rows.length;
            }
            int position = Arrays.binarySearch(rows, row);
            return position >= 0 ? position : -position - 1;
        }

        @Override
        public int findRow(int codeIndex) {
            return rows[codeIndex];
        }
    }
}
