package org.gngtree.core.kernel;

import static org.gngtree.core.kernel.PlanePacking.EXPONENT_BITS;
import static org.gngtree.core.kernel.PlanePacking.EXPONENT_MASK;
import static org.gngtree.core.kernel.PlanePacking.EXPONENT_SHIFT;
import static org.gngtree.core.kernel.PlanePacking.HALF_PLANE_COUNT;

import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;

/** The kernels in plain Java. They define the results that {@link SimdKernels} reproduces. */
final class ScalarKernels implements KernelSet {
    /** One odd pseudo-random constant per axis for {@link #hashRow}. */
    static final int[] AXIS_KEYS = IntStream.range(0, RowBlock.MAX_DIMENSION)
            .map(axis -> (int) Hashes.combine(0, axis) | 1)
            .toArray();

    // The multipliers of the MurmurHash3 finalizer.
    static final int FIRST_MULTIPLIER = 0x85EBCA6B;
    static final int SECOND_MULTIPLIER = 0xC2B2AE35;

    @Override
    public String getName() {
        return "scalar";
    }

    @Override
    public void computeDistances(float[] values, int[] rowOffsets, CentreSet centres, float[] distances) {
        float[] columns = centres.getColumns();
        int centreCount = centres.getCentreCount();
        int dimension = centres.getDimension();
        for (int slot = 0; slot < GROUP_SIZE; slot += 4) {
            int row0 = rowOffsets[slot];
            int row1 = rowOffsets[slot + 1];
            int row2 = rowOffsets[slot + 2];
            int row3 = rowOffsets[slot + 3];
            for (int centre = 0; centre < centreCount; centre++) {
                float sum0 = 0;
                float sum1 = 0;
                float sum2 = 0;
                float sum3 = 0;
                for (int axis = 0; axis < dimension; axis++) {
                    float coordinate = columns[axis * CentreSet.MAX_CENTRE_COUNT + centre];
                    sum0 = addSquare(coordinate - values[row0 + axis], sum0);
                    sum1 = addSquare(coordinate - values[row1 + axis], sum1);
                    sum2 = addSquare(coordinate - values[row2 + axis], sum2);
                    sum3 = addSquare(coordinate - values[row3 + axis], sum3);
                }
                int offset = slot * CentreSet.MAX_CENTRE_COUNT + centre;
                distances[offset] = sum0;
                distances[offset + CentreSet.MAX_CENTRE_COUNT] = sum1;
                distances[offset + 2 * CentreSet.MAX_CENTRE_COUNT] = sum2;
                distances[offset + 3 * CentreSet.MAX_CENTRE_COUNT] = sum3;
            }
        }
    }

    private static float addSquare(float difference, float sum) {
        return Math.fma(difference, difference, sum);
    }

    @Override
    public void findMinimumKeys(float[] distances, int centreCount, int[] floorKeys, int[] keys, int keyOffset) {
        for (int slot = 0; slot < GROUP_SIZE; slot++) {
            keys[keyOffset + slot] = findMinimumKey(
                    distances, slot * CentreSet.MAX_CENTRE_COUNT, centreCount, floorKeys[keyOffset + slot]);
        }
    }

    private static int findMinimumKey(float[] distances, int offset, int centreCount, int floorKey) {
        int minimum = Integer.MAX_VALUE;
        for (int centre = 0; centre < centreCount; centre++) {
            int key = (Float.floatToRawIntBits(distances[offset + centre]) & ~INDEX_MASK) | centre;
            if (key > floorKey) {
                minimum = Math.min(minimum, key);
            }
        }
        return minimum;
    }

    @Override
    public void addResiduals(float[] values, int rowOffset, float[] centre, float scale, int[] sums) {
        for (int axis = 0; axis < centre.length; axis++) {
            sums[axis] += quantize(values[rowOffset + axis] - centre[axis], scale);
        }
    }

    @Override
    public int projectResidual(float[] values, int rowOffset, float[] centre, float scale, int[] normal) {
        return projectAxesFrom(0, values, rowOffset, centre, scale, normal);
    }

    static int projectAxesFrom(
            int firstAxis, float[] values, int rowOffset, float[] centre, float scale, int[] normal) {
        int projection = 0;
        for (int axis = firstAxis; axis < centre.length; axis++) {
            projection += quantize(values[rowOffset + axis] - centre[axis], scale) * normal[axis];
        }
        return projection;
    }

    /** Clamps the biased bits as integers, which also orders negative and infinite sums correctly. */
    static int quantize(float residual, float scale) {
        int bits = Float.floatToRawIntBits(Math.fma(residual, scale, ROUNDING_BIAS));
        return Math.clamp(bits, ROUNDING_BIAS_BITS - Kernels.MAX_RESIDUAL, ROUNDING_BIAS_BITS + Kernels.MAX_RESIDUAL)
                - ROUNDING_BIAS_BITS;
    }

