package org.gngtree.core.codes;

import static jdk.incubator.vector.ByteVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.SUADD;
import static jdk.incubator.vector.VectorOperators.ULE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.kernel.PreferredSpecies.BYTES;
import static org.gngtree.core.kernel.PreferredSpecies.FLOATS;
import static org.gngtree.core.kernel.PreferredSpecies.INTS;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The scan kernels on the Vector API, for vectors of 128 to 512 bits. {@code selectFrom} takes its indexes modulo the lane count.
 * x86 has no byte shift, so shifts work on int lanes.
 */
final class SimdScanKernels implements ScanKernels {
    private static final int BYTE_COUNT = BYTES.length();
    private static final int FLOAT_COUNT = FLOATS.length();
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
    /** The distance between two columns of a block. */
    private static final long STRIDE = BLOCK_ROW_COUNT;

    private static final TableEdges EDGES = TableEdges.computeEdges(BYTE_COUNT);
    /** The bits of a gap whose square rounds down to {@link #MAX_SUM}. */
    private static final int MAX_GAP_BITS = Float.floatToRawIntBits(15.98f);
    /** The number of low bits of a cell index that a table does not resolve. */
    private static final int CELL_SHIFT = Integer.numberOfTrailingZeros(CodeGrid.CELL_COUNT / BYTE_COUNT);

    private static final byte[] ENTRY_OF_SHIFTED_CELL = new byte[BYTE_COUNT];
    private static final byte[] LANE_INDEXES = new byte[BYTE_COUNT];

    static {
        for (int index = 0; index < BYTE_COUNT; index++) {
            LANE_INDEXES[index] = (byte) index;
            ENTRY_OF_SHIFTED_CELL[index] = (byte) CodeGrid.encodeCells(index << CELL_SHIFT);
        }
    }

    @Override
    public int getSliceRowCount() {
        return BYTE_COUNT;
    }

    @Override
    public void rotateVector(float[] weights, float[] vector, int firstAxis, int endAxis, float[] rotated) {
        for (int output = 0; output < endAxis - firstAxis; output += 4 * FLOAT_COUNT) {
            FloatVector sum0 = FloatVector.zero(FLOATS);
            FloatVector sum1 = sum0;
            FloatVector sum2 = sum0;
            FloatVector sum3 = sum0;
            for (int axis = firstAxis; axis < endAxis; axis++) {
                FloatVector value = FloatVector.broadcast(FLOATS, vector[axis]);
                int offset = axis * GROUP_AXIS_COUNT + output;
                sum0 = value.fma(FloatVector.fromArray(FLOATS, weights, offset), sum0);
                sum1 = value.fma(FloatVector.fromArray(FLOATS, weights, offset + FLOAT_COUNT), sum1);
                sum2 = value.fma(FloatVector.fromArray(FLOATS, weights, offset + 2 * FLOAT_COUNT), sum2);
                sum3 = value.fma(FloatVector.fromArray(FLOATS, weights, offset + 3 * FLOAT_COUNT), sum3);
            }
            sum0.intoArray(rotated, firstAxis + output);
            sum1.intoArray(rotated, firstAxis + output + FLOAT_COUNT);
            sum2.intoArray(rotated, firstAxis + output + 2 * FLOAT_COUNT);
            sum3.intoArray(rotated, firstAxis + output + 3 * FLOAT_COUNT);
        }
    }

