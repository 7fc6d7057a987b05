package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.ReferenceDistance;
import org.gngtree.core.kernel.Kernels;

/** Encodes a segment one block at a time, with a shared codebook or with a normalization and a grid that it fits to a sample. */
public final class SegmentEncoder {
    private static final BlockKernels KERNELS = BlockKernels.SELECTED;
    private static final int ROWS_PER_SAMPLE_ROW = 16;
    private static final int MIN_SAMPLE_ROW_COUNT = 256;
    private static final int MAX_SAMPLE_ROW_COUNT = 1024;

    /** A grid that is fitted to normally distributed rows has a third of this {@link #measureRelativeError}. */
    private static final double MAX_RELATIVE_ERROR = 0.06;

    private final CodeSegment segment;
    private final int dimension;
    private final boolean isExactInFloat32;
    private final float[] normalizedRows;
    private final float[] normalizedColumns;
    private final float[] rotated;
    private final float[] squaredErrors = new float[BLOCK_ROW_COUNT];
    private final byte[] unpackedCodes = new byte[BLOCK_ROW_COUNT];
    private final float[] axisErrors = new float[BLOCK_ROW_COUNT];
    private final float[] cells = new float[BLOCK_ROW_COUNT];
    private final RowSorter sorter = new RowSorter();

    /** The offsets of a block's decoded points from its rows, along the input axes. Empty unless the segment gets axis errors. */
    private float[] inputOffsets = {};

    private int addedRowCount;

    SegmentEncoder(CodeSegment segment) {
        this.segment = segment;
        dimension = segment.basis.dimension;
        isExactInFloat32 = segment.normalization.isExactInFloat32();
        normalizedRows = new float[dimension * BLOCK_ROW_COUNT];
        normalizedColumns = new float[normalizedRows.length];
        rotated = new float[segment.stageCount * STAGE_AXIS_COUNT * BLOCK_ROW_COUNT];
    }

    /** Starts the segment of 1 to {@link CodeSegment#MAX_ROW_COUNT} {@code rowIndexes}. It reads only a sample of these rows. */
    public static SegmentEncoder startWithOwnGrid(CodeBasis basis, RowBlock rows, int[] rowIndexes) {
        int[] sampleRows = Normalization.sampleInliers(
                rows,
                rowIndexes,
                Math.clamp(rowIndexes.length / ROWS_PER_SAMPLE_ROW, MIN_SAMPLE_ROW_COUNT, MAX_SAMPLE_ROW_COUNT));
        return new SegmentEncoder(new CodeSegment(fitCodebook(basis, rows, sampleRows), false, rowIndexes.length));
    }

    /** Like {@link #startWithOwnGrid}, but uses {@code codebook} unless its errors would be several times those of such a grid. */
    public static SegmentEncoder startSegment(Codebook codebook, RowBlock rows, int[] rowIndexes) {
        return measureRelativeError(codebook, rows, rowIndexes) <= MAX_RELATIVE_ERROR
                ? new SegmentEncoder(new CodeSegment(codebook, true, rowIndexes.length))
                : startWithOwnGrid(codebook.basis, rows, rowIndexes);
    }

    static Codebook fitCodebook(CodeBasis basis, RowBlock rows, int[] sampleRows) {
        Codebook codebook =
                new Codebook(basis, Normalization.fitRows(rows, sampleRows), CodeGrid.createEmpty(basis.dimension));
        new SegmentEncoder(new CodeSegment(codebook, true, 1)).fitGrid(rows, sampleRows);
        return codebook;
    }

    /** Returns, for a sample of {@code rowIndexes}, the median error of a code over the median distance between two rows, or NaN. */
    static double measureRelativeError(Codebook codebook, RowBlock rows, int[] rowIndexes) {
        int[] sampleRows = Normalization.sampleEvenly(rowIndexes, BLOCK_ROW_COUNT);
        RowBlock sample = new RowBlock(rows.getDimension(), sampleRows.length);
        Kernels.gatherRows(rows, sampleRows, 0, sampleRows.length, sample);
        SegmentEncoder encoder = new SegmentEncoder(new CodeSegment(codebook, true, sampleRows.length));
        encoder.addRows(sample);
        double[] squaredErrors = new double[sampleRows.length];
        double[] squaredDistances = new double[sampleRows.length];
        float[] values = sample.getValues();
        for (int row = 0; row < sampleRows.length; row++) {
            squaredErrors[row] = encoder.squaredErrors[BlockKernels.getLane(row)];
            float[] vector = Arrays.copyOfRange(values, row * encoder.dimension, (row + 1) * encoder.dimension);
            squaredDistances[row] = ReferenceDistance.computeSquaredDistance(
                    vector, values, (row + sampleRows.length / 2) % sampleRows.length * encoder.dimension);
        }
        Arrays.sort(squaredErrors);
        Arrays.sort(squaredDistances);
        int median = sampleRows.length / 2;
        return Math.sqrt(squaredErrors[median] / squaredDistances[median]) / codebook.normalization.scale();
    }

