package org.gngtree.core.filter;

import static org.gngtree.core.kernel.PreferredSpecies.BYTES;
import static org.gngtree.core.kernel.PreferredSpecies.DOUBLES;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.loadDoubles;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/** The region kernels on the Vector API, for vectors of 128 to 512 bits. */
final class SimdRegionKernels implements RegionKernels {
    @Override
    public double estimateSquaredDistance(float[] vector, float[] values, int offset) {
        DoubleVector sums = DoubleVector.zero(DOUBLES);
        int axis = 0;
        for (; axis < DOUBLES.loopBound(vector.length); axis += DOUBLES.length()) {
            DoubleVector differences = loadDoubles(vector, axis).sub(loadDoubles(values, offset + axis));
            sums = sums.add(differences.mul(differences));
        }
        double sum = sums.reduceLanes(VectorOperators.ADD);
        for (; axis < vector.length; axis++) {
            double difference = (double) vector[axis] - values[offset + axis];
            sum += difference * difference;
        }
        return sum;
    }

    @Override
    public void estimateDifferences(
            double[] origin, double[] normal, float[] centres, double[] squaredLengths, double[] products) {
        int vectorEnd = DOUBLES.loopBound(origin.length);
        for (int centre = 0; centre < products.length; centre++) {
            DoubleVector squareSums = DoubleVector.zero(DOUBLES);
            DoubleVector productSums = squareSums;
            for (int axis = 0; axis < vectorEnd; axis += DOUBLES.length()) {
                DoubleVector differences = loadDoubles(centres, centre * origin.length + axis)
                        .sub(DoubleVector.fromArray(DOUBLES, origin, axis));
                squareSums = differences.fma(differences, squareSums);
                productSums = differences.fma(DoubleVector.fromArray(DOUBLES, normal, axis), productSums);
            }
            squaredLengths[centre] = squareSums.reduceLanes(VectorOperators.ADD);
            products[centre] = productSums.reduceLanes(VectorOperators.ADD);
        }
        ScalarRegionKernels.addDifferencesFrom(vectorEnd, origin, normal, centres, squaredLengths, products);
    }

    @Override
    public double estimateSquaredBoxDistance(float[] vector, float[] lower, float[] upper) {
        DoubleVector sums = DoubleVector.zero(DOUBLES);
        int axis = 0;
        for (; axis < DOUBLES.loopBound(vector.length); axis += DOUBLES.length()) {
            DoubleVector coordinates = loadDoubles(vector, axis);
            DoubleVector below = loadDoubles(lower, axis).sub(coordinates);
            DoubleVector above = coordinates.sub(loadDoubles(upper, axis));
            DoubleVector doubledGaps = below.add(below.abs()).add(above.add(above.abs()));
            sums = sums.add(doubledGaps.mul(doubledGaps));
        }
        return sums.reduceLanes(VectorOperators.ADD) / 4
                + ReferenceDistance.computeSquaredBoxDistance(vector, lower, upper, axis);
    }

    @Override
    public long selectBoxes(byte[] cells, int highOffset, int lowOffset, int axisStride, QueryCells query, long boxes) {
        long remaining = boxes;
        for (int index = 0; index < query.axisCount && remaining != 0; index++) {
            int offset = query.axes[index] * axisStride;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                long below = ByteVector.fromArray(BYTES, cells, offset + highOffset + lane)
                        .compare(VectorOperators.LT, query.lowerCells[index])
                        .toLong();
                long above = ByteVector.fromArray(BYTES, cells, offset + lowOffset + lane)
                        .compare(VectorOperators.GT, query.upperCells[index])
                        .toLong();
                remaining &= ~((below | above) << lane);
            }
        }
        return remaining;
    }

    @Override
    public void addRows(float[] values, int rowCount, double[] sums) {
        int vectorEnd = DOUBLES.loopBound(sums.length);
        for (int axis = 0; axis < vectorEnd; axis += DOUBLES.length()) {
            DoubleVector axisSums = DoubleVector.fromArray(DOUBLES, sums, axis);
            for (int row = 0; row < rowCount; row++) {
                axisSums = axisSums.add(loadDoubles(values, row * sums.length + axis));
            }
            axisSums.intoArray(sums, axis);
        }
        ScalarRegionKernels.addRowsFrom(vectorEnd, values, rowCount, sums);
    }

    @Override
    public void estimateRowDistances(float[] vector, float[] values, float[] distances) {
        int vectorEnd = FLOATS.loopBound(vector.length);
        for (int row = 0; row < distances.length; row++) {
            int offset = row * vector.length;
            FloatVector sums = FloatVector.zero(FLOATS);
            for (int axis = 0; axis < vectorEnd; axis += FLOATS.length()) {
                FloatVector differences = FloatVector.fromArray(FLOATS, vector, axis)
                        .sub(FloatVector.fromArray(FLOATS, values, offset + axis));
                sums = differences.fma(differences, sums);
            }
            distances[row] = sums.reduceLanes(VectorOperators.ADD)
                    + ScalarRegionKernels.sumSquaresFrom(vectorEnd, vector, values, offset);
        }
    }
}
