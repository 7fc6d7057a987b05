package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.GROUP_STAGE_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;
import static org.gngtree.core.codes.ScanKernels.MAX_SUM;
import static org.gngtree.core.codes.TileReader.SLICE_ROW_COUNT;

import org.jspecify.annotations.Nullable;

/**
 * Excludes the rows whose cells are farther than a radius from a point or a box, by summing byte tables of squared gaps. Tables are filled when a stage is first
 * reached, and again after the radius has shrunk.
 */
final class TableFilter {
    private static final ScanKernels KERNELS = ScanKernels.SELECTED;
    /** The radius in table units. Its square is below {@link ScanKernels#MAX_SUM}. */
    private static final double SCALED_RADIUS = 15.96;
    /** No two normalized points are this far apart. */
    private static final double MAX_RADIUS = 0x1p58;

    private static final double REFILL_RADIUS_RATIO = 0.85;
    private static final int MAX_SHIFT = 5;

    /** The rotated corners. For a ball, both are its centre. */
    final float[] lower;

    private final float[] upper;
    /** The norm of the centre of a ball; 0 for a box, whose corners have no rounding error. */
    final double pointNorm;

    /** The cell of {@link #lower} on each axis of stage 0. */
    final byte[] pointCells;

    final Codebook codebook;
    private final int maxShift;
    private final byte[][] tables;
    private double tableRadius = Double.POSITIVE_INFINITY;
    private double lastRadius = Double.POSITIVE_INFINITY;
    private byte @Nullable [] nibbleTables;
    private boolean isBounded;
    /** The largest sum of a row in the ball. */
    private int threshold;

    private int filledStageCount;

    /** Takes over the arrays of {@code previous}, which has the same dimension. */
    private TableFilter(
            Codebook codebook,
            float[] lower,
            float[] upper,
            double pointNorm,
            int maxShift,
            @Nullable TableFilter previous) {
        this.codebook = codebook;
        this.lower = lower;
        this.upper = upper;
        this.pointNorm = pointNorm;
        this.maxShift = maxShift;
        int dimension = codebook.basis.dimension;
        tables = previous == null ? new byte[Math.ceilDiv(dimension, STAGE_AXIS_COUNT)][] : previous.tables;
        pointCells = new byte[Math.min(dimension, STAGE_AXIS_COUNT)];
        for (int axis = 0; axis < pointCells.length; axis++) {
            pointCells[axis] = (byte) codebook.grid.findCell(axis, lower[axis]);
        }
    }

    static TableFilter createForBall(Codebook codebook, float[] normalizedCentre, @Nullable TableFilter previous) {
        float[] point = codebook.basis.rotateVector(normalizedCentre);
        double squaredNorm = 0;
        for (float coordinate : normalizedCentre) {
            squaredNorm += (double) coordinate * coordinate;
        }
        return new TableFilter(codebook, point, point, Math.sqrt(squaredNorm), MAX_SHIFT, previous);
    }

    /**
     * The corners are normalized. If the basis is a permutation, no sum is shifted, so any one axis excludes a row. Otherwise the filter is the ball around
     * the box.
     */
    static TableFilter createForBox(Codebook codebook, float[] lower, float[] upper, @Nullable TableFilter previous) {
        if (codebook.basis.isPermutation) {
            return new TableFilter(
                    codebook, codebook.basis.rotateVector(lower), codebook.basis.rotateVector(upper), 0, 0, previous);
        }
        float[] centre = new float[lower.length];
        for (int axis = 0; axis < centre.length; axis++) {
            centre[axis] = (lower[axis] + upper[axis]) / 2;
        }
        return createForBall(codebook, centre, previous);
    }

    /** Bounds all rounding errors of a normalized {@code distance} from the centre. See {@link SegmentScanner}. */
    double computeMargin(double distance) {
        return SegmentScanner.RELATIVE_MARGIN * (pointNorm + distance) + SegmentScanner.ABSOLUTE_MARGIN;
    }

    /** Sets the normalized radius, which may be infinite. */
    void setRadius(double radius) {
        if (radius == lastRadius) {
            return;
        }
        lastRadius = radius;
        double safeRadius = radius + computeMargin(radius);
        isBounded = safeRadius < MAX_RADIUS;
        if (!isBounded) {
            return;
        }
        if (safeRadius < REFILL_RADIUS_RATIO * tableRadius || safeRadius > tableRadius) {
            tableRadius = safeRadius;
            nibbleTables = null;
            filledStageCount = 0;
            fillTables(0, 0);
        }
        threshold = computeThreshold(safeRadius);
    }

    /** Returns the largest sum that {@link #filterRows} gave a row within {@code radius}, which may have shrunk since. */
    int computeMaxSum(double radius) {
        int reduction = isBounded ? threshold - computeThreshold(radius + computeMargin(radius)) : 0;
        return MAX_SUM - 1 - Math.max(0, reduction);
    }

    private int computeThreshold(double safeRadius) {
        double scaledRadius = SCALED_RADIUS * safeRadius / tableRadius;
        return (int) (scaledRadius * scaledRadius);
    }

    /** Returns whether the radius can exclude a row. Only then are the threshold and the tables valid. */
    boolean isBounded() {
        return isBounded;
    }

    int getThreshold() {
        return threshold;
    }

    /** Returns the result of {@link ScanKernels#coarsenTables} for stage 0. */
    byte[] getNibbleTables() {
        if (nibbleTables == null) {
            nibbleTables = new byte[tables[0].length];
            KERNELS.coarsenTables(tables[0], nibbleTables);
        }
        return nibbleTables;
    }

    /** Returns the tables of stage 0. */
    byte[] getFirstTables() {
        return tables[0];
    }

    /**
     * Returns those of {@code slices} that may have a row in the ball; such a row's sum in {@code tile} is below {@link
     * ScanKernels#MAX_SUM}. The first stage of every group, which has the most variance, is scanned first, then the second, and so on. Requires {@link #isBounded}.
     */
    long filterRows(TileReader tile, long slices) {
        tile.loadStage(0, slices);
        long survivors = KERNELS.scanStage(tile.buffer, 0, tables[0], MAX_SUM - 1 - threshold, 0, slices);
        for (int rank = 1, stage = 0; rank < tables.length && survivors != 0; rank++) {
            stage = stage + GROUP_STAGE_COUNT < tables.length
                    ? stage + GROUP_STAGE_COUNT
                    : stage % GROUP_STAGE_COUNT + 1;
            // Later stages add less, so their tables have finer units and lose less to rounding down.
            int shift = Math.min(maxShift, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(rank + 1));
            if (rank == filledStageCount) {
                fillTables(stage, shift);
            }
            survivors = tile.scanLaterStage(stage, tables[stage], shift, survivors);
        }
        return survivors;
    }

    private void fillTables(int stage, int shift) {
        if (tables[stage] == null) {
            tables[stage] = new byte[STAGE_AXIS_COUNT * SLICE_ROW_COUNT];
        }
        float scale = (float) (SCALED_RADIUS * Math.sqrt(1 << shift) / tableRadius);
        int firstAxis = stage * STAGE_AXIS_COUNT;
        for (int axis = firstAxis; axis < Math.min(codebook.basis.dimension, firstAxis + STAGE_AXIS_COUNT); axis++) {
            KERNELS.fillTable(
                    codebook.grid,
                    axis,
                    lower[axis],
                    upper[axis],
                    scale,
                    tables[stage],
                    (axis - firstAxis) * SLICE_ROW_COUNT);
        }
        filledStageCount++;
    }
}
