package org.gngtree.core.gng;

import java.util.Arrays;
import org.gngtree.core.kernel.Kernels;

/** The exact sums of the quantized differences between some rows and one centre. They do not depend on the order of the rows. */
final class ResidualSums {
    /** This many residuals of {@link Kernels#MAX_RESIDUAL} fit an int32 sum. */
    private static final int FLUSH_ROW_COUNT = 1 << 14;

    private static final long[] NO_SUMS = {};

    private final int[] recentSums;
    private long[] flushedSums = NO_SUMS;
    private int rowCount;

    ResidualSums(int dimension) {
        recentSums = new int[dimension];
    }

    void addRow(float[] values, int offset, float[] centre, float scale) {
        Kernels.addResiduals(values, offset, centre, scale, recentSums);
        if (++rowCount % FLUSH_ROW_COUNT == 0) {
            long[] sums = new long[recentSums.length];
            Arrays.setAll(sums, this::getSum);
            flushedSums = sums;
            Arrays.fill(recentSums, 0);
        }
    }

    /** Adds the rows of {@code other}. No further row may be added afterwards. */
    void mergeSums(ResidualSums other) {
        long[] sums = new long[recentSums.length];
        Arrays.setAll(sums, axis -> getSum(axis) + other.getSum(axis));
        flushedSums = sums;
        Arrays.fill(recentSums, 0);
        rowCount += other.rowCount;
    }

    int getRowCount() {
        return rowCount;
    }

    long getSum(int axis) {
        return recentSums[axis] + (flushedSums.length == 0 ? 0 : flushedSums[axis]);
    }
}
