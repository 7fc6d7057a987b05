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

    /** The first axis of the packed stage in a group. */
    int PACKED_AXIS = (CodeSegment.GROUP_STAGE_COUNT - 1) * CodeSegment.STAGE_AXIS_COUNT;

    int PROJECTED_ROW_COUNT = 8;

    /** Applies {@link Normalization#normalizeAxes}. Requires {@link Normalization#isExactInFloat32}. */
    void normalizeAxes(
            Normalization normalization,
            float[] values,
            int offset,
            int firstAxis,
            int axisCount,
            float[] target,
            int targetOffset);

    /** Multiplies the rows of {@code tile} by the group of {@code weights} at {@code firstAxis}, by fused multiply-add in axis order. */
    void multiplyTile(float[] weights, int firstAxis, int axisCount, float[] tile, float[] products);

    /** Stores, from {@code points[offset]} on, the 16 coordinates of stage 0 of each of the {@link #PROJECTED_ROW_COUNT} rows at {@code rowOffsets}. */
    void projectRows(CodeBasis basis, float[] values, int[] rowOffsets, float[] points, int offset);

    /**
     * For each of the 16 coordinates, sums the differences between the first {@code count} points at {@code offsets} and the first of them, and
     * the squares of those differences.
     */
    void sumDifferences(float[] points, int[] offsets, int count, float[] sums, float[] squareSums);

    /** Stores the cells of the group at {@code firstAxis} in {@code cells}, and replaces each value of {@code tile} by the offset of its cell's centre from it. */
    void quantizeTile(CodeGrid grid, int firstAxis, int axisCount, float[] tile, Cells cells);

    /** Adds the squares of each row of {@code tile} to its element of {@code sums}, in any order. */
    void addSquares(float[] tile, float[] sums);

    /** Raises each row's element of {@code magnitudes} to its largest magnitude in the finite {@code tile}. */
    void raiseMagnitudes(float[] tile, float[] magnitudes);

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

        /**
         * Copies the codes of all rows on {@code axis}, which precedes {@link #PACKED_AXIS}, to {@code column[offset]}, with their bits of the
         * packed stage if the group's {@code axisCount} axes reach that far. See {@link CodeSegment}.
         */
        void copyColumn(int axis, int axisCount, byte[] column, int offset) {
            int packedAxis = PACKED_AXIS + axis % CodeSegment.STAGE_AXIS_COUNT;
            int shift = 2 * (packedAxis - axis) / CodeSegment.STAGE_AXIS_COUNT;
            long mask = packedAxis < axisCount ? CodePacking.HIGH_BITS : 0;
            for (int pair = 0; pair < CodeSegment.BLOCK_ROW_COUNT / Long.BYTES; pair++) {
                Buffers.LONGS.set(
                        column,
                        offset + pair * Long.BYTES,
                        joinWords(pair, axis) | (joinWords(pair, packedAxis) << shift & mask));
            }
        }

        private long joinWords(int pair, int axis) {
            int index = 2 * pair * CodeBasis.GROUP_AXIS_COUNT + axis;
            return Integer.toUnsignedLong(codes[index])
                    | ((long) codes[index + CodeBasis.GROUP_AXIS_COUNT] << Integer.SIZE);
        }
    }
}
