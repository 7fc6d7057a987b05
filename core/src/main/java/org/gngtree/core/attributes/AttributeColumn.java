package org.gngtree.core.attributes;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.kernel.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * The values of one attribute, or the labels, of consecutive rows. {@link ColumnBuilder} creates it, and its arrays are
 * never modified. A row takes 8 bytes, or 4 bytes and its UTF-8 text.
 *
 * @param nullBits bit {@code row % 64} of word {@code row / 64} is set for a null; trailing zero words are omitted
 * @param numbers one integer or epoch day per row, 0 for a null; empty for strings
 * @param offsets string {@code row} has the bytes of {@code text} from {@code offsets[row]} to {@code offsets[row + 1]},
 *     and a null has none; empty for other types
 */
public record AttributeColumn(AttributeType type, long[] nullBits, long[] numbers, int[] offsets, byte[] text) {
    /** The upper limit of one string's size in UTF-8. */
    public static final int MAX_STRING_BYTES = 1024;

    /** Creates a column from values that {@link ColumnBuilder#addValue} accepts. */
    public static AttributeColumn copyValues(AttributeType type, List<? extends @Nullable Object> values) {
        ColumnBuilder builder = new ColumnBuilder(type);
        for (Object value : values) {
            builder.addValue(value);
        }
        return builder.buildColumn();
    }

    public int countRows() {
        return type == AttributeType.STRING ? offsets.length - 1 : numbers.length;
    }

    /** Returns the size of the arrays. */
    public long countBytes() {
        return (long) Long.BYTES * (nullBits.length + numbers.length)
                + (long) Integer.BYTES * offsets.length
                + text.length;
    }

    public boolean isNull(int row) {
        return row / Long.SIZE < nullBits.length && (nullBits[row / Long.SIZE] & (1L << row)) != 0;
    }

    /** Returns a {@link String}, a {@link Long}, a {@link LocalDate} or null. */
    public @Nullable Object getValue(int row) {
        if (isNull(Objects.checkIndex(row, countRows()))) {
            return null;
        }
        return switch (type) {
            case STRING -> new String(text, offsets[row], offsets[row + 1] - offsets[row], StandardCharsets.UTF_8);
            case INTEGER -> numbers[row];
            case DATE -> LocalDate.ofEpochDay(numbers[row]);
        };
    }

    /** Like {@link #getValue}, but a date is a string of the form YYYY-MM-DD. */
    public @Nullable Object getJsonValue(int row) {
        Object value = getValue(row);
        return value instanceof LocalDate date ? date.toString() : value;
    }

    /** Writes a value that is not null: an int64 number, or a string's int32 size and bytes. Stored digests depend on this form. */
    public void writeValue(int row, ByteBuffer destination) {
        if (type == AttributeType.STRING) {
            int size = offsets[row + 1] - offsets[row];
            destination.putInt(size).put(text, offsets[row], size);
        } else {
            destination.putLong(numbers[row]);
        }
    }

    /** Compares two values that are not null. Strings compare by their UTF-8 bytes. */
    public int compareRows(int left, int right) {
        return type == AttributeType.STRING
                ? Arrays.compareUnsigned(
                        text, offsets[left], offsets[left + 1], text, offsets[right], offsets[right + 1])
                : Long.compare(numbers[left], numbers[right]);
    }

    /** Returns a view whose elements {@link #getValue} decodes on access. */
    public List<@Nullable Object> viewValues() {
        return new AbstractList<@Nullable Object>() {
            @Override
            public @Nullable Object get(int row) {
                return getValue(row);
            }

            @Override
            public int size() {
                return countRows();
            }
        };
    }

    /**
     * Returns a checksum of the values, which is not cryptographic. For strings without nulls it equals the checksum in
     * the name of a {@code labels} 1 file.
     */
    public long computeHash() {
        long hash = 0;
        for (int offset : offsets) {
            hash = Hashes.combine(hash, offset);
        }
        for (byte value : text) {
            hash = Hashes.combine(hash, value);
        }
        for (long number : numbers) {
            hash = Hashes.combine(hash, number);
        }
        for (long word : nullBits) {
            hash = Hashes.combine(hash, word);
        }
        return hash;
    }
}
