package org.gngtree.core.search;

import java.util.Arrays;
import java.util.BitSet;

/** The rows of one shard that a search may return, as one bit per row index. Immutable, so that tasks can share it. */
public final class RowMask {
    private final long[] words;
    private final int shardRowCount;

    /** Copies {@code rows}, which are row indexes of a shard with {@code shardRowCount} rows. */
    public RowMask(BitSet rows, int shardRowCount) {
        if (rows.length() > shardRowCount) {
            throw new IllegalArgumentException(
                    "rows contains index %d, but shardRowCount is %d".formatted(rows.length() - 1, shardRowCount));
        }
        words = Arrays.copyOf(rows.toLongArray(), Math.ceilDiv(shardRowCount, Long.SIZE));
        this.shardRowCount = shardRowCount;
    }

    private RowMask(long[] words, int shardRowCount) {
        this.words = words;
        this.shardRowCount = shardRowCount;
    }

    /** Returns the rows that this mask and {@code other}, of the same shard, both have. */
    public RowMask intersectWith(RowMask other) {
        long[] common = words.clone();
        for (int index = 0; index < common.length; index++) {
            common[index] &= other.words[index];
        }
        return new RowMask(common, shardRowCount);
    }

    public long getMemoryBytes() {
        return (long) words.length * Long.BYTES;
    }

    int getShardRowCount() {
        return shardRowCount;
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
