package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.FloatCodec;

/**
 * The wire form of labelled rows of one partition, in little-endian heap buffers. Segments can be concatenated.
 *
 * <pre>
 * int64 base id | int32 row count | for each row: int32 label | int32 id minus base id | float32 values
 * </pre>
 */
final class RowSegments {
    static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int ROW_PREFIX_BYTES = 2 * Integer.BYTES;

    private RowSegments() {}

    /** Returns the size of a segment. One without rows has no bytes. */
    static int getSize(int rowCount, int dimension) {
        return rowCount == 0 ? 0 : Math.addExact(HEADER_BYTES, Math.multiplyExact(rowCount, getRowSize(dimension)));
    }

    static int getRowSize(int dimension) {
        return ROW_PREFIX_BYTES + dimension * Float.BYTES;
    }

    static void writeHeader(ByteBuffer buffer, int offset, long baseId, int rowCount) {
        buffer.putLong(offset, baseId).putInt(offset + Long.BYTES, rowCount);
    }

    static void writeRow(ByteBuffer buffer, int offset, long baseId, int label, RowBlock rows, int row) {
        int dimension = rows.getDimension();
        buffer.putInt(offset, label).putInt(offset + Integer.BYTES, (int) (rows.getIds()[row] - baseId));
        FloatCodec.encodeFloats(
                rows.getValues(),
                row * dimension,
                buffer.array(),
                buffer.arrayOffset() + offset + ROW_PREFIX_BYTES,
                dimension);
    }

    /** Appends a segment of at least one row, all with one label. */
    static void appendSegment(ByteBuffer buffer, RowBlock rows, int label) {
        long baseId = rows.getIds()[0];
        int offset = buffer.position();
        writeHeader(buffer, offset, baseId, rows.getRowCount());
        offset += HEADER_BYTES;
        for (int row = 0; row < rows.getRowCount(); row++, offset += getRowSize(rows.getDimension())) {
            writeRow(buffer, offset, baseId, label, rows, row);
        }
        buffer.position(offset);
    }

    /** Collects the rows of segments into one block per label. Not thread-safe. */
    static final class Collector {
        private final int[] sortedLabels;
        private final RowBlock[] blocks;
        private final float[] values;

        /** Creates a collector that appends the rows of {@code sortedLabels[i]} to {@code blocks.get(i)}. */
        Collector(int[] sortedLabels, List<RowBlock> blocks) {
            this.sortedLabels = sortedLabels;
            this.blocks = blocks.toArray(RowBlock[]::new);
            this.values = new float[blocks.getFirst().getDimension()];
        }

        /** Adds the rows of all remaining segments of {@code buffer}. */
        void addSegments(ByteBuffer buffer) {
            while (buffer.hasRemaining()) {
                long baseId = buffer.getLong();
                addRows(buffer, baseId, buffer.getInt());
            }
        }

        private void addRows(ByteBuffer buffer, long baseId, int rowCount) {
            int offset = buffer.position();
            for (int row = 0; row < rowCount; row++, offset += getRowSize(values.length)) {
                FloatCodec.decodeFloats(
                        buffer.array(), buffer.arrayOffset() + offset + ROW_PREFIX_BYTES, values, 0, values.length);
                blocks[Arrays.binarySearch(sortedLabels, buffer.getInt(offset))].addRow(
                        baseId + buffer.getInt(offset + Integer.BYTES), values, 0);
            }
            buffer.position(offset);
        }
    }
}
