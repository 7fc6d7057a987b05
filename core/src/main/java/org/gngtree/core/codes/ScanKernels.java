package org.gngtree.core.codes;

import java.lang.foreign.MemorySegment;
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

    /** Of one vector of blocks from {@code firstBlock}, returns those whose box has a point with a sum of entries of at most the threshold. */
    long selectBoxes(CodeSegment segment, int firstBlock, TableFilter filter);

    /** Like {@link #selectBoxes}, for the centre of each box. */
    long selectCentres(CodeSegment segment, int firstBlock, TableFilter filter);

    /** Stores for each of 16 tables one that depends only on the low nibble of its index: the smallest entry with that nibble. */
    void coarsenTables(byte[] tables, byte[] nibbleTables);

    /**
     * Returns those of the mask {@code blocks}, counted from {@code firstBlock}, that have a row whose sum of entries is at most
     * {@code threshold}. See {@link NibblePlanes}.
     */
    long scanNibbles(byte[] nibbles, int firstBlock, long blocks, byte[] tables, int threshold);

    /**
     * For each row in {@code slices} of the {@code buffer} of a {@link TileReader}, sums {@code bias} and its entries in 16 tables, shifts that right by
     * {@code shift}, and adds it to the row's sum, which starts at 0 in stage 0, where {@code shift} is 0. Returns the slices that still have a sum below {@link #MAX_SUM}.
     */
    long scanStage(MemorySegment buffer, int stage, byte[] tables, int bias, int shift, long slices);

    /**
     * Like {@link #scanStage} for a stage after the first, but reads the codes from {@code columns}, where the tile begins at {@code
     * firstOffset} and each block has {@code blockSize} bytes.
     */
    long scanColumns(
            byte[] columns,
            int firstOffset,
            int blockSize,
            MemorySegment buffer,
            byte[] tables,
            int shift,
            long slices);

    /** Returns the mask of the sums that are at most {@code threshold}, in one vector from {@code offset}. */
    long selectSums(MemorySegment buffer, int offset, int threshold);

    /** See {@link NibblePlanes#joinBlock}. */
    void joinBlock(NibblePlanes planes, int block, MemorySegment buffer, int offset);

    /** See {@link CodePacking#unpackBlock}. */
    void unpackBlock(MemorySegment buffer, int offset);

    /** Returns the squared distance from {@code point} to the point with the given grid positions. */
    float measurePositions(CodeGrid grid, float[] positions, float[] point);
}
