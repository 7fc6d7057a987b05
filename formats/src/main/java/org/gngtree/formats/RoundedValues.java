package org.gngtree.formats;

import java.util.Arrays;

/** A hash table with open addressing from a float32 value to the first exact value that rounded to it. */
final class RoundedValues {
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    /** NaN marks a free slot. */
    private final double[] slots;

    /** {@code slotCount} must be a power of two, and exceed the number of values. */
    RoundedValues(int slotCount) {
        slots = new double[slotCount];
        clearValues();
    }

    void clearValues() {
        Arrays.fill(slots, Double.NaN);
    }

    /** Returns the first value that has the same float32 as {@code value}. */
    double internValue(double value) {
        int mask = slots.length - 1;
        int slot = (Float.floatToRawIntBits((float) value) * HASH_MULTIPLIER) >>> Integer.numberOfLeadingZeros(mask);
        for (; !Double.isNaN(slots[slot]); slot = (slot + 1) & mask) {
            if ((float) slots[slot] == (float) value) {
                return slots[slot];
            }
        }
        slots[slot] = value;
        return value;
    }
}
