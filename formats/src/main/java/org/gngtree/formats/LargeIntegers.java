package org.gngtree.formats;

import java.util.HashMap;
import java.util.Map;
import org.gngtree.formats.reader.DecoderLimit;

/**
 * The distinct integers of an import that are large enough to collide in float32, until they fill a limit of memory. With
 * them, the rounding check spans batches and files. Not thread-safe. See journal/K8-distant-collisions.md.
 */
public final class LargeIntegers {
    private static final int INITIAL_SLOT_COUNT = 64;
    private static final long CURSOR_BYTES = 2 << 20;
    private static final long COMMAND_BYTES = Math.min(DecoderLimit.HEAP.maxBytes() / 16, 1L << 32);

    private final Map<Integer, RoundedValues> valuesByAxis = new HashMap<>();
    private long freeBytes;

    private LargeIntegers(long maxBytes) {
        freeBytes = maxBytes;
    }

    /** Returns an instance for one of several concurrent cursors. */
    static LargeIntegers createForCursor() {
        return new LargeIntegers(CURSOR_BYTES);
    }

    /** Returns an instance for all files of a command, which takes up to a sixteenth of the heap. */
    public static LargeIntegers createForCommand() {
        return new LargeIntegers(COMMAND_BYTES);
    }

    boolean isEmpty() {
        return valuesByAxis.isEmpty();
    }

    /** Returns the first remembered integer of {@code axis} that has the same float32 as {@code value}, or else {@code value}. */
    double internValue(int axis, double value) {
        RoundedValues values = valuesByAxis.computeIfAbsent(axis, _ -> new RoundedValues(INITIAL_SLOT_COUNT));
        long tableBytes = (long) values.getSlotCount() * Double.BYTES;
        if (values.isFull() && tableBytes <= freeBytes) {
            freeBytes -= tableBytes;
            values = values.copyToDoubledTable();
            valuesByAxis.put(axis, values);
        }
        return values.internValue(value);
    }
}
