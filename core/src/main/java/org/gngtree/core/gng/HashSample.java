package org.gngtree.core.gng;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Hashes;

/**
 * The one sample from which all large tree nodes train. A hash of the seed and the id gives each row a <i>rank</i>, and the sample is
 * the rows whose rank is below a fixed limit. Adding or deleting a row therefore changes the membership of no other. Immutable.
 */
public final class HashSample {
    /** Ranks are uniform from 0 below this value. */
    public static final long RANK_COUNT = 1L << 62;

    private static final int MIN_SIZE_RATIO = 4;

    private final long key;
    private final TrainingVariant variant;
    private final int maxRowCount;

    public HashSample(TreeParameters parameters, int dimension) {
        this.key = Hashes.combine(parameters.seed(), -1);
        this.variant = parameters.variant();
        this.maxRowCount = Math.clamp(
                variant.maxSampleValueCount / dimension,
                (int) Math.min(Integer.MAX_VALUE, (long) MIN_SIZE_RATIO * variant.minSampleRowCount),
                Integer.MAX_VALUE);
    }

    public long computeRank(long id) {
        return Hashes.combine(key, id) >>> 2;
    }

    /** Returns the rank below which a row is in the sample. */
    public long getRankLimit() {
        return RANK_COUNT >> variant.sampleShift;
    }

    /** Returns the number of sampled rows from which a node is trained stably. */
    public int getMinRowCount() {
        return variant.minSampleRowCount;
    }

    /** Returns the number of rows that one node trains on at most. They are its rows of the lowest ranks. */
    public int getMaxRowCount() {
        return maxRowCount;
    }

    /** Returns the number of rows that one sampled row stands for. */
    public long getRowsPerSampledRow() {
        return 1L << variant.sampleShift;
    }

    /** Returns those of {@code rowIndexes[start]} to {@code rowIndexes[end - 1]} whose id has a rank below {@code rankLimit}. */
    public int[] selectRows(long[] ids, int[] rowIndexes, int start, int end, long rankLimit) {
        int[] selected = new int[Math.min(end - start, Long.SIZE)];
        int count = 0;
        for (int position = start; position < end; position++) {
            if (computeRank(ids[rowIndexes[position]]) < rankLimit) {
                selected = count < selected.length ? selected : Arrays.copyOf(selected, 2 * count);
                selected[count++] = rowIndexes[position];
            }
        }
        return Arrays.copyOf(selected, count);
    }

    /** Returns a copy of the sampled ones among {@code rows}, without payloads. */
    public RowBlock copyRows(RowBlock rows) {
        int rowCount = rows.getRowCount();
        int[] selected = selectRows(rows.getIds(), RowGroups.createRange(0, rowCount), 0, rowCount, getRankLimit());
        RowBlock copy = new RowBlock(rows.getDimension(), selected.length);
        copy.addRows(rows.shareRows(), selected, 0, selected.length);
        return copy;
    }

    /** Returns the {@link #getMaxRowCount} of {@code rowIndexes} with the lowest ranks, and any that tie with the last of them. */
    int[] selectLowestRanks(long[] ids, int[] rowIndexes) {
        if (rowIndexes.length <= maxRowCount) {
            return rowIndexes;
        }
        long[] ranks = new long[rowIndexes.length];
        Arrays.setAll(ranks, position -> computeRank(ids[rowIndexes[position]]));
        Arrays.sort(ranks);
        return selectRows(ids, rowIndexes, 0, rowIndexes.length, ranks[maxRowCount - 1] + 1);
    }
}
