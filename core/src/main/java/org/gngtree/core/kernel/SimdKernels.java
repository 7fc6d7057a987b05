package org.gngtree.core.kernel;

import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The kernels on the Vector API. No floating-point sum crosses lanes: a lane holds one centre or one axis, so the
 * results equal those of {@link ScalarKernels} at every vector width.
 */
final class SimdKernels implements KernelSet {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = FLOATS.length();
    private static final int STRIDE = CentreSet.MAX_CENTRE_COUNT;

    /** Row n holds the centre indexes below n, then values that make the keys of the unused lanes maximal. */
    private static final int[] KEY_TAGS = IntStream.range(0, (STRIDE + 1) * STRIDE)
            .map(index -> index % STRIDE < index / STRIDE ? index % STRIDE : Integer.MAX_VALUE)
            .toArray();

    static boolean isSupported() {
        return LANE_COUNT >= 4 && LANE_COUNT <= CentreSet.MAX_LANE_COUNT;
    }

    @Override
    public String getName() {
        return "simd-" + FLOATS.vectorBitSize();
    }

    @Override
    public void computeDistances(float[] values, int[] rowOffsets, CentreSet centres, float[] distances) {
        int centre = 0;
        for (; centre + LANE_COUNT < centres.getCentreCount(); centre += 2 * LANE_COUNT) {
            computeTwoVectors(values, rowOffsets, 0, centres, centre, distances);
            computeTwoVectors(values, rowOffsets, GROUP_SIZE / 2, centres, centre, distances);
        }
        if (centre < centres.getCentreCount()) {
            computeOneVector(values, rowOffsets, centres, centre, distances);
        }
    }

    /** Measures four rows against two vectors of centres, which takes a third fewer loads than {@link #computeOneVector}. */
    private static void computeTwoVectors(
            float[] values, int[] rowOffsets, int firstSlot, CentreSet centres, int firstCentre, float[] distances) {
        float[] columns = centres.getColumns();
        int dimension = centres.getDimension();
        int row0 = rowOffsets[firstSlot];
        int row1 = rowOffsets[firstSlot + 1];
        int row2 = rowOffsets[firstSlot + 2];
        int row3 = rowOffsets[firstSlot + 3];
        FloatVector low0 = FloatVector.zero(FLOATS);
        FloatVector low1 = low0;
        FloatVector low2 = low0;
        FloatVector low3 = low0;
        FloatVector high0 = low0;
        FloatVector high1 = low0;
        FloatVector high2 = low0;
        FloatVector high3 = low0;
        for (int axis = 0; axis < dimension; axis++) {
            FloatVector lowColumn = FloatVector.fromArray(FLOATS, columns, axis * STRIDE + firstCentre);
            FloatVector highColumn = FloatVector.fromArray(FLOATS, columns, axis * STRIDE + firstCentre + LANE_COUNT);
            FloatVector value = FloatVector.broadcast(FLOATS, values[row0 + axis]);
            FloatVector difference = lowColumn.sub(value);
            low0 = difference.fma(difference, low0);
            difference = highColumn.sub(value);
            high0 = difference.fma(difference, high0);
            value = FloatVector.broadcast(FLOATS, values[row1 + axis]);
            difference = lowColumn.sub(value);
            low1 = difference.fma(difference, low1);
            difference = highColumn.sub(value);
            high1 = difference.fma(difference, high1);
            value = FloatVector.broadcast(FLOATS, values[row2 + axis]);
            difference = lowColumn.sub(value);
            low2 = difference.fma(difference, low2);
            difference = highColumn.sub(value);
            high2 = difference.fma(difference, high2);
            value = FloatVector.broadcast(FLOATS, values[row3 + axis]);
            difference = lowColumn.sub(value);
            low3 = difference.fma(difference, low3);
            difference = highColumn.sub(value);
            high3 = difference.fma(difference, high3);
        }
        int offset = firstSlot * STRIDE + firstCentre;
        low0.intoArray(distances, offset);
        high0.intoArray(distances, offset + LANE_COUNT);
        low1.intoArray(distances, offset + STRIDE);
        high1.intoArray(distances, offset + STRIDE + LANE_COUNT);
        low2.intoArray(distances, offset + 2 * STRIDE);
        high2.intoArray(distances, offset + 2 * STRIDE + LANE_COUNT);
        low3.intoArray(distances, offset + 3 * STRIDE);
        high3.intoArray(distances, offset + 3 * STRIDE + LANE_COUNT);
    }

