package org.gngtree.core.kernel;

import org.gngtree.core.data.RowBlock;

/** Non-cryptographic 64-bit hashes. The tree and its digest depend on their exact values. */
public final class Hashes {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private Hashes() {}

    /** Returns output number {@code value} of a SplitMix64 generator seeded with {@code key}; a bijection of each. */
    public static long combine(long key, long value) {
        long bits = key + (value + 1) * GOLDEN_RATIO;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Returns the key for which {@link #combine} with {@code value} returns {@code hash}. */
    public static long recoverKey(long hash, long value) {
        // The factors are the inverses modulo 2^64 of those in combine.
        long bits = (hash ^ (hash >>> 31) ^ (hash >>> 62)) * 0x319642B2D24D8EC3L;
        bits = (bits ^ (bits >>> 27) ^ (bits >>> 54)) * 0x96DE1B173F119089L;
        return (bits ^ (bits >>> 30) ^ (bits >>> 60)) - (value + 1) * GOLDEN_RATIO;
    }

    /** Returns the wrapping sum of a hash of the (id, row) pairs of consecutive rows. */
    public static long sumRows(RowBlock rows, int firstRow, int rowCount) {
        int dimension = rows.getDimension();
        long sum = 0;
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            sum += combine(hashRow(rows.getValues(), row * dimension, dimension), rows.getIds()[row]);
        }
        return sum;
    }

    /** Hashes the bits of the row at {@code values[offset]}. A change of any one value changes the result. */
    public static long hashRow(float[] values, int offset, int dimension) {
        return Kernels.SELECTED.hashRow(values, offset, dimension);
    }
}
