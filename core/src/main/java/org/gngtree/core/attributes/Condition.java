package org.gngtree.core.attributes;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.jspecify.annotations.Nullable;

/** A test of one column's value. Strings compare by their UTF-8 bytes, and only {@link Operator#IS_NULL} accepts a null. Immutable. */
public final class Condition implements RowFilter {
    private final ColumnSelector column;
    private final Operator operator;

    /** Distinct and ascending. */
    private final AttributeColumn operands;

    /** See {@link #getEncodedFields}. */
    private final byte[] encodedFields;

    /** A comparison takes one of {@code operands}, and a test for null none. They must have no null and the type of {@code column}. */
    public Condition(ColumnSelector column, Operator operator, AttributeColumn operands) {
        boolean isCountValid = switch (operator) {
            case IN, NOT_IN -> true;
            case IS_NULL, IS_NOT_NULL -> operands.countRows() == 0;
            case GREATER, GREATER_OR_EQUAL, LESS, LESS_OR_EQUAL -> operands.countRows() == 1;
        };
        if (!isCountValid || operands.type() != column.type() || operands.nullBits().length > 0) {
            throw new IllegalArgumentException(
                    "%s on %s got the operands %s".formatted(operator, column, operands.viewValues()));
        }
        this.column = column;
        this.operator = operator;
        this.operands = sortDistinct(operands);
        encodedFields = encodeFields();
    }

    public ColumnSelector getColumn() {
        return column;
    }

    public boolean acceptsNull() {
        return operator == Operator.IS_NULL;
    }

    boolean acceptsValue(@Nullable Object value) {
        return acceptsRow(AttributeColumn.copyValues(column.type(), Collections.singletonList(value)), 0);
    }

    /** Tests an integer or an epoch day. */
    public boolean acceptsNumber(long value) {
        return acceptsPosition(Arrays.binarySearch(operands.numbers(), value));
    }

    /** Tests the UTF-8 string from {@code text[start]} below {@code text[end]}. */
    public boolean acceptsText(byte[] text, int start, int end) {
        int[] offsets = operands.offsets();
        int low = 0;
        int high = offsets.length - 2;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = Arrays.compareUnsigned(operands.text(), offsets[middle], offsets[middle + 1], text, start, end);
            if (order == 0) {
                return acceptsPosition(middle);
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return acceptsPosition(-low - 1);
    }

    /** Returns the rows of {@code values} that pass. Without {@code values}, all {@code rowCount} rows are null. */
    public BitSet selectValues(@Nullable AttributeColumn values, int rowCount) {
        BitSet rows = new BitSet(rowCount);
        if (values == null) {
            rows.set(0, rowCount, acceptsNull());
            return rows;
        }
        if (values.type() != column.type() || values.countRows() != rowCount) {
            throw new IllegalArgumentException("got %d values of type %s, expected %d for %s"
                    .formatted(values.countRows(), values.type(), rowCount, column));
        }
        for (int row = 0; row < rowCount; row++) {
            if (acceptsRow(values, row)) {
                rows.set(row);
            }
        }
        return rows;
    }

    private boolean acceptsRow(AttributeColumn values, int row) {
        if (values.isNull(row)) {
            return acceptsNull();
        }
        return values.type() == AttributeType.STRING
                ? acceptsText(values.text(), values.offsets()[row], values.offsets()[row + 1])
                : acceptsNumber(values.numbers()[row]);
    }

    /** Tests a value by its {@code position} among the operands, which has the form that {@link Arrays#binarySearch} returns. */
    private boolean acceptsPosition(int position) {
        return switch (operator) {
            case IN -> position >= 0;
            case NOT_IN -> position < 0;
            case GREATER -> position < -1;
            case GREATER_OR_EQUAL -> position != -1;
            case LESS -> position == -1;
            case LESS_OR_EQUAL -> position >= -1;
            case IS_NULL -> false;
            case IS_NOT_NULL -> true;
        };
    }

    /** Layout: the column, uint8 operator, int32 operand count, and the operands as {@link AttributeColumn#writeValue} writes them. */
    byte[] getEncodedFields() {
        return encodedFields;
    }

    private byte[] encodeFields() {
        byte[] key = column.key().getBytes(StandardCharsets.UTF_8);
        byte[] bytes = new byte[2 * Integer.BYTES + 2 + key.length + (int) operands.countBytes()];
        ByteBuffer buffer = Buffers.wrap(bytes);
        buffer.putInt(key.length).put(key).put(column.type().toCode());
        buffer.put(operator.code).putInt(operands.countRows());
        for (int row = 0; row < operands.countRows(); row++) {
            operands.writeValue(row, buffer);
        }
        return Arrays.copyOf(bytes, buffer.position());
    }

    static Condition decodeFields(ByteBuffer buffer) {
        byte[] key = new byte[buffer.getInt()];
        AttributeType type = AttributeType.fromCode(buffer.get(key).get());
        byte code = buffer.get();
        Operator operator = Arrays.stream(Operator.values())
                .filter(candidate -> candidate.code == code)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown filter operator " + code));
        ColumnBuilder operands = new ColumnBuilder(type);
        for (int remainingCount = buffer.getInt(); remainingCount > 0; remainingCount--) {
            operands.readValue(buffer);
        }
        return new Condition(
                new ColumnSelector(new String(key, StandardCharsets.UTF_8), type), operator, operands.buildColumn());
    }

    private static AttributeColumn sortDistinct(AttributeColumn values) {
        if (IntStream.range(1, values.countRows()).allMatch(row -> values.compareRows(row - 1, row) < 0)) {
            return values;
        }
        Comparator<Integer> order = values::compareRows;
        TreeSet<Integer> rows = new TreeSet<>(order);
        for (int row = 0; row < values.countRows(); row++) {
            rows.add(row);
        }
        ColumnBuilder sorted = new ColumnBuilder(values.type());
        rows.forEach(row -> sorted.addRow(values, row));
        return sorted.buildColumn();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Condition condition && Arrays.equals(encodedFields, condition.encodedFields);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encodedFields);
    }

    /** Omits the operands, which can identify a person. */
    @Override
    public String toString() {
        return column.key() + " " + operator;
    }

    /** How a value is compared with the operands. */
    public enum Operator {
        IN(0),
        NOT_IN(1),
        GREATER(2),
        GREATER_OR_EQUAL(3),
        LESS(4),
        LESS_OR_EQUAL(5),
        IS_NULL(6),
        IS_NOT_NULL(7);

        private final byte code;

        Operator(int code) {
            this.code = (byte) code;
        }
    }
}
