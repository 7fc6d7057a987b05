package org.gngtree.core.filter;

import org.gngtree.core.tree.Hyperbox;

/**
 * The filter of kNN and radius queries.
 *
 * <p>A row's lower bound is the squared distance from the ball's centre to the row's cell. Lengths are scaled per leaf
 * so that the squared radius becomes at most 254. The first stage sums 8-bit table entries with saturation; the second
 * recomputes the bound of a survivor in float32. Scaled lengths are below 2^25, so nothing overflows, and the margins
 * cover rounding and underflow.
 */
public final class BallFilter implements LeafFilter {
    private static final double MAX_SCALED_LIMIT = FilterKernels.MAX_TABLE_ENTRY - 1;

    /** The scale is capped, so that the leaf's scaled radius is at most 2^20 times the square root of the limit above. */
    private static final double MIN_LIMIT_PER_SQUARED_RADIUS = 0x1p-40;

    /** Keeps the scale finite for a limit of zero on a leaf of identical rows. A nonzero distance is at least 2^-298. */
    private static final double MIN_LIMIT = 0x1p-400;

    /** A float32 sum of 2,048 squared gaps has a relative error below 2^-12. */
    private static final double RELATIVE_MARGIN = 0x1p-10;

    private static final double UNDERFLOW_MARGIN = 0x1p-20;

    private final float[] vector;
    private final int pairCount;
    private final float[] positions;
    private final float[] cellWidths;
    private final byte[] table;
    private final int[] rowCodes;
    private final float[] cellDistances = new float[2];

    private double inverseSquaredScale;

    public BallFilter(float[] vector) {
        this.vector = vector;
        pairCount = LeafCodes.getBytesPerRow(vector.length);
        positions = new float[2 * pairCount + FilterKernels.ARRAY_PADDING];
        cellWidths = new float[positions.length];
        rowCodes = new int[positions.length];
        table = new byte[2 * pairCount * LeafCodes.CELL_COUNT + FilterKernels.ARRAY_PADDING];
    }

    @Override
    public void filterLeaf(Region leaf, double limit, byte[] codes, int offset, int rowCount, long[] masks) {

        double finiteLimit =
                limit < Double.POSITIVE_INFINITY ? limit : Math.pow(leaf.computeEnclosingRadius(vector), 2);
        FilterKernels.SELECTED.scanBlocks(
                codes, offset, rowCount, pairCount, table, prepareTable(leaf, finiteLimit), masks);
    }

    @Override
    public CellDistance measureCell(byte[] codes, int offset, int stride) {
        LeafCodes.unpackRow(codes, offset, stride, pairCount, rowCodes);
        FilterKernels.SELECTED.measureCell(positions, cellWidths, rowCodes, vector.length, cellDistances);
        return new CellDistance(
                (cellDistances[0] * (1 - RELATIVE_MARGIN) - UNDERFLOW_MARGIN) * inverseSquaredScale,
                cellDistances[1] * inverseSquaredScale);
    }

    /** Returns the largest sum of table entries that a hit can have. */
    private int prepareTable(Region leaf, double limit) {
        double minLimit = Math.max(MIN_LIMIT, leaf.radius() * leaf.radius() * MIN_LIMIT_PER_SQUARED_RADIUS);
        double squaredScale = MAX_SCALED_LIMIT / Math.max(limit, minLimit);
        double scale = Math.sqrt(squaredScale);
        Hyperbox box = leaf.box();
        FilterKernels.SELECTED.scaleDifferences(vector, box.lower(), scale, positions);
        FilterKernels.SELECTED.scaleDifferences(box.upper(), box.lower(), scale / LeafCodes.CELL_COUNT, cellWidths);
        FilterKernels.SELECTED.fillDistanceTable(positions, cellWidths, 2 * pairCount, table);
        inverseSquaredScale = 1 / squaredScale;
        return (int) (limit * squaredScale * (1 + RELATIVE_MARGIN) + UNDERFLOW_MARGIN);
    }
}
