package org.gngtree.core.cells;

import org.gngtree.core.kernel.Kernels;

/** The inner loop of a {@link BoxFilter}. Cells are unsigned bytes, and a word of a mask covers 64 rows. */
interface CellKernels {
    CellKernels SELECTED = Kernels.isSimd() ? new SimdCellKernels() : new ScalarCellKernels();

    /**
     * Returns the mask of the 64 rows at {@code offset} whose cell plus their error is at least {@code min}, and minus their error
     * at most {@code max}.
     */
    long findOverlappingRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max);

    /** Returns the mask of the rows whose cell minus their error is at least {@code min}, and plus their error at most {@code max}. Both saturate. */
    long findContainedRows(byte[] cells, int offset, byte[] errors, int errorOffset, byte min, byte max);
}
