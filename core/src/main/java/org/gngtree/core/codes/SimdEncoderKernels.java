package org.gngtree.core.codes;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.UMIN;
import static org.gngtree.core.codes.BlockKernels.ROUNDING_BIAS;
import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.INTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** The encoder kernels on the Vector API, for vectors of 128 to 512 bits. */
final class SimdEncoderKernels implements EncoderKernels {
    private static final int LANE_COUNT = FLOATS.length();
    private static final int ROUNDING_BIAS_BITS = Float.floatToRawIntBits(ROUNDING_BIAS);

    @Override
    public void normalizeAxes(
            Normalization normalization,
            float[] values,
            int offset,
            int firstAxis,
            int axisCount,
            float[] target,
            int targetOffset) {
        if (axisCount < LANE_COUNT) {
            normalization.normalizeAxes(values, offset, firstAxis, axisCount, target, targetOffset);
            return;
        }
        float[] centre = normalization.centre();
        float scale = (float) normalization.scale();
        for (int start = 0; start < axisCount; start += LANE_COUNT) {
            // The last vector may overlap the previous one.
            int index = Math.min(start, axisCount - LANE_COUNT);
            // The signed minimum clamps positive values and the unsigned one negative values, in one instruction each.
            FloatVector.fromArray(FLOATS, values, offset + firstAxis + index)
                    .sub(FloatVector.fromArray(FLOATS, centre, firstAxis + index))
                    .mul(scale)
                    .reinterpretAsInts()
                    .min(Float.floatToRawIntBits(Normalization.MAX_COORDINATE))
                    .lanewise(UMIN, Float.floatToRawIntBits(-Normalization.MAX_COORDINATE))
                    .reinterpretAsFloats()
                    .intoArray(target, targetOffset + index);
        }
    }

    /** The weights of two vectors of outputs stay in the L1 cache for all rows. */
    @Override
    public void multiplyTile(float[] weights, int firstAxis, int axisCount, float[] tile, float[] products) {
        for (int output = 0; output < axisCount; output += 2 * LANE_COUNT) {
            for (int offset = 0; offset < TILE_SIZE; offset += 4 * GROUP_AXIS_COUNT) {
                multiplyFourRows(
                        weights,
                        firstAxis * GROUP_AXIS_COUNT + output,
                        axisCount,
                        tile,
                        offset,
                        products,
                        offset + output);
            }
        }
    }

    /** Computes two vectors of outputs. Eight sums hide the latency of the fused multiply-add, and the JIT compiler spills more. */
    private static void multiplyFourRows(
            float[] weights,
            int weightOffset,
            int axisCount,
            float[] tile,
            int offset,
            float[] products,
            int productOffset) {
        FloatVector low0 = FloatVector.zero(FLOATS);
        FloatVector low1 = low0;
        FloatVector low2 = low0;
        FloatVector low3 = low0;
        FloatVector high0 = low0;
        FloatVector high1 = low0;
        FloatVector high2 = low0;
        FloatVector high3 = low0;
        for (int axis = 0; axis < axisCount; axis++) {
            FloatVector low = FloatVector.fromArray(FLOATS, weights, axis * GROUP_AXIS_COUNT + weightOffset);
            FloatVector high =
                    FloatVector.fromArray(FLOATS, weights, axis * GROUP_AXIS_COUNT + weightOffset + LANE_COUNT);
            FloatVector value = FloatVector.broadcast(FLOATS, tile[offset + axis]);
            low0 = low.fma(value, low0);
            high0 = high.fma(value, high0);
            value = FloatVector.broadcast(FLOATS, tile[offset + axis + GROUP_AXIS_COUNT]);
            low1 = low.fma(value, low1);
            high1 = high.fma(value, high1);
            value = FloatVector.broadcast(FLOATS, tile[offset + axis + 2 * GROUP_AXIS_COUNT]);
            low2 = low.fma(value, low2);
            high2 = high.fma(value, high2);
            value = FloatVector.broadcast(FLOATS, tile[offset + axis + 3 * GROUP_AXIS_COUNT]);
            low3 = low.fma(value, low3);
            high3 = high.fma(value, high3);
        }
        low0.intoArray(products, productOffset);
        high0.intoArray(products, productOffset + LANE_COUNT);
        low1.intoArray(products, productOffset + GROUP_AXIS_COUNT);
        high1.intoArray(products, productOffset + GROUP_AXIS_COUNT + LANE_COUNT);
        low2.intoArray(products, productOffset + 2 * GROUP_AXIS_COUNT);
        high2.intoArray(products, productOffset + 2 * GROUP_AXIS_COUNT + LANE_COUNT);
        low3.intoArray(products, productOffset + 3 * GROUP_AXIS_COUNT);
        high3.intoArray(products, productOffset + 3 * GROUP_AXIS_COUNT + LANE_COUNT);
    }

