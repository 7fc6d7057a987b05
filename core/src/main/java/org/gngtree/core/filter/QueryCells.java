package org.gngtree.core.filter;

import org.gngtree.core.tree.Hyperbox;

/** The axes on which a query box does not contain a subtree, and its cells on them. Not thread-safe. */
public final class QueryCells {
    final int[] axes;

    /** By index into {@link #axes}. */
    final byte[] lowerCells;

    final byte[] upperCells;
    int axisCount;

    public QueryCells(int dimension) {
        axes = new int[dimension];
        lowerCells = new byte[dimension];
        upperCells = new byte[dimension];
    }

    /** Replaces the contents with the cells of {@code query} for the subtree that has {@code subtreeBox} and {@code grid}. */
    public void encodeQuery(Hyperbox query, Hyperbox subtreeBox, BoxGrid grid) {
        axisCount = 0;
        for (int axis = 0; axis < axes.length; axis++) {
            if (query.lower()[axis] > subtreeBox.lower()[axis]
                    || query.upper()[axis] < subtreeBox.upper()[axis]) {
                lowerCells[axisCount] = grid.findCell(axis, query.lower()[axis]);
                upperCells[axisCount] = grid.findCell(axis, query.upper()[axis]);
                axes[axisCount++] = axis;
            }
        }
    }

    /** Returns an array that starts with the {@link #getAxisCount} axes. It must not be modified. */
    public int[] getAxes() {
        return axes;
    }

    public int getAxisCount() {
        return axisCount;
    }
}
