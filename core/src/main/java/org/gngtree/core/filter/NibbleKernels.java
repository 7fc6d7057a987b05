package org.gngtree.core.filter;

import org.gngtree.core.kernel.Kernels;

/** Sums table entries over columns of 4-bit values. Every implementation gives the same result. */
public interface NibbleKernels {
    NibbleKernels SELECTED = Kernels.isSimd() ? new SimdNibbleKernels() : new ScalarNibbleKernels();

    int NIBBLE_SIZE = 4;
    int TABLE_SIZE = 1 << NIBBLE_SIZE;

    /** The bytes that vector loads may touch after the last column and the last table. */
    int ARRAY_PADDING = 64;

    /** Returns a row's value in the column that starts at {@code columns[offset]}. Even rows have the low bits of a byte. */
    static int getNibble(byte[] columns, int offset, int row) {
        return (columns[offset + row / 2] >> (row % 2 * NIBBLE_SIZE)) & (TABLE_SIZE - 1);
    }

    /**
     * Returns for each row the sum of the unsigned entries that its values select, which must be below 2^16. The result may
     * be longer than {@code rowCount}.
     *
     * @param columnOffsets where the column of each table starts
     */
    char[] sumEntries(byte[] columns, int[] columnOffsets, int rowCount, byte[] tables);
}
