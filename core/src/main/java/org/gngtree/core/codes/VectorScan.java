package org.gngtree.core.codes;

/** Bounds the distances from a vector by the triangle inequality: the distance to a row's decoded point, plus or minus its error. */
final class VectorScan extends ProbeScan {
    private final double inverseScale;

    VectorScan(TileReader tile, CodeProbe probe, CandidateSink sink) {
        super(tile, probe, sink);
        inverseScale = 1 / segment.normalization.scale();
    }

    @Override
    double getRadius() {
        return Math.sqrt(Math.max(0, sink.getLimit())) * segment.normalization.scale();
    }

    @Override
    void offerRows(int blockInTile, long rows) {
        boolean isDense = tile.shouldDecodeBlock(blockInTile, Long.bitCount(rows));
        if (isDense) {
            BlockKernels.SELECTED.measureLanes(tile.decodeBlock(blockInTile), filter.lower, tile.squaredDistances);
        }
        for (long remaining = rows; remaining != 0; remaining &= remaining - 1) {
            int rowInBlock = Long.numberOfTrailingZeros(remaining);
            int rowInTile = blockInTile * CodeSegment.BLOCK_ROW_COUNT + rowInBlock;
            float squaredEstimate = isDense
                    ? tile.squaredDistances[BlockKernels.getLane(rowInBlock)]
                    : ScanKernels.SELECTED.measurePositions(segment.grid, tile.readPositions(rowInTile), filter.lower);
            offerRow(tile.getFirstRow() + rowInTile, Math.sqrt(squaredEstimate));
        }
    }

    private void offerRow(int row, double estimate) {
        double error = segment.getError(row);
        error += filter.computeMargin(estimate + error);
        double lower = estimate > error ? (estimate - error) * inverseScale : 0;
        if (lower * lower <= sink.getLimit()) {
            boolean mayBeClamped = filter.pointNorm >= Normalization.MAX_COORDINATE;
            double upper = mayBeClamped ? Double.POSITIVE_INFINITY : (estimate + error) * inverseScale;
            sink.offerRow(row, lower * lower, upper * upper);
        }
    }
}
