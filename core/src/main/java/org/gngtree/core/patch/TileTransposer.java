package org.gngtree.core.patch;

import org.gngtree.core.kernel.Kernels;

/**
 * Transposes the tiles of 8 by 8 bytes that eight lines of 64 bytes consist of. It exchanges the off-diagonal quarters of squares of 8, 4 and 2
 * bytes, within 64-bit words.
 */
interface TileTransposer {
    TileTransposer SELECTED = Kernels.isSimd() ? new SimdTileTransposer() : new ScalarTileTransposer();

    int TILE_SIZE = Long.BYTES;
    int LINE_BYTES = 64;

    long LOW_HALVES = 0x00000000FFFFFFFFL;
    long LOW_PAIRS = 0x0000FFFF0000FFFFL;
    long LOW_BYTES = 0x00FF00FF00FF00FFL;

    /** Copies byte {@code 8 * k + j} of the line at {@code sourceOffsets[first + i]} to byte {@code 8 * k + i} of that at {@code targetOffsets[first + j]}. */
    void transposeLines(byte[] source, int[] sourceOffsets, byte[] target, int[] targetOffsets, int first);
}
