package org.gngtree.core.codes;

import org.gngtree.core.kernel.Kernels;

/**
 * The inner loops of the scan. Their results depend on the vector width, and the bounds hold for each.
 *
 * <p>A slice is as many consecutive rows as a vector has bytes, so a tile has at most 64 slices. The table of an axis has that
 * many entries too, and is indexed by the code modulo its size: 64 entries resolve single cells, 16 entries runs of four.
 */
interface ScanKernels {
    ScanKernels SELECTED = Kernels.isSimd() ? new SimdScanKernels() : new ScalarScanKernels();

    /** Entries and their sums are unsigned bytes that saturate at this value. */
    int MAX_SUM = 255;

    int getSliceRowCount();

    /** Rotates one group of axes by fused multiply-add in axis order. */
    void rotateVector(float[] weights, float[] vector, int firstAxis, int endAxis, float[] rotated);

    /** Fills the table at {@code offset} with the squares of {@code scale} times the gap between an interval and each entry's cells, rounded down. */
    void fillTable(CodeGrid grid, int axis, float start, float end, float scale, byte[] tables, int offset);

    /** Stores in {@code sums} the smallest sum of table entries within each box, for one vector of blocks from {@code firstBlock}. */
    void measureBoxes(CodeSegment segment, int firstBlock, byte[] probeCells, byte[] tables, byte[] sums);

    /**
     * For each row in {@code slices}, sums its entries in 16 tables, shifts that sum right by {@code shift}, and adds it to
     * {@code sums}. Returns the slices that still have a sum below {@link #MAX_SUM}.
     */
    long scanStage(byte[] codes, int blockSize, byte[] tables, int shift, long slices, byte[] sums);

    /** Returns the mask of the sums that are at most {@code threshold}, in one vector from {@code offset}. */
    long selectSums(byte[] sums, int offset, int threshold);

    /** See {@link CodePacking#unpackBlock}. */
    void unpackBlock(byte[][] stages, int stage, int offset, byte[] codes);

    /** Returns the squared distance from {@code point} to the point with the given grid positions. */
    float measurePositions(CodeGrid grid, float[] positions, float[] point);
}
