package org.gngtree.core.codes;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.ReferenceDistance;
import org.gngtree.core.kernel.Kernels;

/**
 * Maps a value to {@code (value - centre) * scale}, clamped to {@link #MAX_COORDINATE}. Typical rows get norms near 1 whatever
 * their offset and magnitude, so that float32 arithmetic on them neither overflows nor loses the differences between
 * near-duplicates. The map is monotonic, and clamping never lengthens a distance.
 *
 * @param scale a power of two
 */
record Normalization(float[] centre, double scale) {
    static final float MAX_COORDINATE = 0x1p50f;
    static final int MAX_SCALE_EXPONENT = 160;

    private static final int MEDIAN_ROW_COUNT = 15;
    /** An outlier's squared distance from the median exceeds this quantile by {@link #OUTLIER_FACTOR}. */
    private static final double OUTLIER_QUANTILE = 0.95;

    private static final double OUTLIER_FACTOR = 9;

    /** Returns at most {@code maxRowCount} evenly spaced {@code rowIndexes}, without the outliers among them. */
    static int[] sampleInliers(RowBlock rows, int[] rowIndexes, int maxRowCount) {
        int[] sampleRows = sampleEvenly(rowIndexes, maxRowCount);
        if (sampleRows.length == 0) {
            return sampleRows;
        }
        Kernels.prefetchRows(rows.getValues(), rows.getDimension(), sampleRows, 0, sampleRows.length);
        double[] distances = measureSquaredDistances(rows, sampleRows, estimateMedian(rows, rowIndexes));
        double[] sortedDistances = distances.clone();
        Arrays.sort(sortedDistances);
        double limit = OUTLIER_FACTOR * sortedDistances[(int) (OUTLIER_QUANTILE * (distances.length - 1))];
        int inlierCount = 0;
        for (int index = 0; index < sampleRows.length; index++) {
            // If nearly all rows are identical, only the others need a grid.
            if (distances[index] <= limit || limit == 0) {
                sampleRows[inlierCount++] = sampleRows[index];
            }
        }
        return Arrays.copyOf(sampleRows, inlierCount);
    }

    /** Centres {@code sampleRows} on their mean, and scales the farthest to a norm from 1 to 2. */
    static Normalization fitRows(RowBlock rows, int[] sampleRows) {
        int dimension = rows.getDimension();
        double[] sums = new double[dimension];
        for (int row : sampleRows) {
            addRow(rows.getValues(), row * dimension, sums);
        }
        float[] centre = new float[dimension];
        double maxUlp = 0;
        for (int axis = 0; axis < dimension; axis++) {
            centre[axis] = (float) (sums[axis] / Math.max(1, sampleRows.length));
            maxUlp = Math.max(maxUlp, Math.ulp(centre[axis]));
        }
        double squaredRadius = 0;
        for (double distance : measureSquaredDistances(rows, sampleRows, centre)) {
            squaredRadius = Math.max(squaredRadius, distance);
        }
        double radius = squaredRadius > 0 ? Math.sqrt(squaredRadius) : maxUlp;
        return new Normalization(centre, Math.scalb(1.0, -Math.getExponent(radius)));
    }

    /**
     * Returns whether float32 arithmetic gives the bits of {@link #normalizeAxes}. Rounding a difference to float64 first never changes
     * its float32 value. Within these limits a difference that overflows is clamped anyway, and one whose product is subnormal is exact.
     */
    boolean isExactInFloat32() {
        for (float coordinate : centre) {
            if (coordinate != 0 && Math.abs(coordinate) < 0x1p-50f) {
                return false;
            }
        }
        return scale >= 0x1p-70 && scale <= Float.MAX_VALUE;
    }

    float[] normalizeVector(float[] vector) {
        float[] normalized = new float[centre.length];
        normalizeAxes(vector, 0, 0, centre.length, normalized, 0);
        return normalized;
    }

    /** Stores {@code axisCount} coordinates of the row at {@code values[offset]}, from {@code firstAxis} on, at {@code target[targetOffset]}. */
    void normalizeAxes(float[] values, int offset, int firstAxis, int axisCount, float[] target, int targetOffset) {
        for (int axis = firstAxis; axis < firstAxis + axisCount; axis++) {
            float value = (float) (((double) values[offset + axis] - centre[axis]) * scale);
            target[targetOffset + axis - firstAxis] =
                    Math.abs(value) <= MAX_COORDINATE ? value : Math.copySign(MAX_COORDINATE, value);
        }
    }

    private static void addRow(float[] values, int offset, double[] sums) {
        for (int axis = 0; axis < sums.length; axis++) {
            sums[axis] += values[offset + axis];
        }
    }

    static int[] sampleEvenly(int[] rowIndexes, int maxRowCount) {
        int[] sampleRows = new int[Math.min(rowIndexes.length, maxRowCount)];
        Arrays.setAll(sampleRows, index -> rowIndexes[(int) ((long) index * rowIndexes.length / sampleRows.length)]);
        return sampleRows;
    }

    private static float[] estimateMedian(RowBlock rows, int[] rowIndexes) {
        int[] sampleRows = sampleEvenly(rowIndexes, MEDIAN_ROW_COUNT);
        float[] median = new float[rows.getDimension()];
        float[] column = new float[sampleRows.length];
        for (int axis = 0; axis < median.length; axis++) {
            for (int index = 0; index < column.length; index++) {
                column[index] = rows.getValues()[sampleRows[index] * median.length + axis];
            }
            Arrays.sort(column);
            median[axis] = column[column.length / 2];
        }
        return median;
    }

    private static double[] measureSquaredDistances(RowBlock rows, int[] sampleRows, float[] point) {
        double[] distances = new double[sampleRows.length];
        Arrays.setAll(
                distances,
                index -> ReferenceDistance.computeSquaredDistance(
                        point, rows.getValues(), sampleRows[index] * point.length));
        return distances;
    }
}
