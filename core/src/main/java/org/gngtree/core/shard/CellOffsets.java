package org.gngtree.core.shard;

import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.tree.Hyperbox;

/**
 * Computes the {@link RowFormat} offsets of a group of rows, joined in pairs of axes. {@link SimdCellOffsets} does the axes
 * that fill whole vectors, with the same results. Holds scratch space, so is not thread-safe.
 */
final class CellOffsets {

    private final int dimension;
    private final int vectorEnd;

    /** The ends of each value's cell, row-major, for the axes below {@link #vectorEnd}. */
    private final float[] lowerEnds;

    private final float[] upperEnds;

    /** The results of {@link RowFormat#describeCell}, row-major, for the other axes. */
    private final long[] cells;

    private final long[] pairBits;
    private final long[] pairBitCounts;

    CellOffsets(int dimension, int maxRowCount) {
        this.dimension = dimension;
        vectorEnd = Kernels.isSimd() ? SimdCellOffsets.getVectorEnd(dimension) : 0;
        lowerEnds = new float[maxRowCount * vectorEnd];
        upperEnds = new float[lowerEnds.length];
        cells = new long[maxRowCount * dimension];
        pairBits = new long[Math.ceilDiv(dimension, 2)];
        pairBitCounts = new long[pairBits.length];
    }

    /** Finds the cells of a group, whose codes are as {@link LeafCodes.GroupConsumer} receives them. */
    void locateCells(Hyperbox box, long[] packedCodes, int rowCount) {
        if (vectorEnd > 0) {
            SimdCellOffsets.computeCellEnds(box.lower(), box.upper(), packedCodes, rowCount, lowerEnds, upperEnds);
        }
        for (int axis = vectorEnd; axis < dimension; axis++) {
            for (int row = 0; row < rowCount; row++) {
                int code = (int) (packedCodes[axis] >>> (row * Byte.SIZE)) & LeafCodes.CODE_MASK;
                cells[row * dimension + axis] = RowFormat.describeCell(box.lower()[axis], box.upper()[axis], code);
            }
        }
    }

    /** Stores the two halves of {@link RowFormat#describeCell} for the first row of the group. Returns the row's bit count. */
    int describeFirstRow(int[] firstBits, int[] bitCounts) {
        int rowBitCount = vectorEnd == 0
                ? 0
                : SimdCellOffsets.describeCells(lowerEnds, upperEnds, vectorEnd, firstBits, bitCounts);
        for (int axis = vectorEnd; axis < dimension; axis++) {
            firstBits[axis] = RowFormat.getFirstBits(cells[axis]);
            bitCounts[axis] = RowFormat.getBitCount(cells[axis]);
            rowBitCount += bitCounts[axis];
        }
        return rowBitCount;
    }

    /** Computes the pairs of row {@code groupRow} of the group, at {@code values[offset]}. Returns whether every offset fits. */
    boolean computePairs(float[] values, int offset, int groupRow) {
        boolean fits = vectorEnd == 0
                || SimdCellOffsets.computePairs(
                        values, offset, lowerEnds, upperEnds, groupRow * vectorEnd, vectorEnd, pairBits, pairBitCounts);
        for (int axis = vectorEnd; axis < dimension; axis++) {
            long cell = cells[groupRow * dimension + axis];
            long bits = Integer.toUnsignedLong(
                    Float.floatToRawIntBits(values[offset + axis]) - RowFormat.getFirstBits(cell));
            fits &= bits >>> RowFormat.getBitCount(cell) == 0;
            int pair = axis / 2;
            long earlierBitCount = axis % 2 == 0 ? 0 : pairBitCounts[pair];
            pairBits[pair] = axis % 2 == 0 ? bits : pairBits[pair] | (bits << earlierBitCount);
            pairBitCounts[pair] = earlierBitCount + RowFormat.getBitCount(cell);
        }
        return fits;
    }

    /** Returns, for each pair of axes, the even axis' offset followed by the odd one's. */
    long[] getPairBits() {
        return pairBits;
    }

    long[] getPairBitCounts() {
        return pairBitCounts;
    }
}
