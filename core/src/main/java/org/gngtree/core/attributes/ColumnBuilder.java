package org.gngtree.core.attributes;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Collects the values of an {@link AttributeColumn}. A method that refuses a value throws an {@link
 * InvalidValueException} and adds nothing. Not thread-safe.
 */
public final class ColumnBuilder {
    private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
    private static final String DATE_PATTERN = "YYYY-MM-DD";
    private static final int INITIAL_CAPACITY = 16;
    private static final int MAX_QUOTED_LENGTH = 64;

    private final AttributeType type;
    private final BitSet nullRows = new BitSet();
    private long[] numbers = {};
    private int[] offsets = {0};
    private byte[] text = {};
    private int rowCount;

    public ColumnBuilder(AttributeType type) {
        this.type = type;
    }

    public AttributeType getType() {
        return type;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the size of the values so far, without the null bits. */
    public long countBytes() {
        return type == AttributeType.STRING
                ? (long) Integer.BYTES * rowCount + offsets[rowCount]
                : (long) Long.BYTES * rowCount;
    }

    public void addNull() {
        nullRows.set(rowCount);
        if (type == AttributeType.STRING) {
            appendText(text, 0, 0);
        } else {
            appendNumber(0);
        }
    }

    public void addInteger(long value) {
        if (type != AttributeType.INTEGER) {
            throw createTypeError(value);
        }
        appendNumber(value);
    }

    /** Adds the date that is {@code epochDay} days after 1970-01-01. */
    public void addDate(long epochDay) {
        if (epochDay < MIN_EPOCH_DAY || epochDay > MAX_EPOCH_DAY) {
            throw new InvalidValueException("is a date outside the years 1 to 9999");
        }
        if (type != AttributeType.DATE) {
            throw createTypeError(LocalDate.ofEpochDay(epochDay));
        }
        appendNumber(epochDay);
    }

    /** Adds a string unchanged, or parses a decimal integer or a date of the form YYYY-MM-DD, by the column's type. */
    public void addText(String value) {
        try {
            switch (type) {
                case STRING -> appendString(value);
                case INTEGER -> appendNumber(parseInteger(value));
                case DATE -> addDate(parseDate(value).toEpochDay());
            }
        } catch (NumberFormatException | DateTimeException _) {
            throw createTypeError(value);
        }
    }

    /** Other spellings, such as 007, are identifiers that would become equal. */
    private long parseInteger(String value) {
        long number = Long.parseLong(value);
        if (!Long.toString(number).equals(value)) {
            throw createTypeError(value);
        }
        return number;
    }

    /** Adds null, a boxed integer, a {@link LocalDate}, or a {@link String} as {@link #addText} does. */
    public void addValue(@Nullable Object value) {
        switch (value) {
            case null -> addNull();
            case String string -> addText(string);
            case Long _, Integer _, Short _, Byte _ -> addInteger(((Number) value).longValue());
            case LocalDate date -> addDate(date.toEpochDay());
            default -> throw createTypeError(value);
        }
    }

    /** Adds the value of {@code row} in {@code column}, which must have this builder's type, without decoding it. */
    public void addRow(AttributeColumn column, int row) {
        if (column.type() != type) {
            throw new IllegalArgumentException("column has type " + column.type() + ", expected " + type);
        }
        if (column.isNull(row)) {
            addNull();
        } else if (type == AttributeType.STRING) {
            appendText(column.text(), column.offsets()[row], column.offsets()[row + 1] - column.offsets()[row]);
        } else {
            appendNumber(column.numbers()[row]);
        }
    }

    /** Adds the value that {@link AttributeColumn#writeValue} wrote at the position of {@code source}, which must have an array. */
    void readValue(ByteBuffer source) {
        if (type == AttributeType.STRING) {
            int size = source.getInt();
            appendText(source.array(), source.arrayOffset() + source.position(), size);
            source.position(source.position() + size);
        } else {
            appendNumber(source.getLong());
        }
    }

    /** Returns the values so far. */
    public AttributeColumn buildColumn() {
        long[] nullBits = nullRows.toLongArray();
        if (type == AttributeType.STRING) {
            return new AttributeColumn(
                    type,
                    nullBits,
                    numbers,
                    Arrays.copyOf(offsets, rowCount + 1),
                    Arrays.copyOf(text, offsets[rowCount]));
        }
        return new AttributeColumn(type, nullBits, Arrays.copyOf(numbers, rowCount), new int[0], text);
    }

    /** {@link LocalDate#parse} was over a tenth of an upload with one date column. */
    private static LocalDate parseDate(String text) {
        boolean isPlain = text.length() == DATE_PATTERN.length();
        for (int index = 0; isPlain && index < text.length(); index++) {
            char character = text.charAt(index);
            isPlain = DATE_PATTERN.charAt(index) == '-' ? character == '-' : character >= '0' && character <= '9';
        }
        return isPlain
                ? LocalDate.of(
                        Integer.parseInt(text, 0, 4, 10),
                        Integer.parseInt(text, 5, 7, 10),
                        Integer.parseInt(text, 8, 10, 10))
                : LocalDate.parse(text);
    }

    private void appendString(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        if (bytes.length > AttributeColumn.MAX_STRING_BYTES) {
            throw new InvalidValueException(
                    "has " + bytes.length + " bytes; the limit is " + AttributeColumn.MAX_STRING_BYTES);
        }
        for (int index = 0; index < value.length(); ) {
            int codePoint = value.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw new InvalidValueException("has an unpaired surrogate, which UTF-8 cannot represent");
            }
            index += Character.charCount(codePoint);
        }
        appendText(bytes, 0, bytes.length);
    }

    /** Adds UTF-8 text of a stored string column, without validation. */
    public void appendText(byte[] bytes, int offset, int size) {
        int start = offsets[rowCount];
        if (rowCount + 2 > offsets.length) {
            offsets = Arrays.copyOf(offsets, computeCapacity(rowCount + 2));
        }
        if (start + size > text.length) {
            text = Arrays.copyOf(text, computeCapacity(start + size));
        }
        System.arraycopy(bytes, offset, text, start, size);
        offsets[++rowCount] = start + size;
    }

    /** Adds an integer or an epoch day of a stored column of this type, without validation. */
    public void appendNumber(long value) {
        if (rowCount == numbers.length) {
            numbers = Arrays.copyOf(numbers, computeCapacity(rowCount + 1));
        }
        numbers[rowCount++] = value;
    }

    private static int computeCapacity(int minCapacity) {
        return Math.max(INITIAL_CAPACITY, Math.addExact(minCapacity, minCapacity / 2));
    }

    private InvalidValueException createTypeError(Object value) {
        String description = value.toString();
        if (description.length() > MAX_QUOTED_LENGTH) {
            description = description.substring(0, MAX_QUOTED_LENGTH) + "...";
        }

        return new InvalidValueException("is " + (value instanceof String ? "'" + description + "'" : description)
                + ", expected " + type.formatDescription());
    }
}
