package org.gngtree.core.codes;

import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.UMIN;
import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.kernel.PreferredSpecies.BYTES;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/** The block kernels on the Vector API, for vectors of 128 to 512 bits. */
final class SimdBlockKernels implements BlockKernels {
    private static final int LANE_COUNT = FLOATS.length();

    /** Selects the lanes that interleave two vectors: the first half of this array for their low halves. */
    private static final float[] INTERLEAVED_LANES = new float[2 * LANE_COUNT];

    static {
        for (int index = 0; index < INTERLEAVED_LANES.length; index++) {
            int lane = index / 2 + index % 2 * LANE_COUNT;
            INTERLEAVED_LANES[index] = lane;
        }
    }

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

    /** Interleaving the quarters of an array rotates each index left by two bits, and transposing 64 rows by six. */
    @Override
    public void transposeBlock(float[] rows, float[] columns) {
        interleaveQuarters(rows, columns);
        interleaveQuarters(columns, rows);
        interleaveQuarters(rows, columns);
    }

    private static void interleaveQuarters(float[] source, float[] target) {
        FloatVector lowLanes = FloatVector.fromArray(FLOATS, INTERLEAVED_LANES, 0);
        FloatVector highLanes = FloatVector.fromArray(FLOATS, INTERLEAVED_LANES, LANE_COUNT);
        int quarterLength = source.length / 4;
        for (int index = 0; index < quarterLength; index += LANE_COUNT) {
            FloatVector first = FloatVector.fromArray(FLOATS, source, index);
            FloatVector second = FloatVector.fromArray(FLOATS, source, index + quarterLength);
            FloatVector third = FloatVector.fromArray(FLOATS, source, index + 2 * quarterLength);
            FloatVector fourth = FloatVector.fromArray(FLOATS, source, index + 3 * quarterLength);
            FloatVector evenLow = lowLanes.selectFrom(first, third);
            FloatVector evenHigh = highLanes.selectFrom(first, third);
            FloatVector oddLow = lowLanes.selectFrom(second, fourth);
            FloatVector oddHigh = highLanes.selectFrom(second, fourth);
            lowLanes.selectFrom(evenLow, oddLow).intoArray(target, 4 * index);
            highLanes.selectFrom(evenLow, oddLow).intoArray(target, 4 * index + LANE_COUNT);
            lowLanes.selectFrom(evenHigh, oddHigh).intoArray(target, 4 * index + 2 * LANE_COUNT);
            highLanes.selectFrom(evenHigh, oddHigh).intoArray(target, 4 * index + 3 * LANE_COUNT);
        }
    }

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
    public void quantizeColumn(CodeGrid grid, int axis, float[] rotated, float[] cells, float[] squaredErrors) {
        FloatVector step = FloatVector.broadcast(FLOATS, grid.steps()[axis]);
        FloatVector halfStep = FloatVector.broadcast(FLOATS, grid.steps()[axis] / 2);
        FloatVector curvature = FloatVector.broadcast(FLOATS, grid.curvatures()[axis]);
        FloatVector centreOffset = FloatVector.broadcast(FLOATS, CodeGrid.CENTRE_OFFSET);
        FloatVector bias = FloatVector.broadcast(FLOATS, ROUNDING_BIAS);
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += LANE_COUNT) {
            FloatVector coordinate = FloatVector.fromArray(FLOATS, rotated, axis * BLOCK_ROW_COUNT + lane);
            FloatVector root =
                    coordinate.abs().fma(curvature, halfStep.mul(halfStep)).sqrt();
            // An integer clamp would be faster once compiled, but reinterpreting a vector is very slow until then.
            FloatVector biasedCell = coordinate
                    .div(root.add(halfStep))
                    .add(centreOffset)
                    .max(0)
                    .min(CodeGrid.CODE_MASK)
                    .add(bias);
            biasedCell.intoArray(cells, lane);
            FloatVector position = biasedCell.sub(bias).sub(centreOffset);
            FloatVector error =
                    position.abs().fma(curvature, step).mul(position).sub(coordinate);
            error.intoArray(rotated, axis * BLOCK_ROW_COUNT + lane);
            error.fma(error, FloatVector.fromArray(FLOATS, squaredErrors, lane)).intoArray(squaredErrors, lane);
        }
    }

    @Override
    public void findMaxMagnitudes(float[] columns, int columnCount, float[] magnitudes) {
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += 2 * LANE_COUNT) {
            FloatVector low = FloatVector.zero(FLOATS);
            FloatVector high = low;
            for (int offset = lane; offset < columnCount * BLOCK_ROW_COUNT; offset += BLOCK_ROW_COUNT) {
                low = low.max(FloatVector.fromArray(FLOATS, columns, offset).abs());
                high = high.max(FloatVector.fromArray(FLOATS, columns, offset + LANE_COUNT)
                        .abs());
            }
            low.intoArray(magnitudes, lane);
            high.intoArray(magnitudes, lane + LANE_COUNT);
        }
    }

    @Override
    public void encodeColumn(float[] cells, byte[] codes, int offset) {
        for (int word = 0; word < WORD_COUNT; word += LANE_COUNT) {
            IntVector words = FloatVector.fromArray(FLOATS, cells, word)
                    .reinterpretAsInts()
                    .and(CodeGrid.CODE_MASK)
                    .or(FloatVector.fromArray(FLOATS, cells, word + WORD_COUNT)
                            .reinterpretAsInts()
                            .lanewise(LSHL, 8))
                    .or(FloatVector.fromArray(FLOATS, cells, word + 2 * WORD_COUNT)
                            .reinterpretAsInts()
                            .lanewise(LSHL, 16))
                    .or(FloatVector.fromArray(FLOATS, cells, word + 3 * WORD_COUNT)
                            .reinterpretAsInts()
                            .lanewise(LSHL, 24));
            words.lanewise(LSHR, 2)
                    .and(0x0F0F0F0F)
                    .or(words.and(0x02020202).lanewise(LSHL, 3))
                    .or(words.and(0x01010101).lanewise(LSHL, 5))
                    .reinterpretAsBytes()
                    .intoArray(codes, offset + word * Integer.BYTES);
        }
    }

    @Override
    public void decodeColumn(CodeGrid grid, int axis, MemorySegment codes, int offset, float[] rotated) {
        FloatVector step = FloatVector.broadcast(FLOATS, grid.steps()[axis]);
        FloatVector curvature = FloatVector.broadcast(FLOATS, grid.curvatures()[axis]);
        for (int word = 0; word < WORD_COUNT; word += LANE_COUNT) {
            IntVector words = ByteVector.fromMemorySegment(
                            BYTES, codes, offset + (long) word * Integer.BYTES, ByteOrder.LITTLE_ENDIAN)
                    .reinterpretAsInts();
            IntVector cells = words.and(0x0F0F0F0F)
                    .lanewise(LSHL, 2)
                    .or(words.lanewise(LSHR, 3).and(0x02020202))
                    .or(words.lanewise(LSHR, 5).and(0x01010101));
            for (int part = 0; part < Integer.BYTES; part++) {
                FloatVector position = cells.lanewise(LSHR, part * Byte.SIZE)
                        .and(CodeGrid.CODE_MASK)
                        .convert(I2F, 0)
                        .reinterpretAsFloats()
                        .sub(CodeGrid.CENTRE_OFFSET);
                position.abs()
                        .fma(curvature, step)
                        .mul(position)
                        .intoArray(rotated, axis * BLOCK_ROW_COUNT + word + part * WORD_COUNT);
            }
        }
    }

    @Override
    public long findOutsideLanes(CodeBasis basis, int axis, float[] rotated, float lower, float upper, float[] errors) {
        long lanes = 0;
        int firstAxis = axis - axis % GROUP_AXIS_COUNT;
        int endAxis = basis.getGroupEnd(firstAxis);
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += 4 * LANE_COUNT) {
            FloatVector sum0 = FloatVector.zero(FLOATS);
            FloatVector sum1 = sum0;
            FloatVector sum2 = sum0;
            FloatVector sum3 = sum0;
            for (int output = firstAxis; output < endAxis; output++) {
                FloatVector weight =
                        FloatVector.broadcast(FLOATS, basis.weights[axis * GROUP_AXIS_COUNT + output - firstAxis]);
                int offset = output * BLOCK_ROW_COUNT + lane;
                sum0 = weight.fma(FloatVector.fromArray(FLOATS, rotated, offset), sum0);
                sum1 = weight.fma(FloatVector.fromArray(FLOATS, rotated, offset + LANE_COUNT), sum1);
                sum2 = weight.fma(FloatVector.fromArray(FLOATS, rotated, offset + 2 * LANE_COUNT), sum2);
                sum3 = weight.fma(FloatVector.fromArray(FLOATS, rotated, offset + 3 * LANE_COUNT), sum3);
            }
            lanes |= testInterval(sum0, lower, upper, errors, lane)
                    | testInterval(sum1, lower, upper, errors, lane + LANE_COUNT)
                    | testInterval(sum2, lower, upper, errors, lane + 2 * LANE_COUNT)
                    | testInterval(sum3, lower, upper, errors, lane + 3 * LANE_COUNT);
        }
        return lanes;
    }

    private static long testInterval(FloatVector coordinate, float lower, float upper, float[] errors, int lane) {
        // The integer maximum is right whenever one operand is positive, and negative otherwise.
        IntVector excess = FloatVector.broadcast(FLOATS, lower)
                .sub(coordinate)
                .reinterpretAsInts()
                .max(coordinate.sub(upper).reinterpretAsInts());
        return FloatVector.fromArray(FLOATS, errors, lane)
                        .lt(excess.reinterpretAsFloats())
                        .toLong()
                << lane;
    }

    @Override
    public void measureLanes(float[] rotated, float[] point, float[] squaredDistances) {
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += 2 * LANE_COUNT) {
            FloatVector lowSum = FloatVector.zero(FLOATS);
            FloatVector highSum = lowSum;
            for (int axis = 0; axis < rotated.length / BLOCK_ROW_COUNT; axis++) {
                FloatVector coordinate = FloatVector.broadcast(FLOATS, point[axis]);
                int offset = axis * BLOCK_ROW_COUNT + lane;
                FloatVector low = coordinate.sub(FloatVector.fromArray(FLOATS, rotated, offset));
                FloatVector high = coordinate.sub(FloatVector.fromArray(FLOATS, rotated, offset + LANE_COUNT));
                lowSum = low.fma(low, lowSum);
                highSum = high.fma(high, highSum);
            }
            lowSum.intoArray(squaredDistances, lane);
            highSum.intoArray(squaredDistances, lane + LANE_COUNT);
        }
    }
}
