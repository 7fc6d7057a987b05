package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.Arrays;

/** The encoder kernels without the Vector API. */
final class ScalarEncoderKernels implements EncoderKernels {
    @Override
    public void normalizeAxes(
            Normalization normalization,
            float[] values,
            int offset,
            int firstAxis,
            int axisCount,
            float[] target,
            int targetOffset) {
        normalization.normalizeAxes(values, offset, firstAxis, axisCount, target, targetOffset);
    }

    @Override
    public void multiplyTile(float[] weights, int firstAxis, int axisCount, float[] tile, float[] products) {
        Arrays.fill(products, 0);
        for (int offset = 0; offset < TILE_SIZE; offset += GROUP_AXIS_COUNT) {
            for (int axis = 0; axis < axisCount; axis++) {
                int weightOffset = (firstAxis + axis) * GROUP_AXIS_COUNT;
                float value = tile[offset + axis];
                for (int output = 0; output < axisCount; output++) {
                    products[offset + output] =
                            Math.fma(weights[weightOffset + output], value, products[offset + output]);
                }
            }
        }
    }

    @Override
    public void projectRows(CodeBasis basis, float[] values, int[] rowOffsets, float[] points, int offset) {
        Arrays.fill(points, offset, offset + PROJECTED_ROW_COUNT * CodeSegment.STAGE_AXIS_COUNT, 0);
        for (int row = 0; row < PROJECTED_ROW_COUNT; row++) {
            for (int axis = 0; axis < basis.getGroupEnd(0); axis++) {
                for (int output = 0; output < CodeSegment.STAGE_AXIS_COUNT; output++) {
                    int index = offset + row * CodeSegment.STAGE_AXIS_COUNT + output;
                    points[index] = Math.fma(
                            basis.weights[axis * GROUP_AXIS_COUNT + output],
                            values[rowOffsets[row] + axis],
                            points[index]);
                }
            }
        }
    }

    @Override
    public void sumDifferences(float[] points, int[] offsets, int count, float[] sums, float[] squareSums) {
        Arrays.fill(sums, 0);
        Arrays.fill(squareSums, 0);
        for (int index = 1; index < count; index++) {
            for (int axis = 0; axis < CodeSegment.STAGE_AXIS_COUNT; axis++) {
                float difference = points[offsets[index] + axis] - points[offsets[0] + axis];
                sums[axis] += difference;
                squareSums[axis] += difference * difference;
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
