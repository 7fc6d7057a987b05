package org.gngtree.core.kernel;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.ROR;
import static org.gngtree.core.kernel.PlanePacking.EXPONENT_MASK;
import static org.gngtree.core.kernel.PlanePacking.EXPONENT_SHIFT;
import static org.gngtree.core.kernel.PlanePacking.HALF_PLANE_COUNT;

import java.util.Arrays;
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

    /** Repeats the quantization of {@link #addResiduals}, because a method that returns a vector allocates it unless it is inlined. */
    @Override
    public int projectResidual(float[] values, int rowOffset, float[] centre, float scale, int[] normal) {
        int vectorEnd = FLOATS.loopBound(centre.length);
        IntVector sums = IntVector.zero(INTS);
        for (int axis = 0; axis < vectorEnd; axis += LANE_COUNT) {
            sums = FloatVector.fromArray(FLOATS, values, rowOffset + axis)
                    .sub(FloatVector.fromArray(FLOATS, centre, axis))
                    .fma(scale, ROUNDING_BIAS)
                    .reinterpretAsInts()
                    .max(ROUNDING_BIAS_BITS - Kernels.MAX_RESIDUAL)
                    .min(ROUNDING_BIAS_BITS + Kernels.MAX_RESIDUAL)
                    .sub(ROUNDING_BIAS_BITS)
                    .mul(IntVector.fromArray(INTS, normal, axis))
                    .add(sums);
        }
        int projection = sums.reduceLanes(VectorOperators.ADD);
        return vectorEnd == centre.length
                ? projection
                : projection + ScalarKernels.projectAxesFrom(vectorEnd, values, rowOffset, centre, scale, normal);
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
    public boolean packPlanes(
            float[] values, int offset, int planeLength, int base, int[] words, int[] exponents, int[] highBits) {
        int vectorEnd = INTS.loopBound(planeLength);
        Arrays.fill(highBits, 0, vectorEnd, 0);
        boolean hasLostBits =
                ScalarKernels.packPlanesFrom(vectorEnd, values, offset, planeLength, base, words, exponents, highBits);
        for (int half = 0; half < 2; half++) {
            int halfOffset = offset + half * HALF_PLANE_COUNT * planeLength;
            hasLostBits |=
                    packHalf(values, halfOffset, planeLength, base, words, 3 * half * planeLength, exponents, highBits);
        }
        return hasLostBits;
    }

    /** Packs four planes, whose exponents enter {@code exponents} from the right. */
    private static boolean packHalf(
            float[] values,
            int offset,
            int planeLength,
            int base,
            int[] words,
            int wordOffset,
            int[] exponents,
            int[] highBits) {
        IntVector lostBits = IntVector.zero(INTS);
        for (int column = 0; column <= planeLength - LANE_COUNT; column += LANE_COUNT) {
            IntVector first = FloatVector.fromArray(FLOATS, values, offset + column)
                    .reinterpretAsInts()
                    .lanewise(ROL, 1)
                    .sub(base);
            IntVector second = FloatVector.fromArray(FLOATS, values, offset + planeLength + column)
                    .reinterpretAsInts()
                    .lanewise(ROL, 1)
                    .sub(base);
            IntVector third = FloatVector.fromArray(FLOATS, values, offset + 2 * planeLength + column)
                    .reinterpretAsInts()
                    .lanewise(ROL, 1)
                    .sub(base);
            IntVector fourth = FloatVector.fromArray(FLOATS, values, offset + 3 * planeLength + column)
                    .reinterpretAsInts()
                    .lanewise(ROL, 1)
                    .sub(base);
            first.lanewise(LSHL, 8).or(fourth.and(0xFF)).intoArray(words, wordOffset + column);
            second.lanewise(LSHL, 8)
                    .or(fourth.lanewise(LSHR, 8).and(0xFF))
                    .intoArray(words, wordOffset + planeLength + column);
            third.lanewise(LSHL, 8)
                    .or(fourth.lanewise(LSHR, 16).and(0xFF))
                    .intoArray(words, wordOffset + 2 * planeLength + column);
            IntVector.fromArray(INTS, exponents, column)
                    .lanewise(LSHL, 16)
                    .or(first.lanewise(LSHR, 12).and(0xF000))
                    .or(second.lanewise(LSHR, 16).and(0xF00))
                    .or(third.lanewise(LSHR, 20).and(0xF0))
                    .or(fourth.lanewise(LSHR, 24).and(0xF))
                    .intoArray(exponents, column);
            IntVector columnBits = first.or(second).or(third).or(fourth).lanewise(LSHR, PlanePacking.LOW_BITS);
            columnBits.or(IntVector.fromArray(INTS, highBits, column)).intoArray(highBits, column);
            lostBits = lostBits.or(columnBits);
        }
        return lostBits.reduceLanes(VectorOperators.MAX) != 0;
    }

    @Override
    public void unpackPlanes(int[] words, int[] exponents, int planeLength, int base, float[] values, int offset) {
        for (int half = 0; half < 2; half++) {
            unpackHalf(
                    words, exponents, half, planeLength, base, values, offset + half * HALF_PLANE_COUNT * planeLength);
        }
        ScalarKernels.unpackPlanesFrom(
                INTS.loopBound(planeLength), words, exponents, planeLength, base, values, offset);
    }

    private static void unpackHalf(
            int[] words, int[] exponents, int half, int planeLength, int base, float[] values, int offset) {
        int wordOffset = 3 * half * planeLength;
        for (int column = 0; column <= planeLength - LANE_COUNT; column += LANE_COUNT) {
            IntVector exponentBits =
                    IntVector.fromArray(INTS, exponents, column).lanewise(LSHR, 16 - 16 * half);
            IntVector first = IntVector.fromArray(INTS, words, wordOffset + column);
            IntVector second = IntVector.fromArray(INTS, words, wordOffset + planeLength + column);
            IntVector third = IntVector.fromArray(INTS, words, wordOffset + 2 * planeLength + column);
            first.lanewise(LSHR, 8)
                    .or(exponentBits.lanewise(LSHL, 12).and(EXPONENT_MASK << EXPONENT_SHIFT))
                    .add(base)
                    .lanewise(ROR, 1)
                    .reinterpretAsFloats()
                    .intoArray(values, offset + column);
            second.lanewise(LSHR, 8)
                    .or(exponentBits.lanewise(LSHL, 16).and(EXPONENT_MASK << EXPONENT_SHIFT))
                    .add(base)
                    .lanewise(ROR, 1)
                    .reinterpretAsFloats()
                    .intoArray(values, offset + planeLength + column);
            third.lanewise(LSHR, 8)
                    .or(exponentBits.lanewise(LSHL, 20).and(EXPONENT_MASK << EXPONENT_SHIFT))
                    .add(base)
                    .lanewise(ROR, 1)
                    .reinterpretAsFloats()
                    .intoArray(values, offset + 2 * planeLength + column);
            first.and(0xFF)
                    .or(second.and(0xFF).lanewise(LSHL, 8))
                    .or(third.and(0xFF).lanewise(LSHL, 16))
                    .or(exponentBits.lanewise(LSHL, 24).and(EXPONENT_MASK << EXPONENT_SHIFT))
                    .add(base)
                    .lanewise(ROR, 1)
                    .reinterpretAsFloats()
                    .intoArray(values, offset + 3 * planeLength + column);
        }
    }
}
