package org.gngtree.core.codes;

/** Decodes the rows of a {@link CodeSegment}, in order, to points in the input space. Not thread-safe. */
public final class SegmentDecoder implements AutoCloseable {
    private final CodeSegment segment;
    private final TileReader tile;
    private final float maxDecodedNorm;
    private final float[] rotatedRow;
    private final float[] point;
    private float[] block = {};
    private int nextRow;
    private double error;

    public SegmentDecoder(CodeSegment segment) {
        this.segment = segment;
        tile = TileReader.openSegment(segment);
        maxDecodedNorm = segment.grid.computeMaxNorm();
        rotatedRow = new float[segment.basis.dimension];
        point = new float[CodeBasis.padDimension(rotatedRow.length)];
    }

    /** Returns the next row's finite point, in a buffer that the next call overwrites. */
    public float[] decodeNextRow() {
        int row = nextRow++;
        if (row % TileReader.TILE_ROW_COUNT == 0) {
            tile.selectTile(row / TileReader.TILE_ROW_COUNT);
        }
        if (row % CodeSegment.BLOCK_ROW_COUNT == 0) {
            block = tile.decodeBlock(row % TileReader.TILE_ROW_COUNT / CodeSegment.BLOCK_ROW_COUNT);
        }
        segment.basis.restoreLane(block, BlockKernels.getLane(row % CodeSegment.BLOCK_ROW_COUNT), rotatedRow, point);
        double inverseScale = 1 / segment.normalization.scale();
        int maxMagnitudeBits = 0;
        for (int axis = 0; axis < rotatedRow.length; axis++) {
            float value =
                    (float) (point[axis] * inverseScale + segment.normalization.centre()[axis]);
            // Rows are finite, so clamping only moves the point towards its row.
            point[axis] = Float.isFinite(value) ? value : Math.copySign(Float.MAX_VALUE, value);
            maxMagnitudeBits = Math.max(maxMagnitudeBits, Float.floatToRawIntBits(point[axis]) & Integer.MAX_VALUE);
        }
        error = segment.computeAxisBound(row, maxDecodedNorm) * inverseScale
                + Math.ulp(Float.intBitsToFloat(maxMagnitudeBits));
        return point;
    }

    /** Returns an upper bound, possibly infinite, of the difference between the last point and its row on any axis. */
    public double getError() {
        return error;
    }

    @Override
    public void close() {
        tile.close();
    }
}
