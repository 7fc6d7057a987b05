package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.Arrays;

/** The block kernels without the Vector API. */
final class ScalarBlockKernels implements BlockKernels {
    @Override
    public void rotateColumns(
            float[] weights, float[] columns, int firstAxis, int endAxis, int firstOutput, float[] rotated) {
        for (int output = firstOutput; output < firstOutput + OUTPUT_COUNT; output++) {
            int offset = output * BLOCK_ROW_COUNT;
            Arrays.fill(rotated, offset, offset + BLOCK_ROW_COUNT, 0);
            for (int axis = firstAxis; axis < endAxis; axis++) {
                float weight = weights[axis * GROUP_AXIS_COUNT + output - firstAxis];
                for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
                    rotated[offset + lane] =
                            Math.fma(columns[axis * BLOCK_ROW_COUNT + lane], weight, rotated[offset + lane]);
                }
            }
        }
    }

    @Override
    public void quantizeColumn(CodeGrid grid, int axis, float[] rotated, int[] cells, float[] squaredErrors) {
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
            float coordinate = rotated[axis * BLOCK_ROW_COUNT + lane];
            cells[lane] = grid.findCell(axis, coordinate);
            float error = grid.computeCoordinate(axis, cells[lane] - CodeGrid.CENTRE_OFFSET) - coordinate;
            squaredErrors[lane] = Math.fma(error, error, squaredErrors[lane]);
        }
    }

    @Override
    public void encodeCells(int[] cells, byte[] codes, int offset) {
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            codes[offset + row] = (byte) CodeGrid.encodeCell(cells[BlockKernels.getLane(row)]);
        }
    }
}
