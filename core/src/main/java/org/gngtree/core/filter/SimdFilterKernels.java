package org.gngtree.core.filter;

import static org.gngtree.core.kernel.PreferredSpecies.BYTES;
import static org.gngtree.core.kernel.PreferredSpecies.DOUBLES;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.HALF_FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.INTS;
import static org.gngtree.core.kernel.PreferredSpecies.loadDoubles;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;

/** The filter kernels on the Vector API, for vectors of 128 to 512 bits. */
final class SimdFilterKernels implements FilterKernels {
    /** An axis' 16 table entries fill four int lanes, so every table is built without a narrowing conversion. */
    private static final int LANES_PER_AXIS = LeafCodes.CELL_COUNT / Integer.BYTES;

    private static final VectorShuffle<Float> AXIS_OF_LANE =
            VectorShuffle.fromOp(FLOATS, lane -> lane / LANES_PER_AXIS);
    private static final float[] FIRST_CELL_CENTRES = {
        0.5f, 4.5f, 8.5f, 12.5f, 0.5f, 4.5f, 8.5f, 12.5f, 0.5f, 4.5f, 8.5f, 12.5f, 0.5f, 4.5f, 8.5f, 12.5f
    };
    private static final int FLOAT_BIAS_BITS = Float.floatToRawIntBits(FLOAT_ROUNDING_BIAS);

    private static final long LANE_MASK = LeafCodes.getRowMask(BYTES.length());

    @Override
    public void scaleDifferences(float[] minuends, float[] subtrahends, double scale, float[] differences) {
        int axis = 0;
        for (; axis < DOUBLES.loopBound(minuends.length); axis += DOUBLES.length()) {
            DoubleVector scaled = loadDoubles(minuends, axis)
                    .sub(loadDoubles(subtrahends, axis))
                    .mul(scale);
            ((FloatVector) scaled.convertShape(VectorOperators.D2F, HALF_FLOATS, 0)).intoArray(differences, axis);
        }
        ScalarFilterKernels.scaleDifferencesFrom(axis, minuends, subtrahends, scale, differences);
    }

    @Override
    public void fillDistanceTable(float[] positions, float[] cellWidths, int axisCount, byte[] table) {
        FloatVector firstCentres = FloatVector.fromArray(FLOATS, FIRST_CELL_CENTRES, 0);
        for (int axis = 0; axis < axisCount; axis += FLOATS.length() / LANES_PER_AXIS) {
            FloatVector position =
                    FloatVector.fromArray(FLOATS, positions, axis).rearrange(AXIS_OF_LANE);
            FloatVector width = FloatVector.fromArray(FLOATS, cellWidths, axis).rearrange(AXIS_OF_LANE);
            FloatVector halfWidth = width.mul(CELL_HALF_WIDTH);
            IntVector entries = IntVector.zero(INTS);
            for (int cell = Integer.BYTES - 1; cell >= 0; cell--) {
                // Keep this a loop: unrolled into four helper calls, the method ran four times slower.
                // Clamps work on the bit patterns, because integer min and max are cheaper.
                FloatVector gap = position.sub(width.mul(firstCentres.add(cell)))
                        .abs()
                        .sub(halfWidth)
                        .reinterpretAsInts()
                        .max(0)
                        .reinterpretAsFloats();
                IntVector entry = gap.mul(gap)
                        .sub(0.5f)
                        .add(FLOAT_ROUNDING_BIAS)
                        .reinterpretAsInts()
                        .sub(FLOAT_BIAS_BITS)
                        .min(MAX_TABLE_ENTRY);
                entries = entries.lanewise(VectorOperators.LSHL, Byte.SIZE).or(entry);
            }
            entries.reinterpretAsBytes().intoArray(table, axis * LeafCodes.CELL_COUNT);
        }
    }

    @Override
    public void measureCell(float[] positions, float[] cellWidths, int[] rowCodes, int axisCount, float[] distances) {
        FloatVector gapSums = FloatVector.zero(FLOATS);
        FloatVector centreSums = gapSums;
        for (int axis = 0; axis < axisCount; axis += FLOATS.length()) {
            FloatVector codes =
                    (FloatVector) IntVector.fromArray(INTS, rowCodes, axis).convert(VectorOperators.I2F, 0);
            FloatVector widths = FloatVector.fromArray(FLOATS, cellWidths, axis);
            FloatVector differences =
                    FloatVector.fromArray(FLOATS, positions, axis).sub(widths.mul(codes.add(0.5f)));
            FloatVector gaps = differences
                    .abs()
                    .sub(widths.mul(CELL_HALF_WIDTH))
                    .reinterpretAsInts()
                    .max(0)
                    .reinterpretAsFloats();
            gapSums = gapSums.add(gaps.mul(gaps));
            centreSums = centreSums.add(differences.mul(differences));
        }
        distances[0] = gapSums.reduceLanes(VectorOperators.ADD);
        distances[1] = centreSums.reduceLanes(VectorOperators.ADD);
    }

