package org.gngtree.core.codes;

import org.gngtree.core.data.Buffers;
import org.gngtree.core.kernel.Kernels;

/**
 * The inner loops of {@link SegmentEncoder}. A lane holds one axis of a row, so no floats are transposed. A tile is the 64 rows of a block
 * on the 64 axes of a group, row-major, with zeros on unused axes. All results except those of {@link #addSquares} have the same bits at
 * every vector width.
 */
interface EncoderKernels {
    EncoderKernels SELECTED = Kernels.isSimd() ? new SimdEncoderKernels() : new ScalarEncoderKernels();

    int TILE_SIZE = CodeSegment.BLOCK_ROW_COUNT * CodeBasis.GROUP_AXIS_COUNT;

    /** The rows per call of {@link #multiplyRows}. */
    int MULTIPLIED_ROW_COUNT = 8;

    /** Applies {@link Normalization#normalizeRow}. Requires {@link Normalization#isExactInFloat32}. */
    void normalizeRow(Normalization normalization, float[] values, int offset, float[] target, int targetOffset);

    /**
     * Multiplies the rows at {@code values[rowOffsets[i]]} by {@code matrix}, by fused multiply-add in axis order, and stores the product of
     * row i from {@code products[offset + i * stride]} on.
     */
    void multiplyRows(Matrix matrix, float[] values, int[] rowOffsets, float[] products, int offset, int stride);

    /** Stores the cells of the group at {@code firstAxis} in {@code cells}, and replaces each value of {@code tile} by the offset of its cell's centre from it. */
    void quantizeTile(CodeGrid grid, int firstAxis, int axisCount, float[] tile, Cells cells);

    /** Adds the squares of each row of {@code tile} to its element of {@code sums}, in any order. */
    void addSquares(float[] tile, float[] sums);

    /** Raises each row's element of {@code magnitudes} to its largest magnitude in the finite {@code tile}. */
    void raiseMagnitudes(float[] tile, float[] magnitudes);

    /**
     * One group of {@link CodeBasis#weights} or of its inverse.
     *
     * @param outputCount the number of outputs to compute, in whole stages
     */
    record Matrix(float[] weights, int firstAxis, int axisCount, int outputCount) {}

    /**
     * The quantized form of a tile.
     *
     * @param codes element {@code 64 * i + axis} has the codes of rows {@code 4 * i} to {@code 4 * i + 3}, the first in the lowest byte
     * @param minCells the lowest cell of each axis
     */
    record Cells(int[] codes, int[] minCells, int[] maxCells) {
        Cells() {
            this(
                    new int[TILE_SIZE / Integer.BYTES],
                    new int[CodeBasis.GROUP_AXIS_COUNT],
                    new int[CodeBasis.GROUP_AXIS_COUNT]);
        }

        /** Copies the codes of all rows on {@code axis} to {@code column[offset]}. */
        void copyColumn(int axis, byte[] column, int offset) {
            for (int pair = 0; pair < CodeSegment.BLOCK_ROW_COUNT / Long.BYTES; pair++) {
                int index = 2 * pair * CodeBasis.GROUP_AXIS_COUNT + axis;
                Buffers.LONGS.set(
                        column,
                        offset + pair * Long.BYTES,
                        Integer.toUnsignedLong(codes[index])
                                | ((long) codes[index + CodeBasis.GROUP_AXIS_COUNT] << Integer.SIZE));
            }
        }
    }
}
