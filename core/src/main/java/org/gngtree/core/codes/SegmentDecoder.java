package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.Arrays;

/**
 * Decodes the rows of a {@link CodeSegment}, in order, to points in the input space. It rotates a whole block at once, because the sums of a
 * single row wait for each other. Not thread-safe.
 */
public final class SegmentDecoder implements AutoCloseable {
    private final CodeSegment segment;
    private final TileReader tile;
    private final float maxDecodedNorm;
    private final double inverseScale;

    /** One group of axes of the current block, as a tile of {@link EncoderKernels}, before and after the inverse rotation. */
    private final float[] rotatedRows = new float[EncoderKernels.TILE_SIZE];

    private final float[] restoredRows = new float[EncoderKernels.TILE_SIZE];

    /** The points of the current block, and the largest magnitude of each. */
    private final float[][] points;

    private final float[] magnitudes = new float[BLOCK_ROW_COUNT];
    private int nextRow;

    public SegmentDecoder(CodeSegment segment) {
        this.segment = segment;
        tile = TileReader.openSegment(segment);
        maxDecodedNorm = segment.grid.computeMaxNorm();
        inverseScale = 1 / segment.normalization.scale();
        points = new float[BLOCK_ROW_COUNT][segment.basis.dimension];
    }

    /** Returns the next row's finite point, in a buffer that a later call overwrites. */
    public float[] decodeNextRow() {
        int row = nextRow++;
        if (row % TileReader.TILE_ROW_COUNT == 0) {
            tile.selectTile(row / TileReader.TILE_ROW_COUNT);
        }
        if (row % BLOCK_ROW_COUNT == 0) {
            restoreBlock(tile.decodeBlock(row % TileReader.TILE_ROW_COUNT / BLOCK_ROW_COUNT));
        }
        return points[row % BLOCK_ROW_COUNT];
    }

    /** Returns an upper bound, possibly infinite, of the difference between the last point and its row on any axis. */
    public double getError() {
        int row = nextRow - 1;
        return segment.computeAxisBound(row, maxDecodedNorm) * inverseScale
                + Math.ulp(magnitudes[row % BLOCK_ROW_COUNT]);
    }

    @Override
    public void close() {
        tile.close();
    }

    private void restoreBlock(float[] block) {
        CodeBasis basis = segment.basis;
        Arrays.fill(magnitudes, 0);
        for (int firstAxis = 0; firstAxis < basis.dimension; firstAxis += GROUP_AXIS_COUNT) {
            int axisCount = basis.getGroupEnd(firstAxis) - firstAxis;
            for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
                gatherRow(block, firstAxis * BLOCK_ROW_COUNT + BlockKernels.getLane(row), axisCount, row);
            }
            EncoderKernels.SELECTED.multiplyTile(basis.inverseWeights, firstAxis, axisCount, rotatedRows, restoredRows);
            for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
                denormalizeRow(row, firstAxis, axisCount);
            }
            EncoderKernels.SELECTED.raiseMagnitudes(restoredRows, magnitudes);
        }
        for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
            if (Float.isInfinite(magnitudes[row])) {
                clampRow(row);
            }
        }
    }

    private void gatherRow(float[] block, int offset, int axisCount, int row) {
        for (int axis = 0; axis < axisCount; axis++) {
            rotatedRows[row * GROUP_AXIS_COUNT + axis] = block[offset + axis * BLOCK_ROW_COUNT];
        }
    }

    private void denormalizeRow(int row, int firstAxis, int axisCount) {
        int offset = row * GROUP_AXIS_COUNT;
        float[] centre = segment.normalization.centre();
        for (int axis = 0; axis < axisCount; axis++) {
            restoredRows[offset + axis] =
                    (float) (restoredRows[offset + axis] * inverseScale + centre[firstAxis + axis]);
        }
        System.arraycopy(restoredRows, offset, points[row], firstAxis, axisCount);
    }

    /** Rows are finite, so clamping only moves the point towards its row. */
    private void clampRow(int row) {
        for (int axis = 0; axis < points[row].length; axis++) {
            points[row][axis] = Math.clamp(points[row][axis], -Float.MAX_VALUE, Float.MAX_VALUE);
        }
        magnitudes[row] = Float.MAX_VALUE;
    }
}