    @Override
    public void scanBlocks(
            byte[] codes, int offset, int rowCount, int pairCount, byte[] table, int threshold, long[] masks) {
        for (int row = 0; row < rowCount; row += BYTES.length()) {
            int block = row / LeafCodes.BLOCK_ROW_COUNT;
            int lane = row % LeafCodes.BLOCK_ROW_COUNT;
            if ((masks[block] >>> lane & LANE_MASK) != 0) {
                long failures = scanLanes(
                        codes,
                        offset + (row - lane) * pairCount + lane,
                        LeafCodes.getStride(row, rowCount),
                        pairCount,
                        table,
                        threshold);
                masks[block] &= ~(failures << lane);
            }
        }
    }

    /** Returns the mask of the lanes whose sum exceeds {@code threshold}. */
    private static long scanLanes(byte[] codes, int offset, int stride, int pairCount, byte[] table, int threshold) {
        ByteVector sums = ByteVector.zero(BYTES);
        for (int pair = 0; pair < pairCount; pair++) {
            ByteVector codePairs = ByteVector.fromArray(BYTES, codes, offset + pair * stride);
            ByteVector lowCodes = codePairs.and((byte) LeafCodes.CODE_MASK);
            // x86 has no byte shift, so the shift works on wider lanes.
            ByteVector highCodes = codePairs
                    .reinterpretAsInts()
                    .lanewise(VectorOperators.LSHR, LeafCodes.CODE_BITS)
                    .reinterpretAsBytes()
                    .and((byte) LeafCodes.CODE_MASK);
            int tableOffset = 2 * pair * LeafCodes.CELL_COUNT;
            ByteVector lowEntries = lowCodes.selectFrom(ByteVector.fromArray(BYTES, table, tableOffset));
            ByteVector highEntries =
                    highCodes.selectFrom(ByteVector.fromArray(BYTES, table, tableOffset + LeafCodes.CELL_COUNT));
            sums = sums.lanewise(VectorOperators.SUADD, lowEntries.lanewise(VectorOperators.SUADD, highEntries));
        }
        return sums.compare(VectorOperators.UGT, (byte) threshold).toLong();
    }

    @Override
    public long matchCodeRanges(byte[] codes, int offset, int stride, int[] ranges, int start, int end) {
        long failures = 0;
        for (int lane = 0; lane < stride; lane += BYTES.length()) {
            failures |= matchLanes(codes, offset + lane, stride, ranges, start, end) << lane;
        }
        return ~failures;
    }

    /** Returns the mask of the lanes that are outside a range. Once the low code is inside, whole bytes decide the high code. */
    private static long matchLanes(byte[] codes, int offset, int stride, int[] ranges, int start, int end) {
        ByteVector excess = ByteVector.zero(BYTES);
        for (int index = start; index < end; index++) {
            int range = ranges[index];
            ByteVector spans = ByteVector.broadcast(BYTES, (byte) (range >>> Byte.SIZE));
            ByteVector steps = ByteVector.fromArray(BYTES, codes, offset + (range >>> Short.SIZE) * stride)
                    .sub((byte) range);
            excess = excess.or(steps.lanewise(VectorOperators.SUSUB, spans))
                    .or(steps.and((byte) LeafCodes.CODE_MASK)
                            .lanewise(VectorOperators.SUSUB, spans.and((byte) LeafCodes.CODE_MASK)));
        }
        return excess.compare(VectorOperators.NE, (byte) 0).toLong();
    }

    @Override
    public void measureProjectedBoxes(float[] point, float[] bounds, float[] boxDistances, float[] centreDistances) {
        int count = Projection.DIRECTION_COUNT;
        for (int direction = 0; direction < count; direction += FLOATS.length()) {
            FloatVector coordinates = FloatVector.fromArray(FLOATS, point, direction);
            for (int box = 0; box < boxDistances.length; box++) {
                int offset = box * ProjectedCodes.BOUNDS_PER_LEAF + direction;
                FloatVector below =
                        FloatVector.fromArray(FLOATS, bounds, offset).sub(coordinates);
                FloatVector above = coordinates.sub(FloatVector.fromArray(FLOATS, bounds, offset + count));
                FloatVector doubledGaps = below.add(below.abs()).add(above.add(above.abs()));
                FloatVector doubledOffsets = below.sub(above);
                boxDistances[box] += doubledGaps.mul(doubledGaps).reduceLanes(VectorOperators.ADD) / 4;
                centreDistances[box] += doubledOffsets.mul(doubledOffsets).reduceLanes(VectorOperators.ADD);
            }
        }
    }
}
