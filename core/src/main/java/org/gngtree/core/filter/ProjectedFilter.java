package org.gngtree.core.filter;

import org.jspecify.annotations.Nullable;

/**
 * Excludes leaves and rows of one subtree from a ball by their {@link ProjectedCodes}, and never excludes a matching row.
 * Not thread-safe.
 *
 * <p>The ball's radius is widened by the stretch and the rounding error of the projection. The error is at least 2^-16
 * of every length involved, so scaled lengths stay below 2^22 and float32 suffices.
 */
public final class ProjectedFilter {
    private static final int DIRECTION_COUNT = Projection.DIRECTION_COUNT;

    /** Keeps squared projected distances finite in float32. */
    private static final double MAX_SQUARED_CENTRE_DISTANCE = 0x1p120;

    /** Covers the stretch, which is at most 2^-11, and the relative errors of the reference distance and of the sums. */
    private static final double RADIUS_FACTOR = 1 + 0x1p-9;

    private static final int SCALED_LIMIT = FilterKernels.MAX_TABLE_ENTRY - 1;

    private final ProjectedCodes codes;
    private final float[] point;
    private final double maxError;
    private final float[] lowerBounds;
    private final float[] centreDistances;
    private final float[] positions = new float[2 * DIRECTION_COUNT];
    private final float[] cellWidths = new float[positions.length];
    private final byte[] table = new byte[DIRECTION_COUNT * LeafCodes.CELL_COUNT + FilterKernels.ARRAY_PADDING];
    private double limit = Double.POSITIVE_INFINITY;
    private double projectedLimit = Double.POSITIVE_INFINITY;
    private float scale;

    private ProjectedFilter(ProjectedCodes codes, float[] vector, double squaredCentreDistance) {
        this.codes = codes;
        point = codes.getProjection().projectRows(vector, 0, 1);
        maxError = codes.getProjection().computeMaxError(Math.sqrt(squaredCentreDistance));
        lowerBounds = new float[codes.getLeafCount()];
        centreDistances = new float[lowerBounds.length];
        FilterKernels.SELECTED.measureProjectedBoxes(point, codes.getBounds(), lowerBounds, centreDistances);
    }

    /**
     * Returns a filter without a limit for the ball around {@code vector}, or null if the vector is too far away.
     *
     * @param squaredCentreDistance the result of {@link Region#estimateCentreDistance} for the subtree
     */
    public static @Nullable ProjectedFilter create(ProjectedCodes codes, float[] vector, double squaredCentreDistance) {
        return squaredCentreDistance <= MAX_SQUARED_CENTRE_DISTANCE
                ? new ProjectedFilter(codes, vector, squaredCentreDistance)
                : null;
    }

    /** Keeps the rows whose reference distance is at most {@code newLimit} from now on. */
    public void setLimit(double newLimit) {
        if (newLimit != limit) {
            limit = newLimit;
            double radius = Math.sqrt(limit) * RADIUS_FACTOR + maxError;
            projectedLimit = radius * radius;
            scale = (float) Math.sqrt(SCALED_LIMIT / projectedLimit);
        }
    }

    /** Returns false only if no row of {@code leaf} is within the limit. */
    public boolean acceptsLeaf(int leaf) {
        return lowerBounds[leaf] <= projectedLimit;
    }

    /** Returns a value that is not negative and predicts how near the rows of {@code leaf} are. */
    public float getCentreDistance(int leaf) {
        return centreDistances[leaf];
    }

    /** Sets one mask per code block of {@code leaf} to the rows that may match, and returns whether there are any. */
    public boolean selectRows(int leaf, long[] masks) {
        float[] bounds = codes.getBounds();
        int offset = leaf * ProjectedCodes.BOUNDS_PER_LEAF;
        for (int direction = 0; direction < DIRECTION_COUNT; direction++) {
            float lower = bounds[offset + direction];
            positions[direction] = (point[direction] - lower) * scale;
            cellWidths[direction] =
                    (bounds[offset + DIRECTION_COUNT + direction] - lower) * scale / LeafCodes.CELL_COUNT;
        }
        FilterKernels.SELECTED.fillDistanceTable(positions, cellWidths, DIRECTION_COUNT, table);
        int rowCount = codes.getRowCount(leaf);
        LeafCodes.selectAllRows(rowCount, masks);
        FilterKernels.SELECTED.scanBlocks(
                codes.getCodes(),
                codes.getCodeOffset(leaf),
                rowCount,
                ProjectedCodes.BYTES_PER_ROW,
                table,
                SCALED_LIMIT,
                masks);
        long survivors = 0;
        for (int block = 0; block < LeafCodes.getBlockCount(rowCount); block++) {
            survivors |= masks[block];
        }
        return survivors != 0;
    }
}
