package org.gngtree.core.shard;

import org.gngtree.core.data.Buffers;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.tree.Hyperbox;

/** Unpacks the values of {@link RowFormat} records. Holds scratch space, so is not thread-safe. */
public final class RowDecoder {
    private final CellOffsets cells;
    private final long[] rowCodes;

    public RowDecoder(int dimension) {
        cells = new CellOffsets(dimension, 1);
        rowCodes = new long[dimension];
    }

    /** Finds the cells of the next row. See {@link LeafCodes#getCode} for the parameters. */
    void locateCells(Hyperbox box, byte[] codes, int offset, int stride) {
        for (int axis = 0; axis < rowCodes.length; axis++) {
            rowCodes[axis] = LeafCodes.getCode(codes, offset, stride, axis);
        }
        cells.locateCells(box, rowCodes, 1);
    }

    /** Unpacks the row at {@code bytes[offset]} into {@code values}. Returns false if it needs more than {@code endBit} bits. */
    boolean unpackValues(byte[] bytes, int offset, int endBit, float[] values) {
        int bit = 0;
        for (int axis = 0; axis < values.length && bit <= endBit; axis++) {
            long cell = cells.getFirstRowCell(axis);
            long window = (long) Buffers.LONGS.get(bytes, offset + (bit >>> 3)) >>> (bit & (Byte.SIZE - 1));
            values[axis] = Float.intBitsToFloat(
                    RowFormat.getFirstBits(cell) + (int) (window & ((1L << RowFormat.getBitCount(cell)) - 1)));
            bit += RowFormat.getBitCount(cell);
        }
        return bit <= endBit;
    }
}
