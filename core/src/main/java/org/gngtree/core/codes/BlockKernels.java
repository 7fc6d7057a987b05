package org.gngtree.core.codes;

import java.lang.foreign.MemorySegment;
import org.gngtree.core.kernel.Kernels;

/**
 * The inner loops on a decoded block of 64 rows, held as one column of 64 lanes per axis. Each row has its own lane and no arithmetic
 * combines lanes, so the results have the same bits at every vector width.
 */
interface BlockKernels {
    BlockKernels SELECTED = Kernels.isSimd() ? new SimdBlockKernels() : new ScalarBlockKernels();

    /** Adding this value rounds to an integer, which appears in the low mantissa bits. */
    float ROUNDING_BIAS = 0x1.8p23f;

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

    /** Stores the centres of the cells of one column of {@code codes}, whose high 2 bits are ignored, in {@code rotated}. */
    void decodeColumn(CodeGrid grid, int axis, MemorySegment codes, int offset, float[] rotated);

    /** Returns the mask of the lanes whose coordinate on an input axis is outside the interval by more than their error. */
    long findOutsideLanes(CodeBasis basis, int axis, float[] rotated, float lower, float upper, float[] errors);

    /** Stores each lane's squared distance from {@code point}. */
    void measureLanes(float[] rotated, float[] point, float[] squaredDistances);
}
