package org.gngtree.core.tree;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Kernels;

/** An axis-aligned box with inclusive bounds. The arrays are shared and must not be modified. */
public record Hyperbox(float[] lower, float[] upper) {
    /** Returns the smallest box that contains {@code rowCount} consecutive rows, of which there is at least one. */
    public static Hyperbox ofRows(RowBlock rows, int firstRow, int rowCount) {
        int dimension = rows.getDimension();
        float[] lower = Arrays.copyOfRange(rows.getValues(), firstRow * dimension, (firstRow + 1) * dimension);
        float[] upper = lower.clone();
        Kernels.extendBounds(rows.getValues(), firstRow, rowCount, lower, upper);
        return new Hyperbox(lower, upper);
    }

    /** Returns the smallest box that contains this box and {@code other}. */
    public Hyperbox merge(Hyperbox other) {
        float[] mergedLower = lower.clone();
        float[] mergedUpper = upper.clone();
        Kernels.extendBounds(other.lower, 0, 1, mergedLower, mergedUpper);
        Kernels.extendBounds(other.upper, 0, 1, mergedLower, mergedUpper);
        return new Hyperbox(mergedLower, mergedUpper);
    }
}
