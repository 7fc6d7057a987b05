package org.gngtree.core.cells;

import org.gngtree.core.kernel.Kernels;

/** The inner loops of cell files. Cells are unsigned bytes, and a word of a mask covers 64 rows. */
interface CellKernels {
    CellKernels SELECTED = Kernels.isSimd() ? new SimdCellKernels() : new ScalarCellKernels();

    /**
     * Clears, in a range of words, the rows whose cell is not from {@code min} to {@code max}, and returns the number of the others.
     *
     * @param offset where the cells of word 0 would be
     * @param max at least {@code min}
     */
    int retainRows(byte[] cells, int offset, int min, int max, long[] mask, int firstWord, int endWord);

    /** Returns the mask of the 64 rows at {@code offset} whose cell plus their error is at least {@code min}, and minus their error at most {@code max}. */
    long findOverlappingRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max);

    /** Returns the mask of the rows whose cell minus their error is at least {@code min}, and plus their error at most {@code max}. Both saturate. */
    long findContainedRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max);

    /** Stores the cells of the four rows at {@code offset} as one int per axis, with the first row in the lowest byte. */
    void encodeFourRows(CellGrid grid, float[] values, int offset, int[] packedCells, int packedOffset);
}
