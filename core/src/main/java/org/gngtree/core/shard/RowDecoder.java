package org.gngtree.core.shard;

import org.gngtree.core.data.Buffers;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.tree.Hyperbox;

/** Unpacks the values of {@link RowFormat} records. Holds scratch space, so is not thread-safe. */
public final class RowDecoder {
    private final CellOffsets cells;
    private final long[] rowCodes;
    private final int[] firstBits;
    private final int[] bitCounts;

    public RowDecoder(int dimension) {
        cells = new CellOffsets(dimension, 1);
        rowCodes = new long[2 * LeafCodes.getBytesPerRow(dimension)];
        firstBits = new int[dimension];
        bitCounts = new int[dimension];
    }

    /** Finds the cells of the next row. See {@link LeafCodes#getCode} for the parameters. */
    void locateCells(Hyperbox box, byte[] codes, int offset, int stride) {
        for (int pair = 0; pair < rowCodes.length / 2; pair++) {
            long codePair = Byte.toUnsignedLong(codes[offset + pair * stride]);
            rowCodes[2 * pair] = codePair & LeafCodes.CODE_MASK;
            rowCodes[2 * pair + 1] = codePair >>> LeafCodes.CODE_BITS;
        }
        cells.locateCells(box, rowCodes, 1);
    }

    /** Unpacks the row at {@code bytes[offset]} into {@code values}. Returns false if it needs more than {@code endBit} bits. */
    boolean unpackValues(byte[] bytes, int offset, int endBit, float[] values) {
        if (cells.describeFirstRow(firstBits, bitCounts) > endBit) {
            return false;
        }
        int bit = 0;
        for (int axis = 0; axis < values.length; axis++) {
            int bitCount = bitCounts[axis];
            long window = (long) Buffers.LONGS.get(bytes, offset + (bit >>> 3)) >>> (bit & (Byte.SIZE - 1));
            values[axis] = Float.intBitsToFloat(firstBits[axis] + (int) (window & ((1L << bitCount) - 1)));
            bit += bitCount;
        }
        return true;
    }
}
