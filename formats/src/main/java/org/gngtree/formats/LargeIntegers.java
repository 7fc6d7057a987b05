package org.gngtree.formats;

import java.util.HashMap;
import java.util.Map;

/**
 * The first integers of an import that are large enough to collide in float32. With them, the rounding check spans
 * batches and files. Not thread-safe. See journal/K8-distant-collisions.md.
 */
public final class LargeIntegers {
    /** Limits the memory to about 3 MB. */
    private static final int MAX_COUNT = 1 << 15;

    private final Map<RoundedValue, Double> exactValues = new HashMap<>();

    private record RoundedValue(int axis, float value) {}

    /** Returns the first remembered integer of {@code axis} that has the same float32 as {@code value}, or else {@code value}. */
    double internValue(int axis, double value) {
        RoundedValue key = new RoundedValue(axis, (float) value);
        return exactValues.size() < MAX_COUNT
                ? exactValues.computeIfAbsent(key, _ -> value)
                : exactValues.getOrDefault(key, value);
    }
}
