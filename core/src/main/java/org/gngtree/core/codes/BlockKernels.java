package org.gngtree.core.codes;

import java.lang.foreign.MemorySegment;
import org.gngtree.core.kernel.Kernels;

/**
 * The inner loops on a block of 64 rows, held as one column of 64 lanes per axis. Each row has its own lane and no arithmetic
 * combines lanes, so the results have the same bits at every vector width.
 */
interface BlockKernels {
    BlockKernels SELECTED = Kernels.isSimd() ? new SimdBlockKernels() : new ScalarBlockKernels();

    /** Adding this value rounds to an integer, which appears in the low mantissa bits. */
    float ROUNDING_BIAS = 0x1.8p23f;

    int OUTPUT_COUNT = 4;
    int PROJECTED_ROW_COUNT = 8;
    /** The number of int32 words in a column of codes. */
    int WORD_COUNT = CodeSegment.BLOCK_ROW_COUNT / Integer.BYTES;

    /** Returns the lane of a row. Four consecutive rows are 16 lanes apart, so that shifts combine their codes into a word. */
    static int getLane(int rowInBlock) {
        return rowInBlock % Integer.BYTES * WORD_COUNT + rowInBlock / Integer.BYTES;
    }

    /** Converts a mask of lanes to a mask of rows. */
    static long getRowMask(long lanes) {
        long rows = 0;
        for (int part = 0; part < Integer.BYTES; part++) {
            rows |= Long.expand(lanes >>> (part * WORD_COUNT), 0x1111111111111111L) << part;
        }
        return rows;
    }

    /** Applies {@link Normalization#normalizeRow}. Requires {@link Normalization#isExactInFloat32}. */
    void normalizeRow(Normalization normalization, float[] values, int offset, float[] target, int targetOffset);

    /** Converts the 64 row-major {@code rows}, which it may overwrite, to {@code columns} of the same length. */
    void transposeBlock(float[] rows, float[] columns);

    /** Computes {@link #OUTPUT_COUNT} rotated columns from {@code firstOutput}, by fused multiply-add in axis order. */
    void rotateColumns(float[] weights, float[] columns, int firstAxis, int endAxis, int firstOutput, float[] rotated);

    /** Stores, from {@code points[offset]} on, the 16 coordinates of stage 0 of each of the {@link #PROJECTED_ROW_COUNT} rows at {@code rowOffsets}. */
    void projectRows(CodeBasis basis, float[] values, int[] rowOffsets, float[] points, int offset);

    /** Stores one column's cells plus {@link #ROUNDING_BIAS}, replaces the column by the offsets of their centres from it, and adds the squared offsets to {@code squaredErrors}. */
    void quantizeColumn(CodeGrid grid, int axis, float[] rotated, float[] cells, float[] squaredErrors);

    /** Stores each lane's largest magnitude in the first {@code columnCount} of the finite {@code columns}. */
    void findMaxMagnitudes(float[] columns, int columnCount, float[] magnitudes);

    /** Stores the codes of the {@code cells} from {@link #quantizeColumn} in row order, from {@code codes[offset]} on. */
    void encodeColumn(float[] cells, byte[] codes, int offset);

    /** Stores the centres of the cells of one column of {@code codes}, whose high 2 bits are ignored, in {@code rotated}. */
    void decodeColumn(CodeGrid grid, int axis, MemorySegment codes, int offset, float[] rotated);

    /** Returns the mask of the lanes whose coordinate on an input axis is outside the interval by more than their error. */
    long findOutsideLanes(CodeBasis basis, int axis, float[] rotated, float lower, float upper, float[] errors);

    /** Stores each lane's squared distance from {@code point}. */
    void measureLanes(float[] rotated, float[] point, float[] squaredDistances);
}
