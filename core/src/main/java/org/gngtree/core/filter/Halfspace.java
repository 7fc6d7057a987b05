package org.gngtree.core.filter;

/**
 * A half-space that contains a set of rows: {@code normal . (row - origin) >= offset}, where the origin is the query's
 * centre. The normal is a rounded sum of vectors. The array must not be modified.
 *
 * @param termLengthSum the sum of the lengths of those vectors, which bounds the rounding error of the normal
 */
public record Halfspace(double[] normal, double squaredLength, double offset, double termLengthSum) {
    private static final double ROUND_UP = 1 + RegionKernels.RELATIVE_ERROR;

    /** Returns the half-space that contains every point. */
    public static Halfspace createUnbounded(int dimension) {
        return new Halfspace(new double[dimension], 0, 0, 0);
    }

    /** Returns a value that is at most the reference distance from the origin to every row. */
    public double computeLowerBound() {
        double distance = offset / (Math.sqrt(squaredLength) * ROUND_UP + getNormalError());
        return offset > 0 ? distance * distance : 0;
    }

    /**
     * Returns false only if no row is within {@code halfWidths[axis]} of the origin on every axis.
     *
     * @param halfDiagonal the length of {@code halfWidths}
     */
    public boolean intersectsBox(double[] halfWidths, double halfDiagonal) {
        if (offset <= 0) {
            return true;
        }
        double extent = 0;
        for (int axis = 0; axis < normal.length; axis++) {
            extent += Math.abs(normal[axis]) * halfWidths[axis];
        }
        return extent * ROUND_UP + getNormalError() * halfDiagonal >= offset;
    }

    private double getNormalError() {
        return termLengthSum * RegionKernels.RELATIVE_ERROR;
    }
}
