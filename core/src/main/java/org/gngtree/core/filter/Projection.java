package org.gngtree.core.filter;

/**
 * An orthogonal projection of a subtree's rows onto 16 directions through the centre of its region. A projection never
 * lengthens a vector, so the distance between two projected points is a lower bound of the distance between the points,
 * whatever the directions are. Principal directions only make the bound tight. Immutable.
 *
 * <p>Points are projected in float32, with the same bits at every vector width. The limits on the region's radius keep
 * overflow impossible and underflow negligible.
 */
public final class Projection {
    public static final int DIRECTION_COUNT = 16;

    private static final double MIN_RADIUS = 0x1p-40;
    private static final double MAX_RADIUS = 0x1p40;

    /** Bounds the largest eigenvalue of the directions' Gram matrix, which is the square of the largest stretch. */
    private static final double MAX_GRAM_ROW_SUM = 1 + 0x1p-10;

    private final Region region;
    private final float[] basis;

    /** @param basis element {@code 16 * axis + direction}, for {@link #getPaddedDimension} axes */
    Projection(Region region, float[] basis) {
        this.region = region;
        this.basis = basis;
    }

    public static boolean supportsRegion(Region region) {
        return region.radius() >= MIN_RADIUS && region.radius() <= MAX_RADIUS;
    }

    static int getPaddedDimension(int dimension) {
        return Math.ceilDiv(dimension, EncodingKernels.PARTIAL_SUM_COUNT) * EncodingKernels.PARTIAL_SUM_COUNT;
    }

    /** Returns whether the assumptions of {@link #computeMaxError} and of {@link ProjectedFilter} hold. */
    public boolean isValid() {
        for (int direction = 0; direction < DIRECTION_COUNT; direction++) {
            double rowSum = 0;
            for (int other = 0; other < DIRECTION_COUNT; other++) {
                double product = 0;
                for (int offset = 0; offset < basis.length; offset += DIRECTION_COUNT) {
                    product += (double) basis[offset + direction] * basis[offset + other];
                }
                rowSum += Math.abs(product);
            }
            if (!(rowSum <= MAX_GRAM_ROW_SUM)) {
                return false;
            }
        }
        return supportsRegion(region);
    }

    /** Returns the projections of {@code rowCount} consecutive rows of {@code values}, row-major. */
    float[] projectRows(float[] values, int firstRow, int rowCount) {
        float[] projected = new float[rowCount * DIRECTION_COUNT];
        projectRows(values, firstRow, rowCount, projected);
        return projected;
    }

    void projectRows(float[] values, int firstRow, int rowCount, float[] projected) {
        float[] centre = region.centre();
        float[] differences = new float[basis.length / DIRECTION_COUNT];
        for (int row = 0; row < rowCount; row++) {
            EncodingKernels.SELECTED.subtractOrigin(values, (firstRow + row) * centre.length, centre, differences);
            EncodingKernels.SELECTED.projectVector(differences, basis, projected, row * DIRECTION_COUNT);
        }
    }

    /**
     * Bounds the rounding error in the distance between a projected row and a projected query whose distance from the
     * centre is {@code centreDistance}. One coordinate errs by at most (dimension + 2) * 2^-24 times the point's distance
     * from the centre, and 16 coordinates by four times that. The rest covers the float32 arithmetic of the filter.
     */
    double computeMaxError(double centreDistance) {
        return 8 * (region.centre().length + 16) * 0x1p-24 * (region.radius() + centreDistance);
    }

    float[] getBasis() {
        return basis;
    }
}