    @Override
    public void extendBounds(float[] values, int firstRow, int rowCount, float[] lower, float[] upper) {
        extendBoundsFrom(0, values, firstRow, rowCount, lower, upper);
    }

    static void extendBoundsFrom(
            int firstAxis, float[] values, int firstRow, int rowCount, float[] lower, float[] upper) {
        int dimension = lower.length;
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            for (int axis = firstAxis; axis < dimension; axis++) {
                lower[axis] = Math.min(lower[axis], values[row * dimension + axis]);
                upper[axis] = Math.max(upper[axis], values[row * dimension + axis]);
            }
        }
    }

    @Override
    public long hashRow(float[] values, int offset, int dimension) {
        return finishRowHash(0, values, offset, dimension, 0, 0);
    }

    /** Adds the axes from {@code firstAxis} to the two sums of the earlier axes. */
    static long finishRowHash(int firstAxis, float[] values, int offset, int dimension, int sum, int weightedSum) {
        for (int axis = firstAxis; axis < dimension; axis++) {
            int bits = Float.floatToRawIntBits(values[offset + axis]) ^ AXIS_KEYS[axis];
            bits = (bits ^ (bits >>> 16)) * FIRST_MULTIPLIER;
            bits = (bits ^ (bits >>> 13)) * SECOND_MULTIPLIER;
            bits ^= bits >>> 16;
            sum += bits;
            weightedSum += bits * AXIS_KEYS[axis];
        }
        return ((long) sum << Integer.SIZE) | Integer.toUnsignedLong(weightedSum);
    }

    @Override
    public boolean packPlanes(
            float[] values, int offset, int planeLength, int base, int[] words, int[] exponents, int[] highBits) {
        return packPlanesFrom(0, values, offset, planeLength, base, words, exponents, highBits);
    }

    static boolean packPlanesFrom(
            int firstColumn,
            float[] values,
            int offset,
            int planeLength,
            int base,
            int[] words,
            int[] exponents,
            int[] highBits) {
        boolean hasLostBits = false;
        for (int column = firstColumn; column < planeLength; column++) {
            int allBits = 0;
            int exponentBits = 0;
            for (int half = 0; half < 2; half++) {
                int start = offset + half * HALF_PLANE_COUNT * planeLength + column;
                int lastWord = PlanePacking.toWord(values[start + 3 * planeLength], base);
                allBits |= lastWord;
                for (int plane = 0; plane < 3; plane++) {
                    int word = PlanePacking.toWord(values[start + plane * planeLength], base);
                    allBits |= word;
                    exponentBits = (exponentBits << EXPONENT_BITS) | ((word >>> EXPONENT_SHIFT) & EXPONENT_MASK);
                    words[(3 * half + plane) * planeLength + column] =
                            (word << Byte.SIZE) | ((lastWord >>> (plane * Byte.SIZE)) & 0xFF);
                }
                exponentBits = (exponentBits << EXPONENT_BITS) | ((lastWord >>> EXPONENT_SHIFT) & EXPONENT_MASK);
            }
            exponents[column] = exponentBits;
            highBits[column] = allBits >>> PlanePacking.LOW_BITS;
            hasLostBits |= highBits[column] != 0;
        }
        return hasLostBits;
    }

    @Override
    public void unpackPlanes(int[] words, int[] exponents, int planeLength, int base, float[] values, int offset) {
        unpackPlanesFrom(0, words, exponents, planeLength, base, values, offset);
    }

    static void unpackPlanesFrom(
            int firstColumn, int[] words, int[] exponents, int planeLength, int base, float[] values, int offset) {
        for (int column = firstColumn; column < planeLength; column++) {
            int exponentBits = Integer.rotateRight(exponents[column], EXPONENT_BITS);
            for (int half = 0; half < 2; half++) {
                int start = offset + half * HALF_PLANE_COUNT * planeLength + column;
                int lastWord = 0;
                for (int plane = 0; plane < 3; plane++) {
                    int packed = words[(3 * half + plane) * planeLength + column];
                    values[start + plane * planeLength] = PlanePacking.toValue(
                            (packed >>> Byte.SIZE) | (exponentBits & (EXPONENT_MASK << EXPONENT_SHIFT)), base);
                    exponentBits = Integer.rotateLeft(exponentBits, EXPONENT_BITS);
                    lastWord |= (packed & 0xFF) << (plane * Byte.SIZE);
                }
                values[start + 3 * planeLength] =
                        PlanePacking.toValue(lastWord | (exponentBits & (EXPONENT_MASK << EXPONENT_SHIFT)), base);
                exponentBits = Integer.rotateLeft(exponentBits, EXPONENT_BITS);
            }
        }
    }
}
