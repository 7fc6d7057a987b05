package org.gngtree.core.attributes;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowPayloads;

/**
 * Converts columns to {@link RowPayloads}, which {@link PayloadDecoder} converts back. A payload is a LEB128 bitmap of the row's
 * columns that are not null, with bit 0 for the first of a list of columns, followed by their values: zigzag LEB128 for a number,
 * and a LEB128 size with the bytes for a string. A payload stays valid if the list grows at its end, and an empty one is all null.
 */
public final class PayloadEncoder {
    /** The LEB128 size of a bitmap of 33 columns, and of the size of the largest payload. */
    private static final int MAX_PREFIX_SIZE = 5 + 3;

    private static final int MAX_SHORT_SIZE = 127;

    private final AttributeColumn[] values;

    /** The bit of each of {@link #values} in the bitmap. */
    private final long[] columnBits;

    private final int rowCount;

    /** Creates an encoder of {@code rowCount} rows. {@code valuesByKey} omits those of {@code columns} that are null in all rows. */
    public PayloadEncoder(List<ColumnSelector> columns, Map<String, AttributeColumn> valuesByKey, int rowCount) {
        this.rowCount = rowCount;
        values = new AttributeColumn[valuesByKey.size()];
        columnBits = new long[values.length];
        int count = 0;
        for (int index = 0; index < columns.size(); index++) {
            AttributeColumn column = valuesByKey.get(columns.get(index).key());
            if (column != null && column.type() == columns.get(index).type() && column.countRows() == rowCount) {
                values[count] = column;
                columnBits[count++] = 1L << index;
            }
        }
        if (count < values.length) {
            throw new IllegalArgumentException(
                    "the values of %s are not %d rows of %s".formatted(valuesByKey.keySet(), rowCount, columns));
        }
    }

    /** Sets the payloads of the rows of {@code block} from {@code firstRow} on. */
    public void attachPayloads(RowBlock block, int firstRow) {
        if (values.length > 0) {
            block.requirePayloads().readPayloads(firstRow, rowCount, encodePayloads());
        }
    }

    /** Returns the rows in the form that {@link RowPayloads#readPayloads} reads. */
    public ByteBuffer encodePayloads() {
        long capacity = (long) rowCount * (MAX_PREFIX_SIZE + values.length * Buffers.MAX_VARINT_SIZE);
        for (AttributeColumn column : values) {
            capacity += column.text().length;
        }
        byte[] bytes = new byte[Math.toIntExact(capacity)];
        int position = 0;
        for (int row = 0; row < rowCount; row++) {
            int size = writePayload(row, bytes, position + 1) - position - 1;
            if (size > MAX_SHORT_SIZE) {
                // The size takes more than the one byte that was left for it.
                position = writePayload(row, bytes, writeVarint(size, bytes, position));
            } else {
                bytes[position] = (byte) size;
                position += 1 + size;
            }
        }
        return Buffers.wrap(bytes).limit(position);
    }

    /** Returns the position after the payload. */
    private int writePayload(int row, byte[] bytes, int start) {
        long bitmap = 0;
        for (int index = 0; index < values.length; index++) {
            bitmap |= values[index].isNull(row) ? 0 : columnBits[index];
        }
        int position = bitmap == 0 ? start : writeVarint(bitmap, bytes, start);
        for (int index = 0; index < values.length; index++) {
            AttributeColumn column = values[index];
            if ((bitmap & columnBits[index]) == 0) {
                continue;
            }
            if (column.type() == AttributeType.STRING) {
                int size = column.offsets()[row + 1] - column.offsets()[row];
                position = writeVarint(size, bytes, position);
                Buffers.copyAhead(column.text(), column.offsets()[row], bytes, position, size);
                position += size;
            } else {
                long number = column.numbers()[row];
                position = writeVarint((number << 1) ^ (number >> (Long.SIZE - 1)), bytes, position);
            }
        }
        return position;
    }

    /** Like {@link Buffers#putVarint}, without a buffer's checks. */
    private static int writeVarint(long value, byte[] bytes, int start) {
        int position = start;
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes[position++] = (byte) (rest | 0x80);
        }
        bytes[position] = (byte) rest;
        return position + 1;
    }
}
