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
    private static final EncoderKernels KERNELS = EncoderKernels.SELECTED;
    private static final int ROWS_PER_SAMPLE_ROW = 16;
    private static final int MIN_SAMPLE_ROW_COUNT = 256;
    private static final int MAX_SAMPLE_ROW_COUNT = 1024;

    /** A grid that is fitted to normally distributed rows has a third of this {@link #measureRelativeError}. */
    private static final double MAX_RELATIVE_ERROR = 0.06;

    /** Exceeds the relative difference between the roots of two float32 sums of the same 2,048 squares. */
    private static final float SUM_MARGIN = 0x1p-12f;

    private final CodeSegment segment;
    private final int dimension;
    private final boolean isExactInFloat32;
    /** For each group of axes, the rows of the current block. */
    private final float[][] normalizedTiles;
    /** For each group of axes, the rotated rows of the block, and after quantization the offsets of their decoded points. */
    private final float[][] tiles;

    private final EncoderKernels.Cells cells = new EncoderKernels.Cells();
    private final float[] squaredErrors = new float[BLOCK_ROW_COUNT];
    private final float[] axisErrors = new float[BLOCK_ROW_COUNT];
    private final int[] rowOffsets = new int[EncoderKernels.PROJECTED_ROW_COUNT];
    private final RowSorter sorter = new RowSorter();
    /** A tile of the offsets of decoded points from their rows, along the input axes. Empty unless the segment gets axis errors. */
    private float[] inputOffsets = {};

    private int addedRowCount;

    SegmentEncoder(CodeSegment segment) {
        this.segment = segment;
        dimension = segment.basis.dimension;
        isExactInFloat32 = segment.normalization.isExactInFloat32();
        tiles = new float[Math.ceilDiv(dimension, GROUP_AXIS_COUNT)][EncoderKernels.TILE_SIZE];
        normalizedTiles = new float[tiles.length][EncoderKernels.TILE_SIZE];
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
            squaredErrors[row] = encoder.computeSquaredError(row);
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
        inputOffsets = new float[EncoderKernels.TILE_SIZE];
        segment.allocateAxisErrors();
    }

    /** Encodes the next rows of the segment. */
    public void addRows(RowBlock rows) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            // Copies of the segment's last row fill its block.
            do {
                loadRow(rows, row, addedRowCount++ % BLOCK_ROW_COUNT);
            } while (addedRowCount >= segment.getRowCount() && addedRowCount % BLOCK_ROW_COUNT != 0);
            if (addedRowCount % BLOCK_ROW_COUNT == 0) {
                encodeBlock(addedRowCount / BLOCK_ROW_COUNT - 1);
            }
        }
    }

    /** Returns the {@code rowIndexes} of {@code rows} in the order in which the next {@link #addRows} should receive them. */
    public int[] sortRows(RowBlock rows, int[] rowIndexes) {
        float[] points = sorter.allocatePoints(rowIndexes.length);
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
            for (int row = 0; row < rowCount; row++) {
                loadRow(rows, sampleRows[start + row], row);
            }
            for (int firstAxis = 0; firstAxis < dimension; firstAxis += GROUP_AXIS_COUNT) {
                rotateGroup(firstAxis);
            }
            for (int row = 0; row < rowCount; row++) {
                addSquares(row, squareSums, maxSquares);
            }
        }
        for (int axis = 0; axis < dimension; axis++) {
            segment.grid.fitAxis(axis, Math.sqrt(squareSums[axis] / sampleRows.length), Math.sqrt(maxSquares[axis]));
        }
    }

    private void addSquares(int row, float[] squareSums, float[] maxSquares) {
        for (int axis = 0; axis < dimension; axis++) {
            float coordinate = getTileValue(row, axis);
            squareSums[axis] += coordinate * coordinate;
            maxSquares[axis] = Math.max(maxSquares[axis], coordinate * coordinate);
        }
    }

    private float getTileValue(int row, int axis) {
        return tiles[axis / GROUP_AXIS_COUNT][row * GROUP_AXIS_COUNT + axis % GROUP_AXIS_COUNT];
    }

    private void encodeBlock(int block) {
        Arrays.fill(squaredErrors, 0);
        Arrays.fill(axisErrors, 0);
        for (int firstAxis = 0; firstAxis < dimension; firstAxis += GROUP_AXIS_COUNT) {
            encodeGroup(block, firstAxis);
        }
        int firstRow = block * BLOCK_ROW_COUNT;
        int rowCount = Math.min(BLOCK_ROW_COUNT, segment.getRowCount() - firstRow);
        for (int row = 0; row < rowCount; row++) {
            segment.setError(firstRow + row, resolveError(row));
            if (inputOffsets.length > 0) {
                segment.setAxisError(firstRow + row, axisErrors[row]);
            }
        }
    }

    private void encodeGroup(int block, int firstAxis) {
        int axisCount = segment.basis.getGroupEnd(firstAxis) - firstAxis;
        float[] tile = rotateGroup(firstAxis);
        KERNELS.quantizeTile(segment.grid, firstAxis, axisCount, tile, cells);
        KERNELS.addSquares(tile, squaredErrors);
        if (inputOffsets.length > 0) {
            // In a partial group, the unused axes keep offsets of the previous group, which raise no maximum.
            KERNELS.multiplyTile(segment.basis.inverseWeights, firstAxis, axisCount, tile, inputOffsets);
            KERNELS.raiseMagnitudes(inputOffsets, axisErrors);
        }
        for (int axis = firstAxis; axis < firstAxis + Math.min(axisCount, EncoderKernels.PACKED_AXIS); axis++) {
            storeColumn(block, axis, axisCount);
        }
    }

    /** Returns a value with the error byte of the root of {@link #computeSquaredError}, which it calls only near a boundary between two bytes. */
    private float resolveError(int row) {
        float estimate = (float) Math.sqrt(squaredErrors[row]);
        return CodeSegment.encodeError(estimate * (1 - SUM_MARGIN))
                        == CodeSegment.encodeError(estimate * (1 + SUM_MARGIN))
                ? estimate
                : (float) Math.sqrt(computeSquaredError(row));
    }

    /** Sums in axis order, which defines the stored error on every machine. */
    private float computeSquaredError(int row) {
        float sum = 0;
        for (int axis = 0; axis < dimension; axis++) {
            float offset = getTileValue(row, axis);
            sum = Math.fma(offset, offset, sum);
        }
        return sum;
    }

    private void loadRow(RowBlock rows, int row, int rowInBlock) {
        for (int group = 0; group < tiles.length; group++) {
            int firstAxis = group * GROUP_AXIS_COUNT;
            int axisCount = segment.basis.getGroupEnd(firstAxis) - firstAxis;
            int targetOffset = rowInBlock * GROUP_AXIS_COUNT;
            if (isExactInFloat32) {
                KERNELS.normalizeAxes(
                        segment.normalization,
                        rows.getValues(),
                        row * dimension,
                        firstAxis,
                        axisCount,
                        normalizedTiles[group],
                        targetOffset);
            } else {
                segment.normalization.normalizeAxes(
                        rows.getValues(), row * dimension, firstAxis, axisCount, normalizedTiles[group], targetOffset);
            }
        }
    }

    /** Fills and returns the tile of the group at {@code firstAxis}. */
    private float[] rotateGroup(int firstAxis) {
        int group = firstAxis / GROUP_AXIS_COUNT;
        int axisCount = segment.basis.getGroupEnd(firstAxis) - firstAxis;
        KERNELS.multiplyTile(segment.basis.weights, firstAxis, axisCount, normalizedTiles[group], tiles[group]);
        return tiles[group];
    }

    private void storeColumn(int block, int axis, int groupAxisCount) {
        int stage = axis / STAGE_AXIS_COUNT;
        int offset = block * segment.getBlockSize(stage) + axis % STAGE_AXIS_COUNT * BLOCK_ROW_COUNT;
        cells.copyColumn(axis % GROUP_AXIS_COUNT, groupAxisCount, segment.getHeapColumns()[stage], offset);
        if (stage == 0) {
            segment.setCellRange(block, axis, cells.minCells()[axis], cells.maxCells()[axis]);
        }
    }
}
