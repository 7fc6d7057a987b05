package org.gngtree.core.kernel;

/**
 * Stores eight planes of floats in seven planes of ints, at 28 bits per value.
 *
 * <p>A value's word is its bits rotated left by one, which puts the exponent in the high byte, minus a base. Word i of plane
 * p moves up by four bits and takes the p-th four bits of word i of the last plane.
 */
public final class PlanePacking {
    public static final int PLANE_COUNT = 8;

    /** The bits of a word that are kept. */
    public static final int LOW_BITS = 28;

    static final int LAST_PLANE = PLANE_COUNT - 1;
    static final int SPARE_BITS = Integer.SIZE - LOW_BITS;
    static final int SPARE_MASK = (1 << SPARE_BITS) - 1;

    private PlanePacking() {}

    /**
     * Packs the planes at {@code values[offset]} into {@code words}, and sets {@code highBits[i]} to the union of the bits
     * that word i of each plane lost. Returns whether any such bit was set.
     */
    public static boolean packPlanes(
            float[] values, int offset, int planeLength, int base, int[] words, int[] highBits) {
        return Kernels.SELECTED.packPlanes(values, offset, planeLength, base, words, highBits);
    }

    /** Reverses {@link #packPlanes}, with zeros for the lost bits. */
    public static void unpackPlanes(int[] words, int planeLength, int base, float[] values, int offset) {
        Kernels.SELECTED.unpackPlanes(words, planeLength, base, values, offset);
    }

    public static int toWord(float value, int base) {
        return Integer.rotateLeft(Float.floatToRawIntBits(value), 1) - base;
    }

    public static float toValue(int word, int base) {
        return Float.intBitsToFloat(Integer.rotateRight(word + base, 1));
    }
}