    /** Measures eight rows against one vector of centres. */
    private static void computeOneVector(
            float[] values, int[] rowOffsets, CentreSet centres, int firstCentre, float[] distances) {
        float[] columns = centres.getColumns();
        int dimension = centres.getDimension();
        int row0 = rowOffsets[0];
        int row1 = rowOffsets[1];
        int row2 = rowOffsets[2];
        int row3 = rowOffsets[3];
        int row4 = rowOffsets[4];
        int row5 = rowOffsets[5];
        int row6 = rowOffsets[6];
        int row7 = rowOffsets[7];
        FloatVector sum0 = FloatVector.zero(FLOATS);
        FloatVector sum1 = sum0;
        FloatVector sum2 = sum0;
        FloatVector sum3 = sum0;
        FloatVector sum4 = sum0;
        FloatVector sum5 = sum0;
        FloatVector sum6 = sum0;
        FloatVector sum7 = sum0;
        for (int axis = 0; axis < dimension; axis++) {
            FloatVector column = FloatVector.fromArray(FLOATS, columns, axis * STRIDE + firstCentre);
            FloatVector difference0 = column.sub(values[row0 + axis]);
            sum0 = difference0.fma(difference0, sum0);
            FloatVector difference1 = column.sub(values[row1 + axis]);
            sum1 = difference1.fma(difference1, sum1);
            FloatVector difference2 = column.sub(values[row2 + axis]);
            sum2 = difference2.fma(difference2, sum2);
            FloatVector difference3 = column.sub(values[row3 + axis]);
            sum3 = difference3.fma(difference3, sum3);
            FloatVector difference4 = column.sub(values[row4 + axis]);
            sum4 = difference4.fma(difference4, sum4);
            FloatVector difference5 = column.sub(values[row5 + axis]);
            sum5 = difference5.fma(difference5, sum5);
            FloatVector difference6 = column.sub(values[row6 + axis]);
            sum6 = difference6.fma(difference6, sum6);
            FloatVector difference7 = column.sub(values[row7 + axis]);
            sum7 = difference7.fma(difference7, sum7);
        }
        sum0.intoArray(distances, firstCentre);
        sum1.intoArray(distances, firstCentre + STRIDE);
        sum2.intoArray(distances, firstCentre + 2 * STRIDE);
        sum3.intoArray(distances, firstCentre + 3 * STRIDE);
        sum4.intoArray(distances, firstCentre + 4 * STRIDE);
        sum5.intoArray(distances, firstCentre + 5 * STRIDE);
        sum6.intoArray(distances, firstCentre + 6 * STRIDE);
        sum7.intoArray(distances, firstCentre + 7 * STRIDE);
    }

    @Override
    public void findMinimumKeys(float[] distances, int centreCount, int[] floorKeys, int[] keys, int keyOffset) {
        for (int slot = 0; slot < GROUP_SIZE; slot++) {
            // With this bias, keys above the floor stay in order and the others wrap around to larger values.
            int bias = Integer.MAX_VALUE - floorKeys[keyOffset + slot];
            IntVector minimum = IntVector.broadcast(INTS, Integer.MAX_VALUE);
            for (int centre = 0; centre < STRIDE; centre += LANE_COUNT) {
                minimum = minimum.min(FloatVector.fromArray(FLOATS, distances, slot * STRIDE + centre)
                        .reinterpretAsInts()
                        .and(~INDEX_MASK)
                        .or(IntVector.fromArray(INTS, KEY_TAGS, centreCount * STRIDE + centre))
                        .add(bias));
            }
            keys[keyOffset + slot] = minimum.reduceLanes(VectorOperators.MIN) - bias;
        }
    }

    @Override
    public void addResiduals(float[] values, int rowOffset, float[] centre, float scale, int[] sums) {
        int dimension = centre.length;
        int axis = 0;
        for (; axis <= dimension - LANE_COUNT; axis += LANE_COUNT) {
            FloatVector.fromArray(FLOATS, values, rowOffset + axis)
                    .sub(FloatVector.fromArray(FLOATS, centre, axis))
                    .fma(scale, ROUNDING_BIAS)
                    .reinterpretAsInts()
                    .max(ROUNDING_BIAS_BITS - Kernels.MAX_RESIDUAL)
                    .min(ROUNDING_BIAS_BITS + Kernels.MAX_RESIDUAL)
                    .sub(ROUNDING_BIAS_BITS)
                    .add(IntVector.fromArray(INTS, sums, axis))
                    .intoArray(sums, axis);
        }
        for (; axis < dimension; axis++) {
            sums[axis] += ScalarKernels.quantize(values[rowOffset + axis] - centre[axis], scale);
        }
    }

    @Override
    public void extendBounds(float[] values, int firstRow, int rowCount, float[] lower, float[] upper) {
        int dimension = lower.length;
        int vectorEnd = FLOATS.loopBound(dimension);
        for (int axis = 0; axis < vectorEnd; axis += LANE_COUNT) {
            // Integer comparisons take one instruction. Among negative floats they are reversed, and unsigned ones put
            // those last.
            IntVector lowerBits = FloatVector.fromArray(FLOATS, lower, axis).reinterpretAsInts();
            IntVector upperBits = FloatVector.fromArray(FLOATS, upper, axis).reinterpretAsInts();
            IntVector minimum = lowerBits.min(upperBits);
            IntVector maximum = upperBits;
            IntVector unsignedMaximum = lowerBits;
            for (int row = firstRow; row < firstRow + rowCount; row++) {
                IntVector bits = FloatVector.fromArray(FLOATS, values, row * dimension + axis)
                        .reinterpretAsInts();
                minimum = minimum.min(bits);
                maximum = maximum.max(bits);
                unsignedMaximum = unsignedMaximum.lanewise(VectorOperators.UMAX, bits);
            }
            minimum.blend(unsignedMaximum, unsignedMaximum.lt(0))
                    .reinterpretAsFloats()
                    .intoArray(lower, axis);
            maximum.blend(minimum, maximum.lt(0)).reinterpretAsFloats().intoArray(upper, axis);
        }
        ScalarKernels.extendBoundsFrom(vectorEnd, values, firstRow, rowCount, lower, upper);
    }

