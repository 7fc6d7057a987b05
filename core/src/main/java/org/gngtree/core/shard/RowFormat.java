package org.gngtree.core.shard;

import org.gngtree.core.filter.LeafCodes;

/**
 * The fixed-size record of a row in one leaf. It starts with the id minus the leaf's minimum id, in as few little-endian
 * bytes as the leaf's id range needs. The values follow, raw or packed.
 *
 * <p>A value's 4-bit code confines it to one cell of the leaf's hyperbox, and the bit patterns of the floats in a cell are
 * consecutive integers. A packed value is its offset from the first of them, in as many bits as the cell needs, which is
 * about 21 instead of 32. A leaf's records are packed if and only if they are smaller than raw ones.
 */
final class RowFormat {

    /** Widens a cell by this fraction of the box, four times the distance from a boundary of the codes' grid. */
    static final double CELL_MARGIN = 0x1p-22;

    private RowFormat() {}

    /** Returns the size of the id field, which is at least 1 so that no record is empty. */
    static int getIdSize(ShardNode leaf) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros((leaf.maxId() - leaf.minId()) | 1), Byte.SIZE);
    }

    static int getRawRecordSize(ShardNode leaf) {
        return getIdSize(leaf) + leaf.region().centre().length * Float.BYTES;
    }

    /**
     * Returns the smallest bit pattern of a cell in the high half, and the bit count of an offset from it in the low half.
     * A cell that holds both signs needs all 32 bits.
     */
    static long describeCell(float lower, float upper, int code) {
        double width = (double) upper - lower;
        double margin = width * CELL_MARGIN;
        double cellWidth = width / LeafCodes.CELL_COUNT;
        // Subtraction keeps the sign of a zero bound on an axis of zero width.
        return describeCell((float) (lower - (margin - code * cellWidth)), (float)
                (upper - ((LeafCodes.CODE_MASK - code) * cellWidth - margin)));
    }

    /** Like {@link #describeCell(float, float, int)}, for the cell between two ends. */
    private static long describeCell(float lowerEnd, float upperEnd) {
        int firstBits = Float.floatToRawIntBits(lowerEnd);
        int lastBits = Float.floatToRawIntBits(upperEnd);
        int span = Math.abs(lastBits - firstBits) | ((firstBits ^ lastBits) >> (Integer.SIZE - 1));
        return ((long) Math.min(firstBits, lastBits) << Integer.SIZE)
                | (Integer.SIZE - Integer.numberOfLeadingZeros(span));
    }

    static int getFirstBits(long cell) {
        return (int) (cell >>> Integer.SIZE);
    }

    static int getBitCount(long cell) {
        return (int) cell;
    }
}
