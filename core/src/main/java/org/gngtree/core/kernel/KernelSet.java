package org.gngtree.core.kernel;

/** The inner loops of tree construction. Every implementation returns the same bits for the same arguments. */
interface KernelSet {
    /** Rows per call of {@link #computeDistances}: enough independent sums to cover the latency of fused multiply-add. */
    int GROUP_SIZE = 8;

    /** The low bits of a distance key, which hold the centre index. */
    int INDEX_MASK = CentreSet.MAX_CENTRE_COUNT - 1;

    /** Adding this float rounds a value of magnitude below 2^22 to an integer, which appears in the low mantissa bits. */
    float ROUNDING_BIAS = 0x1.8p23f;

    int ROUNDING_BIAS_BITS = Float.floatToRawIntBits(ROUNDING_BIAS);

    String getName();

    /**
     * Sets {@code distances[slot * MAX_CENTRE_COUNT + centre]} to the float32 squared distance from the row at {@code
     * values[rowOffsets[slot]]} to the centre, summed by fused multiply-add in dimension order, for {@link #GROUP_SIZE}
     * slots. Entries past the centre count are unspecified.
     */
    void computeDistances(float[] values, int[] rowOffsets, CentreSet centres, float[] distances);

    /**
     * For {@link #GROUP_SIZE} slots, sets {@code keys[keyOffset + slot]} to the smallest distance key above {@code
     * floorKeys[keyOffset + slot]}, of which at least one must exist. The key of centre i is the bits of its distance with
     * {@link #INDEX_MASK} replaced by i.
     */
    void findMinimumKeys(float[] distances, int centreCount, int[] floorKeys, int[] keys, int keyOffset);

    /** See {@link Kernels#addResiduals}. */
    void addResiduals(float[] values, int rowOffset, float[] centre, float scale, int[] sums);

    /** See {@link Kernels#projectResidual}. */
    int projectResidual(float[] values, int rowOffset, float[] centre, float scale, int[] normal);

    /** See {@link Kernels#extendBounds}. */
    void extendBounds(float[] values, int firstRow, int rowCount, float[] lower, float[] upper);

    /**
     * Mixes each value's bits with its axis key by a 32-bit bijection. Returns the wrapping sum of the mixed values in the
     * high half, and their sum weighted by the axis keys in the low half.
     */
    long hashRow(float[] values, int offset, int dimension);

    /** See {@link PlanePacking#packPlanes}. */
    boolean packPlanes(
            float[] values, int offset, int planeLength, int base, int[] words, int[] exponents, int[] highBits);

    /** See {@link PlanePacking#unpackPlanes}. */
    void unpackPlanes(int[] words, int[] exponents, int planeLength, int base, float[] values, int offset);
}
