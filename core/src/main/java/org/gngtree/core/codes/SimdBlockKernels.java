package org.gngtree.core.codes;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.INTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/** The block kernels on the Vector API, for vectors of 128 to 512 bits. */
final class SimdBlockKernels implements BlockKernels {
    /** Adding this value rounds to an integer, which appears in the low mantissa bits. */
    static final float ROUNDING_BIAS = 0x1.8p23f;

    private static final int LANE_COUNT = FLOATS.length();
    private static final int LAST_CELL_BITS = Float.floatToRawIntBits(CodeGrid.CODE_MASK);

    @Override
    public void rotateColumns(
            float[] weights, float[] columns, int firstAxis, int endAxis, int firstOutput, float[] rotated) {
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += 2 * LANE_COUNT) {
            rotateLanes(weights, columns, firstAxis, endAxis, firstOutput, rotated, lane);
        }
    }

    /** Keeps eight sums in registers, which hides the latency of the fused multiply-add. */
    private static void rotateLanes(
            float[] weights, float[] columns, int firstAxis, int endAxis, int firstOutput, float[] rotated, int lane) {
        FloatVector low0 = FloatVector.zero(FLOATS);
        FloatVector low1 = low0;
        FloatVector low2 = low0;
        FloatVector low3 = low0;
        FloatVector high0 = low0;
        FloatVector high1 = low0;
        FloatVector high2 = low0;
        FloatVector high3 = low0;
        for (int axis = firstAxis; axis < endAxis; axis++) {
            FloatVector low = FloatVector.fromArray(FLOATS, columns, axis * BLOCK_ROW_COUNT + lane);
            FloatVector high = FloatVector.fromArray(FLOATS, columns, axis * BLOCK_ROW_COUNT + lane + LANE_COUNT);
            int weightOffset = axis * GROUP_AXIS_COUNT + firstOutput - firstAxis;
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[weightOffset]);
            low0 = low.fma(weight, low0);
            high0 = high.fma(weight, high0);
            weight = FloatVector.broadcast(FLOATS, weights[weightOffset + 1]);
            low1 = low.fma(weight, low1);
            high1 = high.fma(weight, high1);
            weight = FloatVector.broadcast(FLOATS, weights[weightOffset + 2]);
            low2 = low.fma(weight, low2);
            high2 = high.fma(weight, high2);
            weight = FloatVector.broadcast(FLOATS, weights[weightOffset + 3]);
            low3 = low.fma(weight, low3);
            high3 = high.fma(weight, high3);
        }
        int offset = firstOutput * BLOCK_ROW_COUNT + lane;
        low0.intoArray(rotated, offset);
        low1.intoArray(rotated, offset + BLOCK_ROW_COUNT);
        low2.intoArray(rotated, offset + 2 * BLOCK_ROW_COUNT);
        low3.intoArray(rotated, offset + 3 * BLOCK_ROW_COUNT);
        high0.intoArray(rotated, offset + LANE_COUNT);
        high1.intoArray(rotated, offset + LANE_COUNT + BLOCK_ROW_COUNT);
        high2.intoArray(rotated, offset + LANE_COUNT + 2 * BLOCK_ROW_COUNT);
        high3.intoArray(rotated, offset + LANE_COUNT + 3 * BLOCK_ROW_COUNT);
    }

    @Override
    public void quantizeColumn(CodeGrid grid, int axis, float[] rotated, int[] cells, float[] squaredErrors) {
        FloatVector step = FloatVector.broadcast(FLOATS, grid.steps()[axis]);
        FloatVector halfStep = FloatVector.broadcast(FLOATS, grid.steps()[axis] / 2);
        FloatVector curvature = FloatVector.broadcast(FLOATS, grid.curvatures()[axis]);
        FloatVector centreOffset = FloatVector.broadcast(FLOATS, CodeGrid.CENTRE_OFFSET);
        FloatVector bias = FloatVector.broadcast(FLOATS, ROUNDING_BIAS);
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += LANE_COUNT) {
            FloatVector coordinate = FloatVector.fromArray(FLOATS, rotated, axis * BLOCK_ROW_COUNT + lane);
            FloatVector root =
                    coordinate.abs().fma(curvature, halfStep.mul(halfStep)).sqrt();
            // The clamp works on the bit patterns, because integer min and max are cheaper.
            FloatVector biasedCell = coordinate
                    .div(root.add(halfStep))
                    .add(centreOffset)
                    .reinterpretAsInts()
                    .max(0)
                    .min(LAST_CELL_BITS)
                    .reinterpretAsFloats()
                    .add(bias);
            biasedCell.reinterpretAsInts().and(CodeGrid.CODE_MASK).intoArray(cells, lane);
            FloatVector position = biasedCell.sub(bias).sub(centreOffset);
            FloatVector error =
                    position.abs().fma(curvature, step).mul(position).sub(coordinate);
            error.fma(error, FloatVector.fromArray(FLOATS, squaredErrors, lane)).intoArray(squaredErrors, lane);
        }
    }

    @Override
    public void encodeCells(int[] cells, byte[] codes, int offset) {
        for (int word = 0; word < WORD_COUNT; word += LANE_COUNT) {
            IntVector words = IntVector.fromArray(INTS, cells, word)
                    .or(IntVector.fromArray(INTS, cells, word + WORD_COUNT).lanewise(LSHL, 8))
                    .or(IntVector.fromArray(INTS, cells, word + 2 * WORD_COUNT).lanewise(LSHL, 16))
                    .or(IntVector.fromArray(INTS, cells, word + 3 * WORD_COUNT).lanewise(LSHL, 24));
            words.lanewise(LSHR, 2)
                    .and(0x0F0F0F0F)
                    .or(words.and(0x02020202).lanewise(LSHL, 3))
                    .or(words.and(0x01010101).lanewise(LSHL, 5))
                    .reinterpretAsBytes()
                    .intoArray(codes, offset + word * Integer.BYTES);
        }
    }
}
