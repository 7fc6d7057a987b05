package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeGrid.CELL_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** The scan kernels without the Vector API. A slice is a block. */
final class ScalarScanKernels implements ScanKernels {
    private static final TableEdges EDGES = TableEdges.computeEdges(CELL_COUNT);

    @Override
    public int getSliceRowCount() {
        return BLOCK_ROW_COUNT;
    }

    @Override
    public void rotateVector(float[] weights, float[] vector, int firstAxis, int endAxis, float[] rotated) {
        Arrays.fill(rotated, firstAxis, endAxis, 0);
        for (int axis = firstAxis; axis < endAxis; axis++) {
            for (int output = firstAxis; output < endAxis; output++) {
                rotated[output] =
                        Math.fma(weights[axis * GROUP_AXIS_COUNT + output - firstAxis], vector[axis], rotated[output]);
            }
        }
    }

    @Override
    public void fillTable(CodeGrid grid, int axis, float start, float end, float scale, byte[] tables, int offset) {
        float step = grid.steps()[axis] * scale;
        float curvature = grid.curvatures()[axis] * scale;
        for (int entry = 0; entry < CELL_COUNT; entry++) {
            int index = BlockKernels.getLane(entry);
            float lower = Math.fma(
                    EDGES.lower()[index], step, Math.fma(EDGES.lowerSquares()[index], curvature, -end * scale));
            float upper = Math.fma(
                    EDGES.upper()[index], step, Math.fma(EDGES.upperSquares()[index], curvature, -start * scale));
            float gap = Math.max(0, Math.max(lower, -upper));
            tables[offset + entry] = (byte) Math.min(MAX_SUM, (int) (gap * gap));
        }
    }

    @Override
    public long selectBoxes(CodeSegment segment, int firstBlock, TableFilter filter) {
        long blocks = 0;
        for (int lane = 0; lane < Math.min(BLOCK_ROW_COUNT, segment.blockCount - firstBlock); lane++) {
            int sum = 0;
            for (int axis = 0; axis < filter.pointCells.length; axis++) {
                int offset = 2 * axis * segment.blockCount + firstBlock + lane;
                int cell = Math.min(
                        Math.max(filter.pointCells[axis], segment.boxes[offset]),
                        segment.boxes[offset + segment.blockCount]);
                sum += getEntry(filter.getFirstTables(), axis, (int) CodeGrid.encodeCells(cell));
            }
            blocks |= (sum <= filter.getThreshold() ? 1L : 0L) << lane;
        }
        return blocks;
    }

    @Override
    public long selectCentres(CodeSegment segment, int firstBlock, TableFilter filter) {
        // The result only selects the blocks that skip scanNibbles, which keeps all.
        return -1;
    }

    @Override
    public void coarsenTables(byte[] tables, byte[] nibbleTables) {
        for (int index = 0; index < tables.length; index++) {
            int minEntry = MAX_SUM;
            for (int highBits = 0; highBits < CELL_COUNT; highBits += 16) {
                minEntry = Math.min(minEntry, Byte.toUnsignedInt(tables[index ^ highBits]));
            }
            nibbleTables[index] = (byte) minEntry;
        }
    }

    @Override
    public long scanNibbles(byte[] nibbles, int firstBlock, long blocks, byte[] tables, int threshold) {
        // Scalar lookups cost more than the memory that this filter would save, and keeping a block is always valid.
        return blocks;
    }

    @Override
    public long scanStage(MemorySegment buffer, int stage, byte[] tables, int bias, int shift, long slices) {
        long survivors = 0;
        byte[] codes = new byte[CodeSegment.FULL_BLOCK_SIZE];
        byte[] sums = new byte[BLOCK_ROW_COUNT];
        for (long remaining = slices; remaining != 0; remaining &= remaining - 1) {
            int block = Long.numberOfTrailingZeros(remaining);
            long firstRow = (long) block * BLOCK_ROW_COUNT;
            MemorySegment.copy(
                    buffer, ValueLayout.JAVA_BYTE, TileReader.getOffset(stage, block), codes, 0, codes.length);
            if (stage == 0) {
                Arrays.fill(sums, (byte) 0);
            } else {
                MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, firstRow, sums, 0, sums.length);
            }
            survivors |= addEntries(codes, tables, bias, shift, sums) ? 1L << block : 0;
            MemorySegment.copy(sums, 0, buffer, ValueLayout.JAVA_BYTE, firstRow, sums.length);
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
        long survivors = 0;
        byte[] codes = new byte[CodeSegment.FULL_BLOCK_SIZE];
        byte[] sums = new byte[BLOCK_ROW_COUNT];
        for (long remaining = slices; remaining != 0; remaining &= remaining - 1) {
            int block = Long.numberOfTrailingZeros(remaining);
            long firstRow = (long) block * BLOCK_ROW_COUNT;
            System.arraycopy(columns, firstOffset + block * blockSize, codes, 0, codes.length);
            MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, firstRow, sums, 0, sums.length);
            survivors |= addEntries(codes, tables, 0, shift, sums) ? 1L << block : 0;
            MemorySegment.copy(sums, 0, buffer, ValueLayout.JAVA_BYTE, firstRow, sums.length);
        }
        return survivors;
    }

    /** Scans one block, and returns whether a sum is still below {@link #MAX_SUM}. */
    private static boolean addEntries(byte[] codes, byte[] tables, int bias, int shift, byte[] sums) {
        boolean hasSurvivor = false;
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            if (sums[row] != (byte) MAX_SUM) {
                int stageSum = bias;
                for (int axis = 0; axis < STAGE_AXIS_COUNT; axis++) {
                    stageSum += getEntry(tables, axis, codes[axis * BLOCK_ROW_COUNT + row]);
                }
                int sum = Byte.toUnsignedInt(sums[row]) + (Math.min(MAX_SUM, stageSum) >> shift);
                sums[row] = (byte) Math.min(MAX_SUM, sum);
                hasSurvivor |= sum < MAX_SUM;
            }
        }
        return hasSurvivor;
    }

    private static int getEntry(byte[] tables, int axis, int code) {
        return Byte.toUnsignedInt(tables[axis * CELL_COUNT + (code & CodeGrid.CODE_MASK)]);
    }

    @Override
    public long selectSums(MemorySegment buffer, int offset, int threshold) {
        long mask = 0;
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
            mask |= (Byte.toUnsignedInt(buffer.get(ValueLayout.JAVA_BYTE, (long) offset + lane)) <= threshold ? 1L : 0L)
                    << lane;
        }
        return mask;
    }

    @Override
    public void joinBlock(NibblePlanes planes, int block, MemorySegment buffer, int offset) {
        byte[] columns = new byte[CodeSegment.FULL_BLOCK_SIZE];
        planes.joinBlock(block, columns, 0);
        MemorySegment.copy(columns, 0, buffer, ValueLayout.JAVA_BYTE, offset, columns.length);
    }

    @Override
    public void unpackBlock(MemorySegment buffer, int offset) {
        CodePacking.unpackBlock(buffer, offset);
    }

    @Override
    public float measurePositions(CodeGrid grid, float[] positions, float[] point) {
        float sum = 0;
        for (int axis = 0; axis < positions.length; axis++) {
            float difference = grid.computeCoordinate(axis, positions[axis]) - point[axis];
            sum += difference * difference;
        }
        return sum;
    }
}
