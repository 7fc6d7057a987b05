package org.gngtree.core.filter;

import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.tree.Hyperbox;

/**
 * The inner loops of code construction and filtering. The estimates and the distances to cells and to projected boxes depend on the vector width in their last bits.
 * All other results are the same in every implementation.
 */
interface FilterKernels {
    /** Follows the choice of {@link Kernels}. */
    FilterKernels SELECTED = Kernels.getName().startsWith("simd") ? new SimdFilterKernels() : new ScalarFilterKernels();

    /** A bound on the relative error of an estimate, and of the reference distance: 2,048 terms err by less than 2^-41. */
    double RELATIVE_ERROR = 0x1p-36;

    /** The padding, in elements, that vector loads and stores may touch after the end of the data. */
    int ARRAY_PADDING = 64;

    /** Half a cell, plus a margin for the rounding of a row's code and of the query's position. */
    float CELL_HALF_WIDTH = 0.5f + 0x1p-10f;

    /** Adding these values rounds to an integer, which appears in the low mantissa bits. */
    float FLOAT_ROUNDING_BIAS = 0x1.8p23f;

    double DOUBLE_ROUNDING_BIAS = 0x1.8p52;

    int MAX_TABLE_ENTRY = 255;

    /** A projected coordinate is the sum of this many partial sums, which take the axes in turn. */
    int PARTIAL_SUM_COUNT = 4;

    /** Estimates the squared distance from {@code vector} to the row at {@code values[offset]}. */
    double estimateSquaredDistance(float[] vector, float[] values, int offset);

    /** Estimates the squared distance from {@code vector} to the nearest point of a box. */
    double estimateSquaredBoxDistance(float[] vector, float[] lower, float[] upper);

    /** Adds the first {@code rowCount} rows of {@code values} to {@code sums}, in row order. */
    void addRows(float[] values, int rowCount, double[] sums);

    /** Stores the squared distances from {@code vector} to the first rows of {@code values}, summed in float32 in any order. */
    void estimateRowDistances(float[] vector, float[] values, float[] distances);

    /**
     * Sets byte r of {@code packedCodes[axis]} to the code of row r, for at most eight consecutive rows at {@code
     * values[offset]}. See {@link LeafCodes#computeCode}.
     */
    void packCodes(float[] values, int offset, int rowCount, double[] origins, double[] scales, long[] packedCodes);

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
     * Sets {@code codes[axis]} to {@link LeafCodes#computeCode} of {@code point[axis]} on the grid of {@code box}, where
     * the point is first moved into the box.
     */
    void computePointCodes(float[] point, Hyperbox box, long[] codes);

    /** Sets {@code differences[axis]} to {@code values[offset + axis] - origin[axis]}. */
    void subtractOrigin(float[] values, int offset, float[] origin, float[] differences);

    /** Stores the 16 dot products of {@code vector} with the directions of {@code basis} at {@code projected[offset]}. */
    void projectVector(float[] vector, float[] basis, float[] projected, int offset);

    /**
     * For each box of 16 lower and 16 upper {@code bounds}, stores the squared distance from {@code point} to the box, and
     * four times the squared distance to its centre, in arrays of zeros.
     */
    void measureProjectedBoxes(float[] point, float[] bounds, float[] boxDistances, float[] centreDistances);
}
