package org.gngtree.core.codes;

import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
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
