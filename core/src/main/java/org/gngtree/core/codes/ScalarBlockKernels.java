package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** The block kernels without the Vector API. */
final class ScalarBlockKernels implements BlockKernels {
    @Override
    public void normalizeRow(
            Normalization normalization, float[] values, int offset, float[] target, int targetOffset) {
        normalization.normalizeRow(values, offset, target, targetOffset);
    }

    @Override
    public void transposeBlock(float[] rows, float[] columns) {
        int dimension = rows.length / BLOCK_ROW_COUNT;
        for (int index = 0; index < columns.length; index++) {
            columns[index] = rows[index % BLOCK_ROW_COUNT * dimension + index / BLOCK_ROW_COUNT];
        }
    }

    @Override
    public void rotateColumns(
            float[] weights, float[] columns, int firstAxis, int endAxis, int firstOutput, float[] rotated) {
        for (int output = firstOutput; output < firstOutput + OUTPUT_COUNT; output++) {
            int offset = output * BLOCK_ROW_COUNT;
            Arrays.fill(rotated, offset, offset + BLOCK_ROW_COUNT, 0);
            for (int axis = firstAxis; axis < endAxis; axis++) {
                addMultiple(columns, axis, weights[axis * GROUP_AXIS_COUNT + output - firstAxis], rotated, offset);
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
    public void quantizeColumn(CodeGrid grid, int axis, float[] rotated, float[] cells, float[] squaredErrors) {
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
            float coordinate = rotated[axis * BLOCK_ROW_COUNT + lane];
            int cell = grid.findCell(axis, coordinate);
            cells[lane] = cell + ROUNDING_BIAS;
            float error = grid.computeCoordinate(axis, cell - CodeGrid.CENTRE_OFFSET) - coordinate;
            rotated[axis * BLOCK_ROW_COUNT + lane] = error;
            squaredErrors[lane] = Math.fma(error, error, squaredErrors[lane]);
        }
    }

    @Override
    public void findMaxMagnitudes(float[] columns, int columnCount, float[] magnitudes) {
        Arrays.fill(magnitudes, 0);
        for (int index = 0; index < columnCount * BLOCK_ROW_COUNT; index++) {
            magnitudes[index % BLOCK_ROW_COUNT] =
                    Math.max(magnitudes[index % BLOCK_ROW_COUNT], Math.abs(columns[index]));
        }
    }

    @Override
    public void encodeColumn(float[] cells, byte[] codes, int offset) {
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            codes[offset + row] =
                    (byte) CodeGrid.encodeCells(Float.floatToRawIntBits(cells[BlockKernels.getLane(row)]));
        }
    }

    @Override
    public void decodeColumn(CodeGrid grid, int axis, MemorySegment codes, int offset, float[] rotated) {
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            rotated[axis * BLOCK_ROW_COUNT + BlockKernels.getLane(row)] = grid.computeCoordinate(
                    axis, CodeGrid.getCentrePosition(codes.get(ValueLayout.JAVA_BYTE, (long) offset + row)));
        }
    }

    @Override
    public long findOutsideLanes(CodeBasis basis, int axis, float[] rotated, float lower, float upper, float[] errors) {
        int firstAxis = axis - axis % GROUP_AXIS_COUNT;
        float[] coordinates = new float[BLOCK_ROW_COUNT];
        for (int output = firstAxis; output < basis.getGroupEnd(firstAxis); output++) {
            addMultiple(rotated, output, basis.weights[axis * GROUP_AXIS_COUNT + output - firstAxis], coordinates, 0);
        }
        long lanes = 0;
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
            float excess = Math.max(lower - coordinates[lane], coordinates[lane] - upper);
            lanes |= (excess > errors[lane] ? 1L : 0L) << lane;
        }
        return lanes;
    }

    @Override
    public void measureLanes(float[] rotated, float[] point, float[] squaredDistances) {
        Arrays.fill(squaredDistances, 0);
        for (int index = 0; index < rotated.length; index++) {
            float difference = rotated[index] - point[index / BLOCK_ROW_COUNT];
            squaredDistances[index % BLOCK_ROW_COUNT] += difference * difference;
        }
    }

    private static void addMultiple(float[] columns, int axis, float weight, float[] sums, int offset) {
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
            sums[offset + lane] = Math.fma(columns[axis * BLOCK_ROW_COUNT + lane], weight, sums[offset + lane]);
        }
    }
}