    @Override
    public void fillTable(CodeGrid grid, int axis, float start, float end, float scale, byte[] tables, int offset) {
        FloatVector step = FloatVector.broadcast(FLOATS, grid.steps()[axis] * scale);
        FloatVector curvature = FloatVector.broadcast(FLOATS, grid.curvatures()[axis] * scale);
        FloatVector negatedStart = FloatVector.broadcast(FLOATS, -start * scale);
        FloatVector negatedEnd = FloatVector.broadcast(FLOATS, -end * scale);
        IntVector words = IntVector.zero(INTS);
        for (int index = BYTE_COUNT - FLOAT_COUNT; index >= 0; index -= FLOAT_COUNT) {
            FloatVector lower = step.fma(
                    FloatVector.fromArray(FLOATS, EDGES.lower(), index),
                    curvature.fma(FloatVector.fromArray(FLOATS, EDGES.lowerSquares(), index), negatedEnd));
            FloatVector upper = step.fma(
                    FloatVector.fromArray(FLOATS, EDGES.upper(), index),
                    curvature.fma(FloatVector.fromArray(FLOATS, EDGES.upperSquares(), index), negatedStart));
            FloatVector gap = lower.reinterpretAsInts()
                    .max(upper.neg().reinterpretAsInts())
                    .max(0)
                    .min(MAX_GAP_BITS)
                    .reinterpretAsFloats();
            IntVector entries =
                    gap.mul(gap).sub(0.5f).add(BlockKernels.ROUNDING_BIAS).reinterpretAsInts();
            words = words.lanewise(LSHL, Byte.SIZE).or(entries.and(MAX_SUM));
        }
        words.reinterpretAsBytes().intoArray(tables, offset);
    }

    @Override
    public long selectBoxes(CodeSegment segment, int firstBlock, TableFilter filter) {
        byte[] tables = filter.getFirstTables();
        byte[] pointCells = filter.pointCells;
        ByteVector entryOfCell = ByteVector.fromArray(BYTES, ENTRY_OF_SHIFTED_CELL, 0);
        ByteVector sum = ByteVector.zero(BYTES);
        for (int axis = 0; axis < pointCells.length; axis++) {
            int offset = 2 * axis * segment.blockCount + firstBlock;
            ByteVector entries = ByteVector.broadcast(BYTES, pointCells[axis])
                    .max(ByteVector.fromArray(BYTES, segment.boxes, offset))
                    .min(ByteVector.fromArray(BYTES, segment.boxes, offset + segment.blockCount))
                    .reinterpretAsInts()
                    .lanewise(LSHR, CELL_SHIFT)
                    .reinterpretAsBytes()
                    .selectFrom(entryOfCell);
            sum = sum.lanewise(SUADD, entries.selectFrom(ByteVector.fromArray(BYTES, tables, axis * BYTE_COUNT)));
        }
        return sum.compare(ULE, (byte) filter.getThreshold()).toLong();
    }

    @Override
    public long selectCentres(CodeSegment segment, int firstBlock, TableFilter filter) {
        byte[] tables = filter.getFirstTables();
        ByteVector entryOfCell = ByteVector.fromArray(BYTES, ENTRY_OF_SHIFTED_CELL, 0);
        ByteVector sum = ByteVector.zero(BYTES);
        for (int axis = 0; axis < filter.pointCells.length; axis++) {
            int offset = 2 * axis * segment.blockCount + firstBlock;
            ByteVector entries = ByteVector.fromArray(BYTES, segment.boxes, offset)
                    .add(ByteVector.fromArray(BYTES, segment.boxes, offset + segment.blockCount))
                    .reinterpretAsInts()
                    .lanewise(LSHR, CELL_SHIFT + 1)
                    .reinterpretAsBytes()
                    .selectFrom(entryOfCell);
            sum = sum.lanewise(SUADD, entries.selectFrom(ByteVector.fromArray(BYTES, tables, axis * BYTE_COUNT)));
        }
        return sum.compare(ULE, (byte) filter.getThreshold()).toLong();
    }

    @Override
    public void coarsenTables(byte[] tables, byte[] nibbleTables) {
        ByteVector indexes = ByteVector.fromArray(BYTES, LANE_INDEXES, 0);
        for (int axis = 0; axis < CodeSegment.STAGE_AXIS_COUNT; axis++) {
            ByteVector table = ByteVector.fromArray(BYTES, tables, axis * BYTE_COUNT);
            table = table.lanewise(VectorOperators.UMIN, indexes.add((byte) 16).selectFrom(table));
            table = table.lanewise(VectorOperators.UMIN, indexes.add((byte) 32).selectFrom(table));
            table.intoArray(nibbleTables, axis * BYTE_COUNT);
        }
    }

