package org.gngtree.core.codes;

/** Bounds the distances from a vector by the triangle inequality: the distance to a row's decoded point, plus or minus its error. */
final class VectorScan extends ProbeScan {
    private final double inverseScale;

    VectorScan(TileReader tile, CandidateSink sink, float[] vector) {
        super(tile, sink, tile.segment.normalization.normalizeVector(vector));
        inverseScale = 1 / tile.segment.normalization.scale();
    }

    @Override
    double getRadius() {
        return Math.sqrt(Math.max(0, sink.getLimit())) * tile.segment.normalization.scale();
    }

    @Override
    void offerRows(int blockInTile, long rows) {
        for (long remaining = rows; remaining != 0; remaining &= remaining - 1) {
            offerRow(blockInTile * CodeSegment.BLOCK_ROW_COUNT + Long.numberOfTrailingZeros(remaining));
        }
    }

    private void offerRow(int rowInTile) {
        int row = tile.getFirstRow() + rowInTile;
        double error = tile.segment.getError(row);
        double estimate = Math.sqrt(
                ScanKernels.SELECTED.measurePositions(tile.segment.grid, tile.readPositions(rowInTile), filter.point));
        error += filter.computeMargin(estimate + error);
        double lower = estimate > error ? (estimate - error) * inverseScale : 0;
        if (lower * lower <= sink.getLimit()) {
            boolean mayBeClamped = filter.pointNorm >= Normalization.MAX_COORDINATE;
            double upper = mayBeClamped ? Double.POSITIVE_INFINITY : (estimate + error) * inverseScale;
            sink.offerRow(row, lower * lower, upper * upper);
        }
    }
}
