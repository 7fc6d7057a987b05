package org.gngtree.core.tree;

import java.util.HashMap;
import java.util.Map;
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

    /** Returns a copy of the rows of each tree node that has any. */
    public Map<Integer, RowBlock> copyGroups() {
        Map<Integer, RowBlock> copies = new HashMap<>();
        for (int treeNodeId = 0; treeNodeId < groups.getGroupCount(); treeNodeId++) {
            if (countRows(treeNodeId) > 0) {
                RowBlock copy = new RowBlock(rows.getDimension(), countRows(treeNodeId));
                appendRows(treeNodeId, copy);
                copies.put(treeNodeId, copy);
            }
        }
        return copies;
    }
}