    @Override
    public long scanNibbles(byte[] nibbles, int firstBlock, long blocks, byte[] tables, int threshold) {
        ByteVector table0 = ByteVector.fromArray(BYTES, tables, 0);
        ByteVector table1 = ByteVector.fromArray(BYTES, tables, BYTE_COUNT);
        ByteVector table2 = ByteVector.fromArray(BYTES, tables, 2 * BYTE_COUNT);
        ByteVector table3 = ByteVector.fromArray(BYTES, tables, 3 * BYTE_COUNT);
        ByteVector table4 = ByteVector.fromArray(BYTES, tables, 4 * BYTE_COUNT);
        ByteVector table5 = ByteVector.fromArray(BYTES, tables, 5 * BYTE_COUNT);
        ByteVector table6 = ByteVector.fromArray(BYTES, tables, 6 * BYTE_COUNT);
        ByteVector table7 = ByteVector.fromArray(BYTES, tables, 7 * BYTE_COUNT);
        ByteVector table8 = ByteVector.fromArray(BYTES, tables, 8 * BYTE_COUNT);
        ByteVector table9 = ByteVector.fromArray(BYTES, tables, 9 * BYTE_COUNT);
        ByteVector table10 = ByteVector.fromArray(BYTES, tables, 10 * BYTE_COUNT);
        ByteVector table11 = ByteVector.fromArray(BYTES, tables, 11 * BYTE_COUNT);
        ByteVector table12 = ByteVector.fromArray(BYTES, tables, 12 * BYTE_COUNT);
        ByteVector table13 = ByteVector.fromArray(BYTES, tables, 13 * BYTE_COUNT);
        ByteVector table14 = ByteVector.fromArray(BYTES, tables, 14 * BYTE_COUNT);
        ByteVector table15 = ByteVector.fromArray(BYTES, tables, 15 * BYTE_COUNT);

        ByteVector maxSum = ByteVector.broadcast(BYTES, (byte) threshold);
        long survivors = 0;
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            int lane = Long.numberOfTrailingZeros(remaining);
            long rows = 0;
            for (int row = 0; row < BLOCK_ROW_COUNT; row += BYTE_COUNT) {
                int offset = (firstBlock + lane) * NibblePlanes.BLOCK_SIZE + row;
                ByteVector pair = ByteVector.fromArray(BYTES, nibbles, offset);
                ByteVector low = pair.selectFrom(table0);
                ByteVector high = pair.reinterpretAsInts()
                        .lanewise(LSHR, 4)
                        .reinterpretAsBytes()
                        .selectFrom(table8);
                pair = ByteVector.fromArray(BYTES, nibbles, offset + BLOCK_ROW_COUNT);
                low = low.lanewise(SUADD, pair.selectFrom(table1));
                high = high.lanewise(
                        SUADD,
                        pair.reinterpretAsInts()
                                .lanewise(LSHR, 4)
                                .reinterpretAsBytes()
                                .selectFrom(table9));
                pair = ByteVector.fromArray(BYTES, nibbles, offset + 2 * BLOCK_ROW_COUNT);
                low = low.lanewise(SUADD, pair.selectFrom(table2));
                high = high.lanewise(
                        SUADD,
                        pair.reinterpretAsInts()
                                .lanewise(LSHR, 4)
                                .reinterpretAsBytes()
                                .selectFrom(table10));
                pair = ByteVector.fromArray(BYTES, nibbles, offset + 3 * BLOCK_ROW_COUNT);
                low = low.lanewise(SUADD, pair.selectFrom(table3));
                high = high.lanewise(
                        SUADD,
                        pair.reinterpretAsInts()
                                .lanewise(LSHR, 4)
                                .reinterpretAsBytes()
                                .selectFrom(table11));
                pair = ByteVector.fromArray(BYTES, nibbles, offset + 4 * BLOCK_ROW_COUNT);
                low = low.lanewise(SUADD, pair.selectFrom(table4));
                high = high.lanewise(
                        SUADD,
                        pair.reinterpretAsInts()
                                .lanewise(LSHR, 4)
                                .reinterpretAsBytes()
                                .selectFrom(table12));
                pair = ByteVector.fromArray(BYTES, nibbles, offset + 5 * BLOCK_ROW_COUNT);
                low = low.lanewise(SUADD, pair.selectFrom(table5));
                high = high.lanewise(
                        SUADD,
                        pair.reinterpretAsInts()
                                .lanewise(LSHR, 4)
                                .reinterpretAsBytes()
                                .selectFrom(table13));
                pair = ByteVector.fromArray(BYTES, nibbles, offset + 6 * BLOCK_ROW_COUNT);
                low = low.lanewise(SUADD, pair.selectFrom(table6));
                high = high.lanewise(
                        SUADD,
                        pair.reinterpretAsInts()
                                .lanewise(LSHR, 4)
                                .reinterpretAsBytes()
                                .selectFrom(table14));
                pair = ByteVector.fromArray(BYTES, nibbles, offset + 7 * BLOCK_ROW_COUNT);
                low = low.lanewise(SUADD, pair.selectFrom(table7));
                high = high.lanewise(
                        SUADD,
                        pair.reinterpretAsInts()
                                .lanewise(LSHR, 4)
                                .reinterpretAsBytes()
                                .selectFrom(table15));
                rows |= low.lanewise(SUADD, high).compare(ULE, maxSum).toLong();
            }
            survivors |= (rows | -rows) >>> (Long.SIZE - 1) << lane;
        }
        return survivors;
    }

    @Override
    public long scanStage(MemorySegment buffer, int stage, byte[] tables, int bias, int shift, long slices) {
        // The lookups are unrolled so that the tables stay in registers.
        ByteVector table0 =
                ByteVector.fromArray(BYTES, tables, 0).lanewise(SUADD, ByteVector.broadcast(BYTES, (byte) bias));
        ByteVector table1 = ByteVector.fromArray(BYTES, tables, BYTE_COUNT);
        ByteVector table2 = ByteVector.fromArray(BYTES, tables, 2 * BYTE_COUNT);
        ByteVector table3 = ByteVector.fromArray(BYTES, tables, 3 * BYTE_COUNT);
        ByteVector table4 = ByteVector.fromArray(BYTES, tables, 4 * BYTE_COUNT);
        ByteVector table5 = ByteVector.fromArray(BYTES, tables, 5 * BYTE_COUNT);
        ByteVector table6 = ByteVector.fromArray(BYTES, tables, 6 * BYTE_COUNT);
        ByteVector table7 = ByteVector.fromArray(BYTES, tables, 7 * BYTE_COUNT);
        ByteVector table8 = ByteVector.fromArray(BYTES, tables, 8 * BYTE_COUNT);
        ByteVector table9 = ByteVector.fromArray(BYTES, tables, 9 * BYTE_COUNT);
        ByteVector table10 = ByteVector.fromArray(BYTES, tables, 10 * BYTE_COUNT);
        ByteVector table11 = ByteVector.fromArray(BYTES, tables, 11 * BYTE_COUNT);
        ByteVector table12 = ByteVector.fromArray(BYTES, tables, 12 * BYTE_COUNT);
        ByteVector table13 = ByteVector.fromArray(BYTES, tables, 13 * BYTE_COUNT);
        ByteVector table14 = ByteVector.fromArray(BYTES, tables, 14 * BYTE_COUNT);
        ByteVector table15 = ByteVector.fromArray(BYTES, tables, 15 * BYTE_COUNT);
        ByteVector shiftMask = ByteVector.broadcast(BYTES, (byte) (MAX_SUM >> shift));
        int stageOffset = TileReader.getOffset(stage, 0);

        long survivors = 0;
        for (long remaining = slices; remaining != 0; remaining &= remaining - 1) {
            int slice = Long.numberOfTrailingZeros(remaining);
            int row = slice * BYTE_COUNT;
            // A slice of the buffer would save bounds checks, but the JIT compiler allocates it once mapped files are
            // sliced too.
            long start = stageOffset + (long) (row >>> 6) * CodeSegment.FULL_BLOCK_SIZE + (row & (BLOCK_ROW_COUNT - 1));
            ByteVector even = fromMemorySegment(BYTES, buffer, start, ORDER).selectFrom(table0);
            ByteVector odd =
                    fromMemorySegment(BYTES, buffer, start + STRIDE, ORDER).selectFrom(table1);
            even = even.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 2 * STRIDE, ORDER).selectFrom(table2));
            odd = odd.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 3 * STRIDE, ORDER).selectFrom(table3));
            even = even.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 4 * STRIDE, ORDER).selectFrom(table4));
            odd = odd.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 5 * STRIDE, ORDER).selectFrom(table5));
            even = even.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 6 * STRIDE, ORDER).selectFrom(table6));
            odd = odd.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 7 * STRIDE, ORDER).selectFrom(table7));
            even = even.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 8 * STRIDE, ORDER).selectFrom(table8));
            odd = odd.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 9 * STRIDE, ORDER).selectFrom(table9));
            even = even.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 10 * STRIDE, ORDER).selectFrom(table10));
            odd = odd.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 11 * STRIDE, ORDER).selectFrom(table11));
            even = even.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 12 * STRIDE, ORDER).selectFrom(table12));
            odd = odd.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 13 * STRIDE, ORDER).selectFrom(table13));
            even = even.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 14 * STRIDE, ORDER).selectFrom(table14));
            odd = odd.lanewise(
                    SUADD,
                    fromMemorySegment(BYTES, buffer, start + 15 * STRIDE, ORDER).selectFrom(table15));
            ByteVector sum = even.lanewise(SUADD, odd);
            if (stage != 0) {
                sum = sum.reinterpretAsInts()
                        .lanewise(LSHR, shift)
                        .reinterpretAsBytes()
                        .and(shiftMask)
                        .lanewise(SUADD, ByteVector.fromMemorySegment(BYTES, buffer, row, ORDER));
            }
            sum.intoMemorySegment(buffer, row, ORDER);
            long rows = sum.compare(NE, (byte) MAX_SUM).toLong();
            // The sign bit tells whether any row is left. A branch here would be unpredictable.
            survivors |= (rows | -rows) >>> (Long.SIZE - 1) << slice;
        }
        return survivors;
    }

    @Override
    public long scanColumns(
            byte[] columns,
            int firstOffset,
            int blockSize,
            MemorySegment buffer,
            byte[] tables,
            int shift,
            long slices) {
        ByteVector shiftMask = ByteVector.broadcast(BYTES, (byte) (MAX_SUM >> shift));
        long survivors = 0;
        for (long remaining = slices; remaining != 0; remaining &= remaining - 1) {
            int slice = Long.numberOfTrailingZeros(remaining);
            int row = slice * BYTE_COUNT;
            int offset = firstOffset + (row >>> 6) * blockSize + (row & (BLOCK_ROW_COUNT - 1));
            ByteVector sum = ByteVector.zero(BYTES);
            for (int axis = 0; axis < CodeSegment.STAGE_AXIS_COUNT; axis++) {
                sum = sum.lanewise(
                        SUADD,
                        ByteVector.fromArray(BYTES, columns, offset + axis * BLOCK_ROW_COUNT)
                                .selectFrom(ByteVector.fromArray(BYTES, tables, axis * BYTE_COUNT)));
            }
            sum = sum.reinterpretAsInts()
                    .lanewise(LSHR, shift)
                    .reinterpretAsBytes()
                    .and(shiftMask)
                    .lanewise(SUADD, ByteVector.fromMemorySegment(BYTES, buffer, row, ORDER));
            sum.intoMemorySegment(buffer, row, ORDER);
            long rows = sum.compare(NE, (byte) MAX_SUM).toLong();
            survivors |= (rows | -rows) >>> (Long.SIZE - 1) << slice;
        }
        return survivors;
    }

    @Override
    public long selectSums(MemorySegment buffer, int offset, int threshold) {
        return ByteVector.fromMemorySegment(BYTES, buffer, offset, ORDER)
                .compare(ULE, (byte) threshold)
                .toLong();
    }

    @Override
    public void joinBlock(NibblePlanes planes, int block, MemorySegment buffer, int offset) {

        IntVector mask = IntVector.broadcast(INTS, (int) NibblePlanes.LOW_NIBBLES);
        for (int index = 0; index < NibblePlanes.BLOCK_SIZE; index += BYTE_COUNT) {
            int source = block * NibblePlanes.BLOCK_SIZE + index;
            IntVector coarse =
                    ByteVector.fromArray(BYTES, planes.coarse(), source).reinterpretAsInts();
            IntVector fine = ByteVector.fromArray(BYTES, planes.fine(), source).reinterpretAsInts();
            IntVector difference = coarse.lanewise(LSHR, 4).lanewise(XOR, fine).and(mask);
            coarse.lanewise(XOR, difference.lanewise(LSHL, 4))
                    .reinterpretAsBytes()
                    .intoMemorySegment(buffer, (long) offset + index, ORDER);
            fine.lanewise(XOR, difference)
                    .reinterpretAsBytes()
                    .intoMemorySegment(buffer, (long) offset + NibblePlanes.BLOCK_SIZE + index, ORDER);
        }
    }

    @Override
    public void unpackBlock(MemorySegment buffer, int offset) {
        IntVector mask = IntVector.broadcast(INTS, (int) CodePacking.HIGH_BITS);
        for (long index = offset; index < offset + CodeSegment.FULL_BLOCK_SIZE; index += BYTE_COUNT) {
            IntVector low = IntVector.fromMemorySegment(INTS, buffer, index - 3L * TileReader.STAGE_SIZE, ORDER);
            IntVector middle = IntVector.fromMemorySegment(INTS, buffer, index - 2L * TileReader.STAGE_SIZE, ORDER);
            IntVector high = IntVector.fromMemorySegment(INTS, buffer, index - TileReader.STAGE_SIZE, ORDER);
            low.and(mask)
                    .lanewise(LSHR, 6)
                    .or(middle.and(mask).lanewise(LSHR, 4))
                    .or(high.and(mask).lanewise(LSHR, 2))
                    .intoMemorySegment(buffer, index, ORDER);
        }
    }

    @Override
    public float measurePositions(CodeGrid grid, float[] positions, float[] point) {
        FloatVector sums = FloatVector.zero(FLOATS);
        for (int axis = 0; axis < positions.length; axis += FLOAT_COUNT) {
            FloatVector position = FloatVector.fromArray(FLOATS, positions, axis);
            FloatVector coordinate = position.abs()
                    .fma(
                            FloatVector.fromArray(FLOATS, grid.curvatures(), axis),
                            FloatVector.fromArray(FLOATS, grid.steps(), axis))
                    .mul(position);
            FloatVector difference = coordinate.sub(FloatVector.fromArray(FLOATS, point, axis));
            sums = difference.fma(difference, sums);
        }
        return sums.reduceLanes(VectorOperators.ADD);
    }
}
