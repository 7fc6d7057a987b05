package org.gngtree.core.filter;

import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.Hyperbox;

/**
 * The 4-bit codes of a leaf. Each axis of the leaf's hyperbox is divided into 16 equal cells, and a value's code is the
 * index of its cell.
 *
 * <p>Layout: blocks of 64 rows, of which the last may be shorter. A block of n rows holds n bytes for each pair of axes:
 * byte r has row r's code for the even axis in its low half and for the odd axis in its high half. One vector load thus
 * reads two axes of many rows, and there is no padding.
 */
public final class LeafCodes {
    /** The rows per block, which is also the number of bits in a row mask. */
    public static final int BLOCK_ROW_COUNT = Long.SIZE;

    /** The rows that are encoded together, one byte of a long each. */
    public static final int GROUP_ROW_COUNT = Long.BYTES;

    public static final int CODE_BITS = 4;
    public static final int CELL_COUNT = 1 << CODE_BITS;
    public static final int CODE_MASK = CELL_COUNT - 1;

    /** Slightly below the cell count, so that the upper bound falls in the last cell without a clamp. */
    static final double GRID_EXTENT = CELL_COUNT - 0x1p-20;

    private LeafCodes() {}

    public static int getBytesPerRow(int dimension) {
        return Math.ceilDiv(dimension, 2);
    }

    /** Returns the offset of a row's first byte in the codes of its leaf. */
    public static int locateRow(int row, int dimension) {
        return (row & -BLOCK_ROW_COUNT) * getBytesPerRow(dimension) + (row & (BLOCK_ROW_COUNT - 1));
    }

    /** Returns the distance between the bytes of a row in a leaf of {@code rowCount} rows. */
    public static int getStride(int row, int rowCount) {
        return Math.min(BLOCK_ROW_COUNT, rowCount - (row & -BLOCK_ROW_COUNT));
    }

    /** Returns one code of the row whose first byte is {@code codes[offset]}. */
    public static int getCode(byte[] codes, int offset, int stride, int axis) {
        return (codes[offset + (axis >> 1) * stride] >> ((axis & 1) * CODE_BITS)) & CODE_MASK;
    }

    /** Copies the codes of a row, as {@link #getCode} returns them, to the first {@code 2 * pairCount} of {@code rowCodes}. */
    public static void unpackRow(byte[] codes, int offset, int stride, int pairCount, int[] rowCodes) {
        for (int pair = 0; pair < pairCount; pair++) {
            int codePair = Byte.toUnsignedInt(codes[offset + pair * stride]);
            rowCodes[2 * pair] = codePair & CODE_MASK;
            rowCodes[2 * pair + 1] = codePair >>> CODE_BITS;
        }
    }

    /** Returns the mask of the first {@code rowCount} rows of a block, for 1 to 64 rows. */
    public static long getRowMask(int rowCount) {
        return -1L >>> (BLOCK_ROW_COUNT - rowCount);
    }

    public static int getBlockCount(int rowCount) {
        return (rowCount + BLOCK_ROW_COUNT - 1) / BLOCK_ROW_COUNT;
    }

    /** Sets one mask per block to all rows of a leaf of {@code rowCount} rows. */
    public static void selectAllRows(int rowCount, long[] masks) {
        for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
            masks[row / BLOCK_ROW_COUNT] = getRowMask(Math.min(BLOCK_ROW_COUNT, rowCount - row));
        }
    }

    /** Allocates an array for {@code size} bytes of codes, with the padding that a {@link LeafFilter} requires. */
    public static byte[] allocateCodes(int size) {
        return new byte[size + FilterKernels.ARRAY_PADDING];
    }

    /** Writes the codes of {@code rows}, which lie in {@code box}, at {@code codes[codeOffset]}. */
    public static void encodeRows(RowBlock rows, Hyperbox box, byte[] codes, int codeOffset) {
        encodeRows(rows, box, codes, codeOffset, (_, _, _) -> {});
    }

    /** Like {@link #encodeRows(RowBlock, Hyperbox, byte[], int)}, and passes the codes to {@code consumer} too. */
    public static void encodeRows(RowBlock rows, Hyperbox box, byte[] codes, int codeOffset, GroupConsumer consumer) {
        int rowCount = rows.getRowCount();
        int dimension = rows.getDimension();
        int pairCount = getBytesPerRow(dimension);
        double[] origins = new double[dimension];
        double[] scales = new double[dimension];
        for (int axis = 0; axis < dimension; axis++) {
            origins[axis] = box.lower()[axis];
            scales[axis] = computeScale(box, axis);
        }
        long[] packedCodes = new long[2 * pairCount];

        for (int row = 0; row < rowCount; row += GROUP_ROW_COUNT) {
            int groupSize = Math.min(GROUP_ROW_COUNT, rowCount - row);
            EncodingKernels.SELECTED.packCodes(
                    rows.getValues(), row * dimension, groupSize, origins, scales, packedCodes);
            storeGroup(packedCodes, groupSize, codes, codeOffset + locateRow(row, dimension), getStride(row, rowCount));
            consumer.acceptGroup(row, groupSize, packedCodes);
        }
    }

    private static void storeGroup(long[] packedCodes, int groupSize, byte[] codes, int offset, int stride) {
        for (int pair = 0; pair < packedCodes.length / 2; pair++) {
            long codePairs = packedCodes[2 * pair] | (packedCodes[2 * pair + 1] << CODE_BITS);
            if (groupSize == GROUP_ROW_COUNT) {
                Buffers.LONGS.set(codes, offset + pair * stride, codePairs);
            } else {
                for (int index = 0; index < groupSize; index++) {
                    codes[offset + pair * stride + index] = (byte) (codePairs >>> (index * Byte.SIZE));
                }
            }
        }
    }

    /** Returns the cells per unit of length. In float64 this is finite for every float32 box. */
    static double computeScale(Hyperbox box, int axis) {
        double width = (double) box.upper()[axis] - box.lower()[axis];
        return width == 0 ? 0 : GRID_EXTENT / width;
    }

    /** Returns the code of a value inside the box. It is monotonic in {@code value}; a cell boundary has either code. */
    static int computeCode(float value, double origin, double scale) {
        return (int) Double.doubleToRawLongBits((value - origin) * scale - 0.5 + EncodingKernels.DOUBLE_ROUNDING_BIAS)
                & CODE_MASK;
    }

    /** Receives the codes of a leaf group by group. */
    @FunctionalInterface
    public interface GroupConsumer {
        /** Byte r of {@code packedCodes[axis]} is the code of row {@code firstRow + r}. */
        void acceptGroup(int firstRow, int rowCount, long[] packedCodes);
    }
}
