package org.gngtree.core.codes;

import org.gngtree.core.kernel.Kernels;

/**
 * The inner loops on a block of 64 rows, held as one column of 64 lanes per axis. Each row has its own lane and no operation
 * combines lanes, so the results have the same bits at every vector width.
 */
interface BlockKernels {
    BlockKernels SELECTED = Kernels.isSimd() ? new SimdBlockKernels() : new ScalarBlockKernels();

    int OUTPUT_COUNT = 4;
    /** The number of int32 words in a column of codes. */
    int WORD_COUNT = CodeSegment.BLOCK_ROW_COUNT / Integer.BYTES;

    /** Returns the lane of a row. Four consecutive rows are 16 lanes apart, so that shifts combine their codes into a word. */
    static int getLane(int rowInBlock) {
        return rowInBlock % Integer.BYTES * WORD_COUNT + rowInBlock / Integer.BYTES;
    }

    /** Computes {@link #OUTPUT_COUNT} rotated columns from {@code firstOutput}, by fused multiply-add in axis order. */
    void rotateColumns(float[] weights, float[] columns, int firstAxis, int endAxis, int firstOutput, float[] rotated);

    /** Finds the cells of one column, and adds the squared distances from their centres to {@code squaredErrors}. */
    void quantizeColumn(CodeGrid grid, int axis, float[] rotated, int[] cells, float[] squaredErrors);

    /** Stores the codes of {@code cells} in row order. */
    void encodeCells(int[] cells, byte[] codes, int offset);
}
