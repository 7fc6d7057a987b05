package org.gngtree.core.filter;

import org.gngtree.core.kernel.Kernels;

/**
 * The inner loops of {@link Region}, {@link BoxColumns} and {@link SplitPlanes}. The last bits of an estimate depend on the vector width.
 */
interface RegionKernels {
    RegionKernels SELECTED = Kernels.isSimd() ? new SimdRegionKernels() : new ScalarRegionKernels();

    /** A bound on the relative error of an estimate, and of the reference distance: 2,048 terms err by less than 2^-41. */
    double RELATIVE_ERROR = 0x1p-36;

    /** Estimates the squared distance from {@code vector} to the row at {@code values[offset]}. */
    double estimateSquaredDistance(float[] vector, float[] values, int offset);

    /**
     * For the difference of each of the row-major {@code centres} from {@code origin}, estimates its squared length and its dot product
     * with {@code normal}. The error of a product is relative to the product of the two lengths.
     */
    void estimateDifferences(
            double[] origin, double[] normal, float[] centres, double[] squaredLengths, double[] products);

    /** Estimates the squared distance from {@code vector} to the nearest point of a box. */
    double estimateSquaredBoxDistance(float[] vector, float[] lower, float[] upper);

    /**
     * Returns those of the mask {@code boxes} that have, on each axis of {@code query}, at least its lower cell in the columns from
     * {@code highOffset}, and at most its upper cell in those from {@code lowOffset}.
     */
    long selectBoxes(byte[] cells, int highOffset, int lowOffset, int axisStride, QueryCells query, long boxes);

    /** Adds the first {@code rowCount} rows of {@code values} to {@code sums}, in row order. */
    void addRows(float[] values, int rowCount, double[] sums);

    /** Stores the squared distances from {@code vector} to the first rows of {@code values}, summed in float32 in any order. */
    void estimateRowDistances(float[] vector, float[] values, float[] distances);
}
