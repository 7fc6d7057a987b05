package org.gngtree.core.kernel;

/**
 * Splits eight planes of floats into six planes of ints with their mantissas and signs, and one with four bits of each exponent.
 *
 * <p>A value's word is its bits rotated left by one, which puts the exponent in the high byte, minus a base. In each half of the
 * planes, word i of the first three moves up by one byte, and takes one of the three low bytes of word i of the fourth.
 */
public final class PlanePacking {
    public static final int PLANE_COUNT = 8;

    public static final int MANTISSA_PLANE_COUNT = 6;

    /** The bits of a word that are kept. */
    public static final int LOW_BITS = 28;

    public static final int EXPONENT_SHIFT = 24;

    static final int HALF_PLANE_COUNT = PLANE_COUNT / 2;
    static final int EXPONENT_BITS = LOW_BITS - EXPONENT_SHIFT;
    static final int EXPONENT_MASK = (1 << EXPONENT_BITS) - 1;

    private PlanePacking() {}

    /**
     * Packs the planes at {@code values[offset]} into {@code words} and {@code exponents}, and sets {@code highBits[i]} to the union of the bits
     * that word i of each plane lost. Returns whether any such bit was set.
     */
    public static boolean packPlanes(
            float[] values, int offset, int planeLength, int base, int[] words, int[] exponents, int[] highBits) {
        return Kernels.SELECTED.packPlanes(values, offset, planeLength, base, words, exponents, highBits);
    }

    /** Reverses {@link #packPlanes}, with zeros for the lost bits. */
    public static void unpackPlanes(
            int[] words, int[] exponents, int planeLength, int base, float[] values, int offset) {
        Kernels.SELECTED.unpackPlanes(words, exponents, planeLength, base, values, offset);
    }

    public static int toWord(float value, int base) {
        return Integer.rotateLeft(Float.floatToRawIntBits(value), 1) - base;
    }

    public static float toValue(int word, int base) {
        return Float.intBitsToFloat(Integer.rotateRight(word + base, 1));
    }
}
