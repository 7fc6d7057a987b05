package org.gngtree.core.tree;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.kernel.Kernels;

/** Some rows of a block, grouped by the id of their tree node. */
public record GroupedRows(RowBlock rows, RowGroups groups) {
    public int countRows(int treeNodeId) {
        return groups.getStart(treeNodeId + 1) - groups.getStart(treeNodeId);
    }

    /** Appends the rows of {@code treeNodeId} to {@code destination}, in the order of the block. */
    public void appendRows(int treeNodeId, RowBlock destination) {
        Kernels.gatherRows(
                rows,
                groups.getRowIndexes(),
                groups.getStart(treeNodeId),
                groups.getStart(treeNodeId + 1),
                destination);
    }
}
