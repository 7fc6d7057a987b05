package org.gngtree.core.filter;

import java.util.Arrays;

/** The region kernels without the Vector API. {@link SimdRegionKernels} uses the static methods for its loop tails. */
final class ScalarRegionKernels implements RegionKernels {
    @Override
    public double estimateSquaredDistance(float[] vector, float[] values, int offset) {
        return ReferenceDistance.computeSquaredDistance(vector, values, offset);
    }

    @Override
    public void estimateDifferences(
            double[] origin, double[] normal, float[] centres, double[] squaredLengths, double[] products) {
        Arrays.fill(squaredLengths, 0);
        Arrays.fill(products, 0);
        addDifferencesFrom(0, origin, normal, centres, squaredLengths, products);
    }

    static void addDifferencesFrom(
            int firstAxis,
            double[] origin,
            double[] normal,
            float[] centres,
            double[] squaredLengths,
            double[] products) {
        for (int axis = firstAxis; axis < origin.length; axis++) {
            for (int centre = 0; centre < products.length; centre++) {
                double difference = centres[centre * origin.length + axis] - origin[axis];
                squaredLengths[centre] += difference * difference;
                products[centre] += difference * normal[axis];
            }
        }
    }

    @Override
    public double estimateSquaredBoxDistance(float[] vector, float[] lower, float[] upper) {
        return ReferenceDistance.computeSquaredBoxDistance(vector, lower, upper, 0);
    }

    @Override
    public long selectBoxes(byte[] cells, int highOffset, int lowOffset, int axisStride, QueryCells query, long boxes) {
        long remaining = boxes;
        for (int index = 0; index < query.axisCount && remaining != 0; index++) {
            for (long untested = remaining; untested != 0; untested &= untested - 1) {
                int offset = query.axes[index] * axisStride + Long.numberOfTrailingZeros(untested);
                if (cells[offset + highOffset] < query.lowerCells[index]
                        || cells[offset + lowOffset] > query.upperCells[index]) {
                    remaining ^= Long.lowestOneBit(untested);
                }
            }
        }
        return remaining;
    }

    @Override
    public void addRows(float[] values, int rowCount, double[] sums) {
        addRowsFrom(0, values, rowCount, sums);
    }

    static void addRowsFrom(int firstAxis, float[] values, int rowCount, double[] sums) {
        for (int axis = firstAxis; axis < sums.length; axis++) {
            double sum = sums[axis];
            for (int row = 0; row < rowCount; row++) {
                sum += values[row * sums.length + axis];
            }
            sums[axis] = sum;
        }
    }

    @Override
    public void estimateRowDistances(float[] vector, float[] values, float[] distances) {
        for (int row = 0; row < distances.length; row++) {
            distances[row] = sumSquaresFrom(0, vector, values, row * vector.length);
        }
    }

    static float sumSquaresFrom(int firstAxis, float[] vector, float[] values, int offset) {
        float sum = 0;
        for (int axis = firstAxis; axis < vector.length; axis++) {
            float difference = vector[axis] - values[offset + axis];
            sum += difference * difference;
        }
        return sum;
    }
}
