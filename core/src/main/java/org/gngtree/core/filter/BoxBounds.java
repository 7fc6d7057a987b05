package org.gngtree.core.filter;

import org.gngtree.core.tree.Hyperbox;

/** Conservative tests on the hyperbox of a tree node. */
public final class BoxBounds {
    private static final double ROUND_DOWN = 1 - RegionKernels.RELATIVE_ERROR;
    private static final double ROUND_UP = 1 + RegionKernels.RELATIVE_ERROR;

    private BoxBounds() {}

    /**
     * Returns at most the reference distance from {@code vector} to every row in {@code box}. Near {@code limit} it has no
     * rounding margin. The bound of identical rows is then their exact distance, so a tie with the k-th hit is decided by id.
     */
    public static double computeLowerBound(Hyperbox box, float[] vector, double limit) {
        double estimate = RegionKernels.SELECTED.estimateSquaredBoxDistance(vector, box.lower(), box.upper());
        return (estimate * ROUND_DOWN > limit || estimate * ROUND_UP < limit)
                ? estimate * ROUND_DOWN
                : ReferenceDistance.computeSquaredBoxDistance(vector, box.lower(), box.upper(), 0);
    }

    /** Returns at least the distance from the point at {@code values[offset]} to every point of {@code box}. */
    public static double computeEnclosingRadius(Hyperbox box, float[] values, int offset) {
        double sum = 0;
        for (int axis = 0; axis < box.lower().length; axis++) {
            double value = values[offset + axis];
            double gap = Math.max(value - box.lower()[axis], box.upper()[axis] - value);
            sum += gap * gap;
        }
        return Math.sqrt(sum) * ROUND_UP;
    }

    /** Returns whether a point lies in both boxes. The bounds of {@code queryBox} may be inverted. */
    public static boolean intersectsBox(Hyperbox queryBox, Hyperbox box) {
        for (int axis = 0; axis < box.lower().length; axis++) {
            float queryLower = queryBox.lower()[axis];
            float queryUpper = queryBox.upper()[axis];
            if (queryLower > box.upper()[axis] || queryUpper < box.lower()[axis] || queryLower > queryUpper) {
                return false;
            }
        }
        return true;
    }

    public static boolean containsBox(Hyperbox outer, Hyperbox inner) {
        for (int axis = 0; axis < inner.lower().length; axis++) {
            if (inner.lower()[axis] < outer.lower()[axis] || inner.upper()[axis] > outer.upper()[axis]) {
                return false;
            }
        }
        return true;
    }
}