    @Override
    public long hashRow(float[] values, int offset, int dimension) {
        int vectorEnd = FLOATS.loopBound(dimension);
        IntVector sums = IntVector.zero(INTS);
        IntVector weightedSums = sums;
        for (int axis = 0; axis < vectorEnd; axis += LANE_COUNT) {
            IntVector keys = IntVector.fromArray(INTS, ScalarKernels.AXIS_KEYS, axis);
            IntVector bits = FloatVector.fromArray(FLOATS, values, offset + axis)
                    .reinterpretAsInts()
                    .lanewise(VectorOperators.XOR, keys);
            bits = bits.lanewise(VectorOperators.XOR, bits.lanewise(VectorOperators.LSHR, 16))
                    .mul(ScalarKernels.FIRST_MULTIPLIER);
            bits = bits.lanewise(VectorOperators.XOR, bits.lanewise(VectorOperators.LSHR, 13))
                    .mul(ScalarKernels.SECOND_MULTIPLIER);
            bits = bits.lanewise(VectorOperators.XOR, bits.lanewise(VectorOperators.LSHR, 16));
            sums = sums.add(bits);
            weightedSums = weightedSums.add(bits.mul(keys));
        }
        return ScalarKernels.finishRowHash(
                vectorEnd,
                values,
                offset,
                dimension,
                sums.reduceLanes(VectorOperators.ADD),
                weightedSums.reduceLanes(VectorOperators.ADD));
    }

    @Override
    public boolean packPlanes(float[] values, int offset, int planeLength, int base, int[] words, int[] highBits) {
        int vectorEnd = INTS.loopBound(planeLength);
        IntVector lostBits = IntVector.zero(INTS);
        for (int column = 0; column < vectorEnd; column += LANE_COUNT) {
            IntVector lastWords = FloatVector.fromArray(
                            FLOATS, values, offset + PlanePacking.LAST_PLANE * planeLength + column)
                    .reinterpretAsInts()
                    .lanewise(VectorOperators.ROL, 1)
                    .sub(base);
            IntVector allBits = lastWords;
            for (int plane = 0; plane < PlanePacking.LAST_PLANE; plane++) {
                int index = plane * planeLength + column;
                IntVector planeWords = FloatVector.fromArray(FLOATS, values, offset + index)
                        .reinterpretAsInts()
                        .lanewise(VectorOperators.ROL, 1)
                        .sub(base);
                allBits = allBits.or(planeWords);
                planeWords
                        .lanewise(VectorOperators.LSHL, PlanePacking.SPARE_BITS)
                        .or(lastWords.and(PlanePacking.SPARE_MASK))
                        .intoArray(words, index);
                lastWords = lastWords.lanewise(VectorOperators.LSHR, PlanePacking.SPARE_BITS);
            }
            allBits = allBits.lanewise(VectorOperators.LSHR, PlanePacking.LOW_BITS);
            allBits.intoArray(highBits, column);
            lostBits = lostBits.or(allBits);
        }
        boolean hasLostBits = lostBits.reduceLanes(VectorOperators.MAX) != 0;
        return ScalarKernels.packPlanesFrom(vectorEnd, values, offset, planeLength, base, words, highBits)
                || hasLostBits;
    }

    @Override
    public void unpackPlanes(int[] words, int planeLength, int base, float[] values, int offset) {
        int vectorEnd = INTS.loopBound(planeLength);
        for (int column = 0; column < vectorEnd; column += LANE_COUNT) {
            IntVector lastWords = IntVector.zero(INTS);
            for (int plane = PlanePacking.LAST_PLANE - 1; plane >= 0; plane--) {
                int index = plane * planeLength + column;
                IntVector packed = IntVector.fromArray(INTS, words, index);
                packed.lanewise(VectorOperators.LSHR, PlanePacking.SPARE_BITS)
                        .add(base)
                        .lanewise(VectorOperators.ROR, 1)
                        .reinterpretAsFloats()
                        .intoArray(values, offset + index);
                lastWords = lastWords
                        .lanewise(VectorOperators.LSHL, PlanePacking.SPARE_BITS)
                        .or(packed.and(PlanePacking.SPARE_MASK));
            }
            lastWords
                    .add(base)
                    .lanewise(VectorOperators.ROR, 1)
                    .reinterpretAsFloats()
                    .intoArray(values, offset + PlanePacking.LAST_PLANE * planeLength + column);
        }
        ScalarKernels.unpackPlanesFrom(vectorEnd, words, planeLength, base, values, offset);
    }
}
