package org.gngtree.core.attributes;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowPayloads;
import org.jspecify.annotations.Nullable;

/** Converts the payloads of {@link PayloadEncoder} to columns. */
public final class PayloadDecoder {
    /** The cache misses of so many rows overlap. */
    private static final int BATCH_ROW_COUNT = 64;

    private final List<ColumnSelector> columns;
    private final @Nullable Values[] values;
    private final int rowCount;
    private final byte[] bytes;
    private int position;

    private PayloadDecoder(List<ColumnSelector> columns, int rowCount, byte[] bytes) {
        this.columns = columns;
        this.values = new Values[columns.size()];
        this.rowCount = rowCount;
        this.bytes = bytes;
    }

    /** Returns the values of the rows {@code rowIndexes} of {@code block} by key, in the order of {@code columns}. It omits a column without a value. */
    public static Map<String, AttributeColumn> decodeColumns(
            List<ColumnSelector> columns, RowBlock block, int[] rowIndexes) {
        RowPayloads payloads = block.findPayloads();
        Map<String, AttributeColumn> decoded = new LinkedHashMap<>();
        if (payloads == null) {
            return decoded;
        }
        PayloadDecoder decoder = new PayloadDecoder(columns, rowIndexes.length, payloads.getBytes());
        decoder.readRows(payloads, rowIndexes);
        for (int index = 0; index < columns.size(); index++) {
            Values column = decoder.values[index];
            if (column != null) {
                decoded.put(columns.get(index).key(), column.toColumn());
            }
        }
        return decoded;
    }

    private void readRows(RowPayloads payloads, int[] rowIndexes) {
        long[] handles = payloads.getHandles();
        long[] batch = new long[BATCH_ROW_COUNT];
        int[] markers = new int[BATCH_ROW_COUNT];
        for (int firstRow = 0; firstRow < rowCount; firstRow += BATCH_ROW_COUNT) {
            int count = Math.min(BATCH_ROW_COUNT, rowCount - firstRow);
            for (int index = 0; index < count; index++) {
                batch[index] = handles[rowIndexes[firstRow + index]];
            }
            // A payload's first byte is never 0. Reading its last one too loads both cache lines that it can span.
            for (int index = 0; index < count; index++) {
                int offset = (int) (batch[index] >>> Integer.SIZE);
                int size = (int) batch[index];
                markers[index] = size == 0 ? 0 : bytes[offset] | bytes[offset + size - 1];
            }
            for (int index = 0; index < count; index++) {
                if (markers[index] != 0) {
                    position = (int) (batch[index] >>> Integer.SIZE);
                    readRow(firstRow + index);
                }
            }
        }
    }

    private void readRow(int row) {
        for (long bitmap = readVarint(); bitmap != 0; bitmap &= bitmap - 1) {
            int index = Long.numberOfTrailingZeros(bitmap);
            Values column = values[index];
            if (column == null) {
                column = new Values(columns.get(index).type(), rowCount);
                values[index] = column;
            }
            column.presentWords[row / Long.SIZE] |= 1L << row;
            long value = readVarint();
            if (column.type == AttributeType.STRING) {
                column.addText(row, bytes, position, (int) value);
                position += (int) value;
            } else {
                column.numbers[row] = (value >>> 1) ^ -(value & 1);
            }
        }
    }

    private long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** A column whose rows arrive in ascending order, without the nulls. */
    private static final class Values {
        private static final int INITIAL_TEXT_SIZE = 4096;

        private final AttributeType type;
        private final int rowCount;
        private final long[] presentWords;
        private final long[] numbers;
        private final int[] offsets;
        private byte[] text = {};
        private int textSize;

        Values(AttributeType type, int rowCount) {
            this.type = type;
            this.rowCount = rowCount;
            presentWords = new long[Math.ceilDiv(rowCount, Long.SIZE)];
            numbers = new long[type == AttributeType.STRING ? 0 : rowCount];
            offsets = new int[type == AttributeType.STRING ? rowCount + 1 : 0];
        }

        void addText(int row, byte[] source, int start, int size) {
            if (size > text.length - textSize) {
                // The rows so far predict the final size, which is trusted up to eight times the present one.
                long predictedSize = Math.min(8L * textSize, (long) textSize * rowCount / (row + 1) * 17 / 16);
                text = Arrays.copyOf(
                        text, Math.toIntExact(Math.max(predictedSize, textSize * 9L / 8) + size + INITIAL_TEXT_SIZE));
            }
            Buffers.copyAhead(source, start, text, textSize, size);
            textSize += size;
            offsets[row + 1] = textSize;
        }

        AttributeColumn toColumn() {
            BitSet nullRows = BitSet.valueOf(presentWords);
            nullRows.flip(0, rowCount);
            if (type == AttributeType.STRING) {
                nullRows.stream().forEach(row -> offsets[row + 1] = offsets[row]);
            }
            return new AttributeColumn(type, nullRows.toLongArray(), numbers, offsets, Arrays.copyOf(text, textSize));
        }
    }
}
