package org.gngtree.core.codes;

import java.util.Arrays;
import org.gngtree.core.filter.ReferenceDistance;

/**
 * Filters rows by the ball around a box, and then rotates each remaining decoded point back, one input axis at a time, until it is
 * farther outside that axis' interval than the row's error.
 */
final class BoxScan extends ProbeScan {
    private final float[] lower;
    private final float[] upper;
    private final double radius;
    /** The order of the tests. An axis moves forward when it excludes a row. */
    private final int[] axes;

    /** The corners are normalized. */
    BoxScan(TileReader tile, CandidateSink sink, float[] lower, float[] upper) {
        super(tile, sink, computeCentre(lower, upper));
        this.lower = lower;
        this.upper = upper;
        radius = Math.sqrt(ReferenceDistance.computeSquaredDistance(lower, upper, 0)) / 2;
        axes = new int[lower.length];
        Arrays.setAll(axes, axis -> axis);
    }

    private static float[] computeCentre(float[] lower, float[] upper) {
        float[] centre = new float[lower.length];
        for (int axis = 0; axis < centre.length; axis++) {
            centre[axis] = (lower[axis] + upper[axis]) / 2;
        }
        return centre;
    }

    @Override
    double getRadius() {
        return radius;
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
        float[] decoded = tile.readPositions(rowInTile);
        double estimate =
                Math.sqrt(ScanKernels.SELECTED.decodeAndMeasure(tile.segment.grid, decoded, new float[decoded.length]));
        error += 0x1p-12 * (estimate + error);
        boolean isInside = true;
        for (int rank = 0; rank < axes.length; rank++) {
            int axis = axes[rank];
            double coordinate = ScanKernels.SELECTED.restoreCoordinate(tile.segment.basis.weights, axis, decoded);
            double excess = Math.max(lower[axis] - coordinate, coordinate - upper[axis]);
            if (excess > error) {
                axes[rank] = axes[rank / 2];
                axes[rank / 2] = axis;
                return;
            }
            isInside &= excess < -error;
        }
        sink.offerRow(row, 0, isInside ? 0 : Double.POSITIVE_INFINITY);
    }
}
