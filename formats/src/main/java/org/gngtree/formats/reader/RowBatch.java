package org.gngtree.formats.reader;

import java.nio.DoubleBuffer;
import java.nio.FloatBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The destination of one read. An index counts the batch's values in row-major order.
 *
 * @param values receives the float32 values, from {@code offset}
 * @param exactValues receives the values before rounding; null if no check needs them
 * @param attributes each receives the values of one attribute, and throws {@link org.gngtree.core.attributes.InvalidValueException} for one of another type
 */
public record RowBatch(
        int dimension,
        float[] values,
        int offset,
        double @Nullable [] exactValues,
        List<String> labels,
        List<Consumer<@Nullable Object>> attributes) {
    public void setValue(int index, double value) {
        values[offset + index] = (float) value;
        if (exactValues != null) {
            exactValues[index] = value;
        }
    }

    public void setValues(int index, DoubleBuffer source, int count) {
        if (exactValues == null) {
            for (int position = index; position < index + count; position++) {
                values[offset + position] = (float) source.get();
            }
            return;
        }
        source.get(exactValues, index, count);
        for (int position = index; position < index + count; position++) {
            values[offset + position] = (float) exactValues[position];
        }
    }

    /** Requires a batch without exact values, which is what a reader of float32 values receives. */
    public void setValues(int index, FloatBuffer source, int count) {
        source.get(values, offset + index, count);
    }

    public double getExactValue(int row, int axis) {
        int index = row * dimension + axis;
        return exactValues == null ? values[offset + index] : exactValues[index];
    }

    /** The loop has no branch, so the JIT compiler vectorizes it. Only the largest exponent carries into the sign bit. */
    public static boolean areFinite(float[] values, int start, int end) {
        int bits = 0;
        for (int index = start; index < end; index++) {
            bits |= (Float.floatToRawIntBits(values[index]) & Integer.MAX_VALUE) + (1 << (Float.PRECISION - 1));
        }
        return bits >= 0;
    }
}