    /** Makes the segment store {@link CodeSegment#getAxisErrorBytes}, which takes a second rotation. Call it before {@link #addRows}. */
    public void enableAxisErrors() {
        inputOffsets = new float[rotated.length];
        segment.allocateAxisErrors();
    }

    /** Encodes the next rows of the segment. */
    public void addRows(RowBlock rows) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            // Copies of the segment's last row fill its block.
            do {
                loadRow(rows, row, BlockKernels.getLane(addedRowCount++ % BLOCK_ROW_COUNT));
            } while (addedRowCount >= segment.getRowCount() && addedRowCount % BLOCK_ROW_COUNT != 0);
            if (addedRowCount % BLOCK_ROW_COUNT == 0) {
                encodeBlock(addedRowCount / BLOCK_ROW_COUNT - 1);
            }
        }
    }

    /** Returns the {@code rowIndexes} of {@code rows} in the order in which the next {@link #addRows} should receive them. */
    public int[] sortRows(RowBlock rows, int[] rowIndexes) {
        float[] points = sorter.allocatePoints(rowIndexes.length);
        int[] rowOffsets = new int[BlockKernels.PROJECTED_ROW_COUNT];
        for (int start = 0; start < rowIndexes.length; start += rowOffsets.length) {
            if (start % Kernels.PREFETCH_ROW_COUNT == 0) {
                Kernels.prefetchRows(
                        rows.getValues(),
                        dimension,
                        rowIndexes,
                        start,
                        Math.min(rowIndexes.length, start + Kernels.PREFETCH_ROW_COUNT));
            }
            for (int index = 0; index < rowOffsets.length; index++) {
                rowOffsets[index] = rowIndexes[Math.min(rowIndexes.length - 1, start + index)] * dimension;
            }
            // The rows are not normalized, since an overflow only worsens their order.
            KERNELS.projectRows(segment.basis, rows.getValues(), rowOffsets, points, start * STAGE_AXIS_COUNT);
        }
        int[] order = sorter.sortRows(rowIndexes.length, addedRowCount);
        for (int position = 0; position < order.length; position++) {
            order[position] = rowIndexes[order[position]];
        }
        return order;
    }

    /** Returns the segment, which is complete once all of its rows have been added. */
    public CodeSegment getSegment() {
        return segment;
    }

    private void fitGrid(RowBlock rows, int[] sampleRows) {
        float[] squareSums = new float[dimension];
        float[] maxSquares = new float[dimension];
        for (int start = 0; start < sampleRows.length; start += BLOCK_ROW_COUNT) {
            int rowCount = Math.min(BLOCK_ROW_COUNT, sampleRows.length - start);
            for (int lane = 0; lane < rowCount; lane++) {
                loadRow(rows, sampleRows[start + lane], lane);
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
        int rowCount = Math.min(BLOCK_ROW_COUNT, segment.getRowCount() - firstRow);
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
        if (inputOffsets.length > 0) {
            multiplyColumns(segment.basis.inverseWeights, rotated, inputOffsets);
            KERNELS.findMaxMagnitudes(inputOffsets, dimension, axisErrors);
            for (int row = 0; row < rowCount; row++) {
                segment.setAxisError(firstRow + row, axisErrors[BlockKernels.getLane(row)]);
            }
        }
    }

    private void loadRow(RowBlock rows, int row, int lane) {

        if (isExactInFloat32) {
            KERNELS.normalizeRow(
                    segment.normalization, rows.getValues(), row * dimension, normalizedRows, lane * dimension);
        } else {
            segment.normalization.normalizeRow(rows.getValues(), row * dimension, normalizedRows, lane * dimension);
        }
    }

    private void rotateBlock() {
        KERNELS.transposeBlock(normalizedRows, normalizedColumns);
        multiplyColumns(segment.basis.weights, normalizedColumns, rotated);
    }

    private void multiplyColumns(float[] weights, float[] columns, float[] products) {
        for (int output = 0; output < dimension; output += BlockKernels.OUTPUT_COUNT) {
            int firstAxis = output - output % GROUP_AXIS_COUNT;
            KERNELS.rotateColumns(weights, columns, firstAxis, segment.basis.getGroupEnd(firstAxis), output, products);
        }
    }

    private void storeColumn(int block, int axis) {
        byte[][] stages = segment.getHeapColumns();
        int stage = axis / STAGE_AXIS_COUNT;
        int offset = block * segment.getBlockSize(stage) + axis % STAGE_AXIS_COUNT * BLOCK_ROW_COUNT;
        if (CodeSegment.isPacked(stage)) {
            KERNELS.encodeColumn(cells, unpackedCodes, 0);
            CodePacking.packColumn(unpackedCodes, stages, stage, offset);
        } else {
            KERNELS.encodeColumn(cells, stages[stage], offset);
        }
    }

    private void storeCellRange(int block, int axis) {
        long usedCells = 0;
        for (float cell : cells) {
            usedCells |= 1L << (Float.floatToRawIntBits(cell) & CodeGrid.CODE_MASK);
        }
        segment.setCellRange(block, axis, usedCells);
    }
}
