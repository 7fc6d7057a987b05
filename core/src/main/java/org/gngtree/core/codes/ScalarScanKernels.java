package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeGrid.CELL_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;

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
    public void measureBoxes(
            CodeSegment segment, int firstBlock, byte[] probeCells, byte[] tables, BlockFilter filter) {
        for (int lane = 0; lane < Math.min(BLOCK_ROW_COUNT, segment.blockCount - firstBlock); lane++) {
            int nearestSum = 0;
            int centreSum = 0;
            for (int axis = 0; axis < probeCells.length; axis++) {
                int offset = 2 * axis * segment.blockCount + firstBlock + lane;
                int lower = segment.boxes[offset];
                int upper = segment.boxes[offset + segment.blockCount];
                int nearestCell = Math.min(Math.max(probeCells[axis], lower), upper);
                int centreEntry = getEntry(tables, axis, (int) CodeGrid.encodeCells((lower + upper) / 2));
                nearestSum += getEntry(tables, axis, (int) CodeGrid.encodeCells(nearestCell));
                centreSum += centreEntry;
            }
            filter.nearestSums[lane] = (byte) Math.min(MAX_SUM, nearestSum);
            filter.centreSums[lane] = (byte) Math.min(MAX_SUM, centreSum);
        }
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
    public long scanStage(
            byte[] codes, int tileOffset, int blockSize, byte[] tables, int shift, long slices, byte[] sums) {
        long survivors = 0;
        for (long remaining = slices; remaining != 0; remaining &= remaining - 1) {
            int block = Long.numberOfTrailingZeros(remaining);
            for (long rows = selectSums(sums, block * BLOCK_ROW_COUNT, MAX_SUM - 1); rows != 0; rows &= rows - 1) {
                int row = Long.numberOfTrailingZeros(rows);
                int stageSum = 0;
                for (int axis = 0; axis < STAGE_AXIS_COUNT; axis++) {
                    stageSum += getEntry(
                            tables, axis, codes[tileOffset + block * blockSize + axis * BLOCK_ROW_COUNT + row]);
                }
                int sum = Byte.toUnsignedInt(sums[block * BLOCK_ROW_COUNT + row])
                        + (Math.min(MAX_SUM, stageSum) >> shift);
                sums[block * BLOCK_ROW_COUNT + row] = (byte) Math.min(MAX_SUM, sum);
                survivors |= sum < MAX_SUM ? 1L << block : 0;
            }
        }
        return survivors;
    }

    private static int getEntry(byte[] tables, int axis, int code) {
        return Byte.toUnsignedInt(tables[axis * CELL_COUNT + (code & CodeGrid.CODE_MASK)]);
    }

    @Override
    public long selectSums(byte[] sums, int offset, int threshold) {
        long mask = 0;
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
            mask |= (Byte.toUnsignedInt(sums[offset + lane]) <= threshold ? 1L : 0L) << lane;
        }
        return mask;
    }

    @Override
    public void joinBlock(NibblePlanes planes, int block, byte[] columns, int offset) {
        planes.joinBlock(block, columns, offset);
    }

    @Override
    public void unpackBlock(byte[][] stages, int stage, int firstOffset, int offset, byte[] codes, int codeOffset) {
        CodePacking.unpackBlock(stages, stage, firstOffset, offset, codes, codeOffset);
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
