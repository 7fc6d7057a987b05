package org.gngtree.formats;

import java.util.Arrays;

/** A hash table with open addressing from a float32 value to the first exact value that rounded to it. */
final class RoundedValues {
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    /** NaN marks a free slot. */
    private final double[] slots;

    private int valueCount;

    /** {@code slotCount} must be a power of two, and at least 2. */
    RoundedValues(int slotCount) {
        slots = new double[slotCount];
        clearValues();
    }

    void clearValues() {
        Arrays.fill(slots, Double.NaN);
        valueCount = 0;
    }

    int getSlotCount() {
        return slots.length;
    }

    /** A full table, in which half of the slots are used, ignores new values. */
    boolean isFull() {
        return valueCount == slots.length / 2;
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
        if (!isFull()) {
            slots[slot] = value;
            valueCount++;
        }
        return value;
    }

    RoundedValues copyToDoubledTable() {
        RoundedValues copy = new RoundedValues(2 * slots.length);
        Arrays.stream(slots).filter(value -> !Double.isNaN(value)).forEach(copy::internValue);
        return copy;
    }
}
