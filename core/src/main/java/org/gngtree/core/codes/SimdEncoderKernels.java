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
    public void normalizeRow(
            Normalization normalization, float[] values, int offset, float[] target, int targetOffset) {
        float[] centre = normalization.centre();
        if (centre.length < LANE_COUNT) {
            normalization.normalizeRow(values, offset, target, targetOffset);
            return;
        }
        float scale = (float) normalization.scale();
        for (int start = 0; start < centre.length; start += LANE_COUNT) {
            // The last vector may overlap the previous one.
            int axis = Math.min(start, centre.length - LANE_COUNT);
            // The signed minimum clamps positive values and the unsigned one negative values, in one instruction each.
            FloatVector.fromArray(FLOATS, values, offset + axis)
                    .sub(FloatVector.fromArray(FLOATS, centre, axis))
                    .mul(scale)
                    .reinterpretAsInts()
                    .min(Float.floatToRawIntBits(Normalization.MAX_COORDINATE))
                    .lanewise(UMIN, Float.floatToRawIntBits(-Normalization.MAX_COORDINATE))
                    .reinterpretAsFloats()
                    .intoArray(target, targetOffset + axis);
        }
    }

    @Override
    public void multiplyRows(
            Matrix matrix, float[] values, int[] rowOffsets, float[] products, int offset, int stride) {
        int output = 0;
        for (; output + LANE_COUNT < matrix.outputCount(); output += 2 * LANE_COUNT) {
            for (int row = 0; row < MULTIPLIED_ROW_COUNT; row += 4) {
                multiplyTwoVectors(
                        matrix, output, values, rowOffsets, row, products, offset + row * stride + output, stride);
            }
        }
        if (output < matrix.outputCount()) {
            multiplyOneVector(matrix, output, values, rowOffsets, products, offset + output, stride);
        }
    }

    /** Computes two vectors of outputs for four rows. Eight sums hide the latency of the fused multiply-add, and C2 spills more. */
    private static void multiplyTwoVectors(
            Matrix matrix,
            int firstOutput,
            float[] values,
            int[] rowOffsets,
            int firstRow,
            float[] products,
            int offset,
            int stride) {
        float[] weights = matrix.weights();
        int weightOffset = matrix.firstAxis() * GROUP_AXIS_COUNT + firstOutput;
        int row0 = rowOffsets[firstRow];
        int row1 = rowOffsets[firstRow + 1];
        int row2 = rowOffsets[firstRow + 2];
        int row3 = rowOffsets[firstRow + 3];
        FloatVector low0 = FloatVector.zero(FLOATS);
        FloatVector low1 = low0;
        FloatVector low2 = low0;
        FloatVector low3 = low0;
        FloatVector high0 = low0;
        FloatVector high1 = low0;
        FloatVector high2 = low0;
        FloatVector high3 = low0;
        for (int axis = 0; axis < matrix.axisCount(); axis++) {
            FloatVector low = FloatVector.fromArray(FLOATS, weights, axis * GROUP_AXIS_COUNT + weightOffset);
            FloatVector high =
                    FloatVector.fromArray(FLOATS, weights, axis * GROUP_AXIS_COUNT + weightOffset + LANE_COUNT);
            FloatVector value = FloatVector.broadcast(FLOATS, values[row0 + axis]);
            low0 = low.fma(value, low0);
            high0 = high.fma(value, high0);
            value = FloatVector.broadcast(FLOATS, values[row1 + axis]);
            low1 = low.fma(value, low1);
            high1 = high.fma(value, high1);
            value = FloatVector.broadcast(FLOATS, values[row2 + axis]);
            low2 = low.fma(value, low2);
            high2 = high.fma(value, high2);
            value = FloatVector.broadcast(FLOATS, values[row3 + axis]);
            low3 = low.fma(value, low3);
            high3 = high.fma(value, high3);
        }
        low0.intoArray(products, offset);
        high0.intoArray(products, offset + LANE_COUNT);
        low1.intoArray(products, offset + stride);
        high1.intoArray(products, offset + stride + LANE_COUNT);
        low2.intoArray(products, offset + 2 * stride);
        high2.intoArray(products, offset + 2 * stride + LANE_COUNT);
        low3.intoArray(products, offset + 3 * stride);
        high3.intoArray(products, offset + 3 * stride + LANE_COUNT);
    }

    /** Computes one vector of outputs for eight rows. */
    private static void multiplyOneVector(
            Matrix matrix,
            int firstOutput,
            float[] values,
            int[] rowOffsets,
            float[] products,
            int offset,
            int stride) {
        int weightOffset = matrix.firstAxis() * GROUP_AXIS_COUNT + firstOutput;
        FloatVector sum0 = FloatVector.zero(FLOATS);
        FloatVector sum1 = sum0;
        FloatVector sum2 = sum0;
        FloatVector sum3 = sum0;
        FloatVector sum4 = sum0;
        FloatVector sum5 = sum0;
        FloatVector sum6 = sum0;
        FloatVector sum7 = sum0;
        for (int axis = 0; axis < matrix.axisCount(); axis++) {
            FloatVector weights =
                    FloatVector.fromArray(FLOATS, matrix.weights(), axis * GROUP_AXIS_COUNT + weightOffset);
            sum0 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[0] + axis]), sum0);
            sum1 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[1] + axis]), sum1);
            sum2 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[2] + axis]), sum2);
            sum3 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[3] + axis]), sum3);
            sum4 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[4] + axis]), sum4);
            sum5 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[5] + axis]), sum5);
            sum6 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[6] + axis]), sum6);
            sum7 = weights.fma(FloatVector.broadcast(FLOATS, values[rowOffsets[7] + axis]), sum7);
        }
        sum0.intoArray(products, offset);
        sum1.intoArray(products, offset + stride);
        sum2.intoArray(products, offset + 2 * stride);
        sum3.intoArray(products, offset + 3 * stride);
        sum4.intoArray(products, offset + 4 * stride);
        sum5.intoArray(products, offset + 5 * stride);
        sum6.intoArray(products, offset + 6 * stride);
        sum7.intoArray(products, offset + 7 * stride);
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
