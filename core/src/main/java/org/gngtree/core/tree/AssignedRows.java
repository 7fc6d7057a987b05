package org.gngtree.core.tree;

import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;

/** Rows with the node of the upper tree that each has reached: {@code treeNodeIds[i]} belongs to row i. */
public record AssignedRows(RowBlock rows, int[] treeNodeIds) {
    public static AssignedRows createAtRoot(RowBlock rows) {
        return new AssignedRows(rows, new int[rows.getRowCount()]);
    }

    /** Moves the rows down through {@code levels}, by changing {@code treeNodeIds}. */
    public void applyLevels(List<Level> levels) {
        levels.forEach(level -> level.assignRows(rows, treeNodeIds));
    }

    /** Groups all rows by their tree node, whose id is below {@code treeNodeCount}. */
    public GroupedRows groupByNode(int treeNodeCount) {
        return new GroupedRows(rows, RowGroups.sort(treeNodeIds, treeNodeCount, 0));
    }
}
