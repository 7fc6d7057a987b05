package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.Arrays;

/** The encoder kernels without the Vector API. */
final class ScalarEncoderKernels implements EncoderKernels {
    @Override
    public void normalizeRow(
            Normalization normalization, float[] values, int offset, float[] target, int targetOffset) {
        normalization.normalizeRow(values, offset, target, targetOffset);
    }

    @Override
    public void multiplyRows(
            Matrix matrix, float[] values, int[] rowOffsets, float[] products, int offset, int stride) {
        for (int row = 0; row < MULTIPLIED_ROW_COUNT; row++) {
            int start = offset + row * stride;
            Arrays.fill(products, start, start + matrix.outputCount(), 0);
            for (int axis = 0; axis < matrix.axisCount(); axis++) {
                int weightOffset = (matrix.firstAxis() + axis) * GROUP_AXIS_COUNT;
                float value = values[rowOffsets[row] + axis];
                for (int output = 0; output < matrix.outputCount(); output++) {
                    products[start + output] =
                            Math.fma(matrix.weights()[weightOffset + output], value, products[start + output]);
                }
            }
        }
    }

    @Override
    public void quantizeTile(CodeGrid grid, int firstAxis, int axisCount, float[] tile, Cells cells) {
        for (int axis = 0; axis < axisCount; axis++) {
            int minCell = CodeGrid.CODE_MASK;
            int maxCell = 0;
            int word = 0;
            for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
                int index = row * GROUP_AXIS_COUNT + axis;
                int cell = grid.findCell(firstAxis + axis, tile[index]);
                tile[index] = grid.computeCoordinate(firstAxis + axis, cell - CodeGrid.CENTRE_OFFSET) - tile[index];
                minCell = Math.min(minCell, cell);
                maxCell = Math.max(maxCell, cell);
                word = word >>> Byte.SIZE | (int) CodeGrid.encodeCells(cell) << (Integer.SIZE - Byte.SIZE);
                cells.codes()[row / Integer.BYTES * GROUP_AXIS_COUNT + axis] = word;
            }
            cells.minCells()[axis] = minCell;
            cells.maxCells()[axis] = maxCell;
        }
    }

    @Override
    public void addSquares(float[] tile, float[] sums) {
        for (int index = 0; index < TILE_SIZE; index++) {
            sums[index / GROUP_AXIS_COUNT] += tile[index] * tile[index];
        }
    }

    @Override
    public void raiseMagnitudes(float[] tile, float[] magnitudes) {
        for (int index = 0; index < TILE_SIZE; index++) {
            int row = index / GROUP_AXIS_COUNT;
            magnitudes[row] = Math.max(magnitudes[row], Math.abs(tile[index]));
        }
    }
}
