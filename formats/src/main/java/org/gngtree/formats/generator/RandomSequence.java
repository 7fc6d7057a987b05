package org.gngtree.formats.generator;

import java.util.Random;

/**
 * A SplitMix64 sequence that is selected by a seed, a stream and an index, so that any row can be generated without its
 * predecessors. Every result is fully specified and therefore the same on every JVM. Not thread-safe.
 */
final class RandomSequence {
    private static final long INCREMENT = 0x9E3779B97F4A7C15L;
    private static final int GAUSSIANS_PER_LONG = Long.SIZE / Character.SIZE;

    /** One standard normal value for each 16-bit index. A lookup is several times faster than a transformation. */
    private static final float[] GAUSSIANS = createGaussianTable();

    /** The independent uses of one seed. The ordinals enter the generated rows, so only append constants. */
    enum Purpose {
        CENTRES,
        ROTATIONS,
        ROWS,
        PROBES
    }

    private long state;

    @SuppressWarnings("EnumOrdinal")
    RandomSequence(long seed, Purpose purpose, long index) {
        state = mixBits(mixBits(mixBits(seed) + (purpose.ordinal() + 1) * INCREMENT) + index * INCREMENT);
    }

    long nextLong() {
        state += INCREMENT;
        return mixBits(state);
    }

    /** Returns a value in [0, 1). */
    double nextFraction() {
        return (nextLong() >>> 11) * 0x1p-53;
    }

    /** Returns a value in [-1, 1). */
    float nextSignedFraction() {
        return (nextLong() >> 40) * 0x1p-23f;
    }

    /** Stores standard normal values in {@code destination[0..count)}. */
    void fillGaussians(float[] destination, int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits = index % GAUSSIANS_PER_LONG == 0 ? nextLong() : bits >>> Character.SIZE;
            destination[index] = GAUSSIANS[(char) bits];
        }
    }

    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    private static float[] createGaussianTable() {
        // java.util.Random specifies its algorithm, with StrictMath; the newer generators do not.
        Random random = new Random(1);
        float[] table = new float[1 << Character.SIZE];
        for (int index = 0; index < table.length; index += 2) {
            table[index] = (float) random.nextGaussian();
            table[index + 1] = -table[index];
        }
        return table;
    }
}
