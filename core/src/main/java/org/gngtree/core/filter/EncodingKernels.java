package org.gngtree.core.filter;

import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.tree.Hyperbox;

/**
 * The inner loops that compute codes and projections. Shards store their results, so every implementation returns the
 * same bits.
 */
interface EncodingKernels {
    EncodingKernels SELECTED = Kernels.isSimd() ? new SimdEncodingKernels() : new ScalarEncodingKernels();

    /** Adding this value rounds to an integer, which appears in the low mantissa bits. */
    double DOUBLE_ROUNDING_BIAS = 0x1.8p52;

    /** A projected coordinate is the sum of this many partial sums, which take the axes in turn. */
    int PARTIAL_SUM_COUNT = 4;

    /**
     * Sets byte r of {@code packedCodes[axis]} to the code of row r, for at most eight consecutive rows at {@code
     * values[offset]}. See {@link LeafCodes#computeCode}.
     */
    void packCodes(float[] values, int offset, int rowCount, double[] origins, double[] scales, long[] packedCodes);

    /**
     * Sets {@code codes[axis]} to {@link LeafCodes#computeCode} of {@code point[axis]} on the grid of {@code box}, where
     * the point is first moved into the box.
     */
    void computePointCodes(float[] point, Hyperbox box, long[] codes);

    /** Sets {@code differences[axis]} to {@code values[offset + axis] - origin[axis]}. */
    void subtractOrigin(float[] values, int offset, float[] origin, float[] differences);

    /** Stores the 16 dot products of {@code vector} with the directions of {@code basis} at {@code projected[offset]}. */
    void projectVector(float[] vector, float[] basis, float[] projected, int offset);
}