    @Override
    public void projectRows(CodeBasis basis, float[] values, int[] rowOffsets, float[] points, int offset) {
        int axisCount = basis.getGroupEnd(0);
        for (int output = 0; output < CodeSegment.STAGE_AXIS_COUNT; output += LANE_COUNT) {
            FloatVector sum0 = FloatVector.zero(FLOATS);
            FloatVector sum1 = sum0;
            FloatVector sum2 = sum0;
            FloatVector sum3 = sum0;
            FloatVector sum4 = sum0;
            FloatVector sum5 = sum0;
            FloatVector sum6 = sum0;
            FloatVector sum7 = sum0;
            for (int axis = 0; axis < axisCount; axis++) {
                FloatVector weights = FloatVector.fromArray(FLOATS, basis.weights, axis * GROUP_AXIS_COUNT + output);
                sum0 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[0] + axis]), sum0);
                sum1 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[1] + axis]), sum1);
                sum2 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[2] + axis]), sum2);
                sum3 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[3] + axis]), sum3);
                sum4 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[4] + axis]), sum4);
                sum5 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[5] + axis]), sum5);
                sum6 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[6] + axis]), sum6);
                sum7 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[7] + axis]), sum7);
            }
            sum0.intoArray(points, offset + output);
            sum1.intoArray(points, offset + output + CodeSegment.STAGE_AXIS_COUNT);
            sum2.intoArray(points, offset + output + 2 * CodeSegment.STAGE_AXIS_COUNT);
            sum3.intoArray(points, offset + output + 3 * CodeSegment.STAGE_AXIS_COUNT);
            sum4.intoArray(points, offset + output + 4 * CodeSegment.STAGE_AXIS_COUNT);
            sum5.intoArray(points, offset + output + 5 * CodeSegment.STAGE_AXIS_COUNT);
            sum6.intoArray(points, offset + output + 6 * CodeSegment.STAGE_AXIS_COUNT);
            sum7.intoArray(points, offset + output + 7 * CodeSegment.STAGE_AXIS_COUNT);
        }
    }

    @Override
    public void sumDifferences(float[] points, int[] offsets, int count, float[] sums, float[] squareSums) {
        for (int axis = 0; axis < CodeSegment.STAGE_AXIS_COUNT; axis += LANE_COUNT) {
            FloatVector origin = FloatVector.fromArray(FLOATS, points, offsets[0] + axis);
            FloatVector sum = FloatVector.zero(FLOATS);
            FloatVector squareSum = sum;
            for (int index = 1; index < count; index++) {
                FloatVector difference = FloatVector.fromArray(FLOATS, points, offsets[index] + axis)
                        .sub(origin);
                sum = sum.add(difference);
                squareSum = squareSum.add(difference.mul(difference));
            }
            sum.intoArray(sums, axis);
            squareSum.intoArray(squareSums, axis);
        }
    }

    @Override
    public void quantizeTile(CodeGrid grid, int firstAxis, int axisCount, float[] tile, Cells cells) {
        for (int axis = 0; axis < axisCount; axis += LANE_COUNT) {
            quantizeAxes(grid, firstAxis, axis, tile, cells);
            encodeAxes(axis, cells.codes());
        }
    }

    /** An unused axis has a step of zero, so its offsets are zero whichever cell its undefined quotient selects. */
    private static void quantizeAxes(CodeGrid grid, int firstAxis, int axis, float[] tile, Cells cells) {
        int[] words = cells.codes();
        FloatVector step = FloatVector.fromArray(FLOATS, grid.steps(), firstAxis + axis);
        FloatVector curvature = FloatVector.fromArray(FLOATS, grid.curvatures(), firstAxis + axis);
        FloatVector halfStep = step.mul(0.5f);
        IntVector minimum = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        IntVector maximum = IntVector.zero(INTS);
        IntVector word = maximum;
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            FloatVector coordinate = FloatVector.fromArray(FLOATS, tile, row * GROUP_AXIS_COUNT + axis);
            FloatVector root =
                    coordinate.abs().fma(curvature, halfStep.mul(halfStep)).sqrt();
            // Integer comparisons take one instruction, and order negative sums below the bias too.
            IntVector biasedCell = coordinate
                    .div(root.add(halfStep))
                    .add(CodeGrid.CENTRE_OFFSET)
                    .add(ROUNDING_BIAS)
                    .reinterpretAsInts()
                    .max(ROUNDING_BIAS_BITS)
                    .min(ROUNDING_BIAS_BITS + CodeGrid.CODE_MASK);
            minimum = minimum.min(biasedCell);
            maximum = maximum.max(biasedCell);
            // Each row enters at the highest byte, and the fourth completes the word.
            word = word.lanewise(LSHR, Byte.SIZE).or(biasedCell.lanewise(LSHL, Integer.SIZE - Byte.SIZE));
            word.intoArray(words, (row >> 2) * GROUP_AXIS_COUNT + axis);
            FloatVector position =
                    biasedCell.reinterpretAsFloats().sub(ROUNDING_BIAS).sub(CodeGrid.CENTRE_OFFSET);
            position.abs()
                    .fma(curvature, step)
                    .mul(position)
                    .sub(coordinate)
                    .intoArray(tile, row * GROUP_AXIS_COUNT + axis);
        }
        minimum.and(CodeGrid.CODE_MASK).intoArray(cells.minCells(), axis);
        maximum.and(CodeGrid.CODE_MASK).intoArray(cells.maxCells(), axis);
    }

    /** Applies {@link CodeGrid#encodeCells} to one vector of axes. */
    private static void encodeAxes(int axis, int[] words) {
        for (int offset = axis; offset < words.length; offset += GROUP_AXIS_COUNT) {
            IntVector word = IntVector.fromArray(INTS, words, offset);
            word.lanewise(LSHR, 2)
                    .and(0x0F0F0F0F)
                    .or(word.and(0x02020202).lanewise(LSHL, 3))
                    .or(word.and(0x01010101).lanewise(LSHL, 5))
                    .intoArray(words, offset);
        }
    }

    @Override
    public void addSquares(float[] tile, float[] sums) {
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            FloatVector sum = FloatVector.zero(FLOATS);
            for (int axis = 0; axis < GROUP_AXIS_COUNT; axis += LANE_COUNT) {
                FloatVector value = FloatVector.fromArray(FLOATS, tile, row * GROUP_AXIS_COUNT + axis);
                sum = value.fma(value, sum);
            }
            sums[row] += sum.reduceLanes(VectorOperators.ADD);
        }
    }

    @Override
    public void raiseMagnitudes(float[] tile, float[] magnitudes) {
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            // The bits of magnitudes have the order of their values.
            IntVector maximum = IntVector.broadcast(INTS, Float.floatToRawIntBits(magnitudes[row]));
            for (int axis = 0; axis < GROUP_AXIS_COUNT; axis += LANE_COUNT) {
                maximum = maximum.max(FloatVector.fromArray(FLOATS, tile, row * GROUP_AXIS_COUNT + axis)
                        .abs()
                        .reinterpretAsInts());
            }
            magnitudes[row] = Float.intBitsToFloat(maximum.reduceLanes(VectorOperators.MAX));
        }
    }
}
