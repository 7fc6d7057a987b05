package org.gngtree.core.migration;

import java.io.IOException;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.FloatCodec;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.tree.Hyperbox;

/**
 * Decodes the records of one leaf of shard format 3.
 *
 * <p>A record starts with the id minus the leaf's minimum id, in as few little-endian bytes as the leaf's id range needs.
 * The values follow as float32, or packed if that is shorter. A value's 4-bit code selects one of 16 equal cells of the
 * leaf's hyperbox, and the packed value is the offset of its bit pattern from the cell's first, in as many bits as the
 * cell needs.
 *
 * <p>The codes are in blocks of 64 rows, of which the last may be shorter. A block of n rows has n bytes for each pair of
 * axes, with the code of the even axis in the low half of each byte.
 */
record PackedLeafReader(BlockLayout layout, long minId, long maxId, Hyperbox box, byte[] codes) {
    private static final int BLOCK_ROW_COUNT = 64;
    private static final int CODE_BITS = 4;
    private static final int MAX_CODE = 15;
    /** The fraction of the hyperbox by which each cell is widened. */
    private static final double CELL_MARGIN = 0x1p-22;

    static int getCodeBytesPerRow(int dimension) {
        return Math.ceilDiv(dimension, 2);
    }

    /** Verifies the leaf's records and appends its rows to {@code destination}. */
    void readRows(ByteSource source, RecordReader reader, RowBlock destination) throws IOException {
        float[] values = new float[destination.getDimension()];
        int idSize = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros((maxId - minId) | 1), Byte.SIZE);
        boolean isPacked = layout.recordSize() < idSize + values.length * Float.BYTES;
        int loadCount = RecordReader.getMaxLoadCount(layout);
        for (int row = 0; row < layout.recordCount(); row++) {
            if (row % loadCount == 0) {
                reader.loadRecords(source, layout, row, Math.min(layout.recordCount(), row + loadCount));
            }
            int offset = reader.locateRecord(row);
            byte[] bytes = reader.getBytes();
            if (isPacked) {
                unpackValues(row, bytes, offset + idSize, values);
            } else {
                FloatCodec.decodeFloats(bytes, offset + idSize, values, 0, values.length);
            }
            long idOffset = (long) Buffers.LONGS.get(bytes, offset) & (-1L >>> (Long.SIZE - idSize * Byte.SIZE));
            destination.addRow(minId + idOffset, values, 0);
        }
    }

    private void unpackValues(int row, byte[] bytes, int offset, float[] values) {
        int blockStart = row - row % BLOCK_ROW_COUNT;
        int codeOffset = blockStart * getCodeBytesPerRow(values.length) + row - blockStart;
        int stride = Math.min(BLOCK_ROW_COUNT, layout.recordCount() - blockStart);
        int bit = 0;
        for (int axis = 0; axis < values.length; axis++) {
            int code = (codes[codeOffset + axis / 2 * stride] >> (axis % 2 * CODE_BITS)) & MAX_CODE;
            float lower = box.lower()[axis];
            float upper = box.upper()[axis];
            double width = (double) upper - lower;
            double margin = width * CELL_MARGIN;
            double cellWidth = width / (MAX_CODE + 1);
            // Subtraction keeps the sign of a zero bound on an axis of zero width.
            int lowerBits = Float.floatToRawIntBits((float) (lower - (margin - code * cellWidth)));
            int upperBits = Float.floatToRawIntBits((float) (upper - ((MAX_CODE - code) * cellWidth - margin)));
            // A cell that holds both signs needs all 32 bits.
            int span = Math.abs(upperBits - lowerBits) | ((lowerBits ^ upperBits) >> (Integer.SIZE - 1));
            int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(span);
            long window = (long) Buffers.LONGS.get(bytes, offset + bit / Byte.SIZE) >>> (bit % Byte.SIZE);
            values[axis] =
                    Float.intBitsToFloat(Math.min(lowerBits, upperBits) + (int) (window & ((1L << bitCount) - 1)));
            bit += bitCount;
        }
    }
}
