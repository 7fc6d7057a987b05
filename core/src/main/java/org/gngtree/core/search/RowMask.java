package org.gngtree.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.gngtree.core.shard.CodedRows;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/** The rows of one shard that a search may return, as one bit per row index. Thread-safe, so that tasks can share it. */
public final class RowMask {
    private final long[] words;
    private final int shardRowCount;
    private final LongPredicate memoryReserver;

    /** By the row index of a segment's first code. */
    private final Map<Integer, MaskedSegment> segments = new ConcurrentHashMap<>();

    /** The indexes of the subtrees with a row, once a search has asked for them. */
    private volatile @Nullable BitSet matchingSubtrees;

    /** Copies {@code rows}, which are row indexes of a shard with {@code shardRowCount} rows. */
    public RowMask(BitSet rows, int shardRowCount) {
        if (rows.length() > shardRowCount) {
            throw new IllegalArgumentException(
                    "rows contains index %d, but shardRowCount is %d".formatted(rows.length() - 1, shardRowCount));
        }
        words = Arrays.copyOf(rows.toLongArray(), Math.ceilDiv(shardRowCount, Long.SIZE));
        this.shardRowCount = shardRowCount;
        memoryReserver = _ -> false;
    }

    private RowMask(long[] words, int shardRowCount, LongPredicate memoryReserver) {
        this.memoryReserver = memoryReserver;
        this.words = words;
        this.shardRowCount = shardRowCount;
    }

    /** Returns the rows that this mask and {@code other}, of the same shard, both have. */
    public RowMask intersectWith(RowMask other) {
        long[] common = words.clone();
        for (int index = 0; index < common.length; index++) {
            common[index] &= other.words[index];
        }
        return new RowMask(common, shardRowCount, memoryReserver);
    }

    /** Returns an equal mask that keeps dense copies of the matching codes of the segments that many probes scan, if {@code newMemoryReserver} grants their bytes. */
    public RowMask withGathering(LongPredicate newMemoryReserver) {
        return new RowMask(words, shardRowCount, newMemoryReserver);
    }

    /** Returns the size of the bits, which also exist by code index, without any gathered codes. */
    public long getMemoryBytes() {
        return 2L * words.length * Long.BYTES;
    }

    /** {@code segment} must have codes. */
    MaskedSegment getSegment(IndexSegment segment) {
        MaskedSegment masked = segments.get(segment.findRow(0));
        return masked != null
                ? masked
                : segments.computeIfAbsent(segment.findRow(0), _ -> new MaskedSegment(this, segment));
    }

    /** See {@link MaskedSegment#selectCodes}. */
    CodedRows selectCodes(IndexSegment segment) {
        return getSegment(segment).selectCodes(segment, memoryReserver);
    }

    /** Returns the bits of 1 to 64 rows from {@code firstRow} on. */
    long getBits(int firstRow, int rowCount) {
        long bits = words[firstRow / Long.SIZE] >>> firstRow;
        if (firstRow % Long.SIZE + rowCount > Long.SIZE) {
            bits |= words[firstRow / Long.SIZE + 1] << -firstRow;
        }
        return bits & (-1L >>> -rowCount);
    }

    int getShardRowCount() {
        return shardRowCount;
    }

    /** {@code shard} must be that of this mask. */
    boolean hasRowsInSubtree(ShardIndex shard, int subtreeIndex) {
        BitSet subtrees = matchingSubtrees;
        if (subtrees == null) {
            subtrees = new BitSet();
            for (int index = 0; index < shard.getSubtrees().size(); index++) {
                IndexNode root = shard.getSubtrees().get(index).getRoot();
                subtrees.set(index, containsRows(root.firstRow(), root.getEndRow(), 1));
            }
            matchingSubtrees = subtrees;
        }
        return subtrees.get(subtreeIndex);
    }

    boolean containsRow(int row) {
        return (words[row / Long.SIZE] & (1L << row)) != 0;
    }

    /** Returns whether the mask has at least {@code minRowCount} of the rows from {@code firstRow} below {@code endRow}. */
    boolean containsRows(int firstRow, int endRow, int minRowCount) {
        int rowCount = 0;
        for (int row = firstRow; row < endRow && rowCount < minRowCount; row += Long.SIZE - row % Long.SIZE) {
            rowCount += Long.bitCount((words[row / Long.SIZE] >>> row) << Math.max(0, Long.SIZE - (endRow - row)));
        }
        return rowCount >= minRowCount;
    }
}
