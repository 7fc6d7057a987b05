package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.stream.IntStream;
import org.gngtree.core.filter.ReferenceDistance;

/**
 * Filters rows by a box if the basis is a permutation, or else by the ball around it,
 * and decodes the remaining blocks. A row is excluded if its decoded point, rotated back, is
 * farther outside an interval than the row's axis error. One axis of a block costs as much as all axes of one row, so a block is first
 * tested on the few axes that excluded the most rows of earlier blocks, and only the remaining rows on all axes.
 */
final class BoxScan extends ProbeScan {
    private static final int MAX_SELECTIVE_AXIS_COUNT = 6;
    /** Fewer rows are cheaper to test one by one. */
    private static final int MIN_BLOCK_TEST_ROW_COUNT = 2;

    /** The normalized corners. */
    private final float[] lower;

    private final float[] upper;
    private final double radius;
    private final float maxDecodedNorm;
    /** The axes whose intervals can exclude a row. */
    private final int[] boundedAxes;

    private final int[] selectiveAxes = new int[MAX_SELECTIVE_AXIS_COUNT];
    private int selectiveAxisCount;
    /** By lane of the current block, with the rounding margin. */
    private final float[] errors = new float[BLOCK_ROW_COUNT];

    private final float[] rotatedRow;
    private final float[] restoredRow;

    BoxScan(TileReader tile, CodeProbe probe, CandidateSink sink) {
        super(tile, probe, sink);
        lower = segment.normalization.normalizeVector(probe.lower);
        upper = segment.normalization.normalizeVector(probe.upper);
        radius = segment.basis.isPermutation
                ? 0
                : Math.sqrt(ReferenceDistance.computeSquaredDistance(lower, upper, 0)) / 2;
        maxDecodedNorm = segment.grid.computeMaxNorm();
        float maxCoordinate = maxDecodedNorm
                + CodeSegment.MAX_FINITE_ERROR
                + CodeSegment.computeMargin(CodeSegment.MAX_FINITE_ERROR, maxDecodedNorm);
        boundedAxes = IntStream.range(0, lower.length)
                .filter(axis -> lower[axis] >= -maxCoordinate || upper[axis] <= maxCoordinate)
                .toArray();
        rotatedRow = new float[lower.length];
        restoredRow = new float[CodeBasis.padDimension(lower.length)];
    }

    @Override
    double getRadius() {
        return radius;
    }

    @Override
    void offerRows(int blockInTile, long rows) {
        int firstRow = tile.getFirstRow() + blockInTile * BLOCK_ROW_COUNT;
        if (!sink.acceptsRows(
                firstRow + Long.numberOfTrailingZeros(rows), firstRow + Long.SIZE - Long.numberOfLeadingZeros(rows))) {
            return;
        }
        for (long remaining = rows; remaining != 0; remaining &= remaining - 1) {
            int row = Long.numberOfTrailingZeros(remaining);
            errors[BlockKernels.getLane(row)] = segment.computeAxisBound(firstRow + row, maxDecodedNorm);
        }
        float[] block = tile.decodeBlock(blockInTile);
        long survivors = testSelectiveAxes(block, rows);
        while (survivors != 0) {
            int row = Long.numberOfTrailingZeros(survivors);
            int lane = BlockKernels.getLane(row);
            survivors &= survivors - 1;
            int axis = findFarthestAxis(block, lane);
            float excess = axis < 0 ? Float.NEGATIVE_INFINITY : computeExcess(axis);
            if (excess <= errors[lane]) {
                sink.offerRow(firstRow + row, 0, excess < -errors[lane] ? 0 : Double.POSITIVE_INFINITY);
            } else if (Long.bitCount(survivors) >= MIN_BLOCK_TEST_ROW_COUNT) {
                selectiveAxisCount = Math.min(MAX_SELECTIVE_AXIS_COUNT, selectiveAxisCount + 1);
                selectiveAxes[selectiveAxisCount - 1] = axis;
                survivors &= ~findOutsideRows(block, axis);
            }
        }
    }

    /** Returns the remaining rows. An axis that excludes more than its predecessor changes rank with it. */
    private long testSelectiveAxes(float[] block, long rows) {
        long survivors = rows;
        int previousCount = BLOCK_ROW_COUNT;
        for (int rank = 0; rank < selectiveAxisCount && Long.bitCount(survivors) >= MIN_BLOCK_TEST_ROW_COUNT; rank++) {
            int axis = selectiveAxes[rank];
            long outside = rows & findOutsideRows(block, axis);
            survivors &= ~outside;
            if (Long.bitCount(outside) > previousCount) {
                selectiveAxes[rank] = selectiveAxes[rank - 1];
                selectiveAxes[rank - 1] = axis;
            } else {
                previousCount = Long.bitCount(outside);
            }
        }
        return survivors;
    }

    private long findOutsideRows(float[] block, int axis) {
        return BlockKernels.getRowMask(
                BlockKernels.SELECTED.findOutsideLanes(segment.basis, axis, block, lower[axis], upper[axis], errors));
    }

    /** Restores one row, and returns its axis with the largest excess, or -1 if no axis is bounded. */
    private int findFarthestAxis(float[] block, int lane) {
        if (boundedAxes.length == 0) {
            return -1;
        }
        segment.basis.restoreLane(block, lane, rotatedRow, restoredRow);
        int farthestAxis = -1;
        float maxExcess = Float.NEGATIVE_INFINITY;
        for (int axis : boundedAxes) {
            float excess = computeExcess(axis);
            if (excess > maxExcess) {
                maxExcess = excess;
                farthestAxis = axis;
            }
        }
        return farthestAxis;
    }

    /** Returns the signed distance of the restored row from an interval, which is negative inside it. */
    private float computeExcess(int axis) {
        return Math.max(lower[axis] - restoredRow[axis], restoredRow[axis] - upper[axis]);
    }
}
