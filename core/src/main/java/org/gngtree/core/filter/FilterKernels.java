package org.gngtree.core.filter;

import org.gngtree.core.kernel.Kernels;

/**
 * The inner loops that filter rows by their codes. The last bits of the distances to cells and to projected boxes depend on
 * the vector width.
 */
interface FilterKernels {
    FilterKernels SELECTED = Kernels.isSimd() ? new SimdFilterKernels() : new ScalarFilterKernels();

    /** The padding, in elements, that vector loads and stores may touch after the end of the data. */
    int ARRAY_PADDING = 64;

    /** Half a cell, plus a margin for the rounding of a row's code and of the query's position. */
    float CELL_HALF_WIDTH = 0.5f + 0x1p-10f;

    /** Adding this value rounds to an integer, which appears in the low mantissa bits. */
    float FLOAT_ROUNDING_BIAS = 0x1.8p23f;

    int MAX_TABLE_ENTRY = 255;

    /** Sets {@code differences[axis]} to {@code (minuends[axis] - subtrahends[axis]) * scale}, computed in float64. */
    void scaleDifferences(float[] minuends, float[] subtrahends, double scale, float[] differences);

    /**
     * Sets {@code table[16 * axis + code]} to the squared gap between the position and that cell, as an unsigned byte
     * that is rounded down and saturated. The arrays must be padded.
     */
    void fillDistanceTable(float[] positions, float[] cellWidths, int axisCount, byte[] table);

    /**
     * Clears in {@code masks} the rows of a leaf whose table entries sum to more than {@code threshold}, which is below
     * {@link #MAX_TABLE_ENTRY}. The arrays must be padded.
     */
    void scanBlocks(byte[] codes, int offset, int rowCount, int pairCount, byte[] table, int threshold, long[] masks);

    /**
     * Stores the squared distances from the positions to the cell of {@code rowCodes} and to its centre in {@code
     * distances}. The arrays must be padded with zeros.
     */
    void measureCell(float[] positions, float[] cellWidths, int[] rowCodes, int axisCount, float[] distances);

    /**
     * Returns a mask whose first {@code stride} bits are the rows of one code block that are in all {@code ranges} from
     * index {@code start} below {@code end}. From its low byte up, a range holds the first codes of a pair of axes, the
     * last codes minus the first, and the index of the pair. The array must be padded.
     */
    long matchCodeRanges(byte[] codes, int offset, int stride, int[] ranges, int start, int end);

    /**
     * For each box of 16 lower and 16 upper {@code bounds}, stores the squared distance from {@code point} to the box, and
     * four times the squared distance to its centre, in arrays of zeros.
     */
    void measureProjectedBoxes(float[] point, float[] bounds, float[] boxDistances, float[] centreDistances);
}
