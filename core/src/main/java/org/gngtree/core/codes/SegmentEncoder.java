package org.gngtree.core.codes;

import static org.gngtree.core.codes.BlockKernels.WORD_COUNT;
import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.TILE_BLOCK_COUNT;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;

/** Fits a segment's normalization and grid to a sample, and then encodes one block at a time. */
final class SegmentEncoder {
    private static final BlockKernels KERNELS = BlockKernels.SELECTED;
    private static final int ROWS_PER_SAMPLE_ROW = 16;
    private static final int MIN_SAMPLE_ROW_COUNT = 256;
    private static final int MAX_SAMPLE_ROW_COUNT = 1024;

    private final RowBlock rows;
    private final CodeSegment segment;
    private final int dimension;
    private final float[] normalized;
    private final float[] rotated;
    private final float[] squaredErrors = new float[BLOCK_ROW_COUNT];
    private final float[] cells = new float[BLOCK_ROW_COUNT];

    private SegmentEncoder(RowBlock rows, CodeSegment segment) {
        this.rows = rows;
        this.segment = segment;
        dimension = rows.getDimension();
        normalized = new float[dimension * BLOCK_ROW_COUNT];
        rotated = new float[segment.stageCount * STAGE_AXIS_COUNT * BLOCK_ROW_COUNT];
    }

    static CodeSegment encodeRows(CodeBasis basis, RowBlock rows) {
        int[] sampleRows = Normalization.sampleInliers(
                rows, Math.clamp(rows.getRowCount() / ROWS_PER_SAMPLE_ROW, MIN_SAMPLE_ROW_COUNT, MAX_SAMPLE_ROW_COUNT));
        CodeSegment segment = new CodeSegment(basis, Normalization.fitRows(rows, sampleRows), rows.getRowCount());
        SegmentEncoder encoder = new SegmentEncoder(rows, segment);
        encoder.fitGrid(sampleRows);
        for (int block = 0; block < segment.blockCount; block++) {
            encoder.encodeBlock(block);
        }
        return segment;
    }

    private void fitGrid(int[] sampleRows) {
        float[] squareSums = new float[dimension];
        float[] maxSquares = new float[dimension];
        for (int start = 0; start < sampleRows.length; start += BLOCK_ROW_COUNT) {
            int rowCount = Math.min(BLOCK_ROW_COUNT, sampleRows.length - start);
            for (int lane = 0; lane < rowCount; lane++) {
                loadRow(sampleRows[start + lane], lane);
            }
            rotateBlock();
            for (int lane = 0; lane < rowCount; lane++) {
                addSquares(lane, squareSums, maxSquares);
            }
        }
        for (int axis = 0; axis < dimension; axis++) {
            segment.grid.fitAxis(axis, Math.sqrt(squareSums[axis] / sampleRows.length), Math.sqrt(maxSquares[axis]));
        }
    }

    private void addSquares(int lane, float[] squareSums, float[] maxSquares) {
        for (int axis = 0; axis < dimension; axis++) {
            float coordinate = rotated[axis * BLOCK_ROW_COUNT + lane];
            squareSums[axis] += coordinate * coordinate;
            maxSquares[axis] = Math.max(maxSquares[axis], coordinate * coordinate);
        }
    }

    private void encodeBlock(int block) {
        int firstRow = block * BLOCK_ROW_COUNT;
        int rowCount = Math.min(BLOCK_ROW_COUNT, rows.getRowCount() - firstRow);
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            loadRow(firstRow + Math.min(row, rowCount - 1), BlockKernels.getLane(row));
        }
        rotateBlock();
        Arrays.fill(squaredErrors, 0);
        for (int axis = 0; axis < dimension; axis++) {
            KERNELS.quantizeColumn(segment.grid, axis, rotated, cells, squaredErrors);
            storeColumn(block, axis);
            if (axis < STAGE_AXIS_COUNT) {
                storeCellRange(block, axis);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            segment.setError(firstRow + row, (float) Math.sqrt(squaredErrors[BlockKernels.getLane(row)]));
        }
    }

    private void loadRow(int row, int lane) {
        segment.normalization.normalizeRow(rows.getValues(), row * dimension, normalized, lane, BLOCK_ROW_COUNT);
    }

    private void rotateBlock() {
        CodeBasis basis = segment.basis;
        for (int output = 0; output < dimension; output += BlockKernels.OUTPUT_COUNT) {
            int firstAxis = output - output % GROUP_AXIS_COUNT;
            KERNELS.rotateColumns(basis.weights, normalized, firstAxis, basis.getGroupEnd(firstAxis), output, rotated);
        }
    }

    private void storeColumn(int block, int axis) {
        byte[][] stages = segment.getHeapColumns()[block / TILE_BLOCK_COUNT];
        int stage = axis / STAGE_AXIS_COUNT;
        int offset = block % TILE_BLOCK_COUNT * segment.getBlockSize(stage) + axis % STAGE_AXIS_COUNT * BLOCK_ROW_COUNT;
        for (int word = 0; word < WORD_COUNT; word += 2) {
            long codes = CodeGrid.encodeCells(combineCells(word) | (long) combineCells(word + 1) << Integer.SIZE);
            CodePacking.storeCodes(codes, stages, stage, offset + word * Integer.BYTES);
        }
    }

    /** Returns the cells of four consecutive rows, in the low 6 bits of each byte. */
    private int combineCells(int word) {
        return (Float.floatToRawIntBits(cells[word]) & CodeGrid.CODE_MASK)
                | Float.floatToRawIntBits(cells[word + WORD_COUNT]) << 8
                | Float.floatToRawIntBits(cells[word + 2 * WORD_COUNT]) << 16
                | Float.floatToRawIntBits(cells[word + 3 * WORD_COUNT]) << 24;
    }

    private void storeCellRange(int block, int axis) {
        long usedCells = 0;
        for (float cell : cells) {
            usedCells |= 1L << (Float.floatToRawIntBits(cell) & CodeGrid.CODE_MASK);
        }
        int offset = 2 * axis * segment.blockCount + block;
        segment.boxes[offset] = (byte) Long.numberOfTrailingZeros(usedCells);
        segment.boxes[offset + segment.blockCount] = (byte) (Long.SIZE - 1 - Long.numberOfLeadingZeros(usedCells));
    }
}
