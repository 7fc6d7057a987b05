package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** The block kernels without the Vector API. */
final class ScalarBlockKernels implements BlockKernels {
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
