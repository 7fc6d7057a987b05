package org.gngtree.core.frames;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.PayloadDecoder;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.ColumnFrames;
import org.gngtree.core.shard.SubtreeColumns;

/**
 * Converts the payloads of a subtree's rows to the frames that {@link SubtreeColumn} reads. It omits columns without a value, so a
 * rebuilt index has the same bytes after the dataset has gained a column.
 *
 * @param columns the list with which the payloads were encoded, or a longer one
 */
public record FrameEncoder(List<ColumnSelector> columns) implements ColumnEncoder {
    @Override
    public SubtreeColumns encodeColumns(RowBlock rows, int[] rowOrder, int[] segmentEnds) {
        Map<String, AttributeColumn> values = PayloadDecoder.decodeColumns(columns, rows, rowOrder);
        long[] ids = new long[values.isEmpty() ? 0 : rowOrder.length];
        Arrays.setAll(ids, row -> rows.getId(rowOrder[row]));
        List<ColumnFrames> frames = new ArrayList<>();
        values.forEach((name, column) -> frames.add(encodeColumn(name, column, segmentEnds)));
        return new SubtreeColumns(frames, AttributeChecksum.sumColumns(values, ids));
    }

    private static ColumnFrames encodeColumn(String name, AttributeColumn values, int[] segmentEnds) {
        boolean isString = values.type() == AttributeType.STRING;
        StringDictionary dictionary = isString ? StringDictionary.tryCreate(values) : null;
        long[] numbers = dictionary == null ? values.numbers() : dictionary.indexes();
        BitSet nullRows = BitSet.valueOf(values.nullBits());
        List<byte[]> segments = new ArrayList<>();
        int firstRow = 0;
        for (int endRow : segmentEnds) {
            BitSet segmentNulls = nullRows.get(firstRow, endRow);
            segments.add(
                    isString && dictionary == null
                            ? encodePlainText(values, firstRow, endRow - firstRow, segmentNulls)
                            : PackedNumbers.encodeFrame(numbers, firstRow, endRow - firstRow, segmentNulls, 0));
            firstRow = endRow;
        }
        return new ColumnFrames(
                name, values.type(), dictionary == null ? new byte[0] : encodeEntries(dictionary.entries()), segments);
    }

    private static byte[] encodeEntries(AttributeColumn entries) {
        byte[] frame = encodePlainText(entries, 0, entries.countRows(), new BitSet());
        return Buffers.encode(
                frame.length + Integer.BYTES, header -> header.put(frame).putInt(entries.countRows()));
    }

    private static byte[] encodePlainText(AttributeColumn values, int firstRow, int rowCount, BitSet nullRows) {
        int[] offsets = values.offsets();
        long[] lengths = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            lengths[row] = (long) offsets[firstRow + row + 1] - offsets[firstRow + row];
        }
        int textSize = offsets[firstRow + rowCount] - offsets[firstRow];
        int extraSize = Math.ceilDiv(rowCount, Long.SIZE) * Integer.BYTES + textSize;
        byte[] frame = PackedNumbers.encodeFrame(lengths, 0, rowCount, nullRows, extraSize);
        ByteBuffer extra = Buffers.wrap(frame).position(frame.length - extraSize);
        for (int row = 0; row < rowCount; row += Long.SIZE) {
            extra.putInt(frame.length - textSize + offsets[firstRow + row] - offsets[firstRow]);
        }
        extra.put(values.text(), offsets[firstRow], textSize);
        return frame;
    }
}
