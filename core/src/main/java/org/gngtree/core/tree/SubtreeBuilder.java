package org.gngtree.core.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TreeParameters;

/**
 * Builds the tree below one node from all of its rows, on the calling thread. The rows are partitioned in place, so
 * the additional memory is about 16 bytes per row.
 */
public final class SubtreeBuilder {
    private final TreeParameters parameters;
    private final RowBlock rows;

    private SubtreeBuilder(TreeParameters parameters, RowBlock rows) {
        this.parameters = parameters;
        this.rows = rows;
    }

    /**
     * Builds the subtree of {@code spec}. The result does not depend on the order of {@code rows}.
     *
     * @param rows reordered in place and referenced by the result, so the caller must not modify the block afterwards
     * @throws IllegalArgumentException if the row count or the id range differs from {@code spec}, or an id repeats
     */
    public static Subtree build(TreeParameters parameters, NodeSpec spec, RowBlock rows) {
        int rowCount = rows.getRowCount();
        if (rowCount == 0 || rowCount != spec.rowCount()) {
            throw new IllegalArgumentException("a subtree needs at least one row and the " + spec.rowCount()
                    + " rows of its spec, got " + rowCount);
        }
        RowOrder.sortById(rows, spec);
        long[] ids = rows.getIds();
        if (RowOrder.findDescent(rows) != rowCount || ids[0] != spec.minId() || ids[rowCount - 1] != spec.maxId()) {
            throw new IllegalArgumentException(
                    "row ids must be distinct, with minimum " + spec.minId() + " and maximum " + spec.maxId());
        }
        return new Subtree(new SubtreeBuilder(parameters, rows).buildNode(0, spec, 0), rows);
    }

    /** Builds the node whose rows start at {@code firstRow} and are in id order. */
    private TreeNode buildNode(int childIndex, NodeSpec spec, int firstRow) {
        int rowCount = (int) spec.rowCount();
        if (rowCount <= parameters.leafSize()) {
            return TreeNode.createLeaf(childIndex, rows, firstRow, rowCount);
        }
        Splitter splitter = GngState.train(parameters, spec, rows, firstRow, rowCount);
        int[] childIndexes = new int[rowCount];
        splitter.assignRows(rows, IntStream.range(firstRow, firstRow + rowCount).toArray(), 0, rowCount, childIndexes);
        RowGroups groups = RowGroups.sort(childIndexes, splitter.getChildCount(), firstRow);
        RowOrder.permute(rows, firstRow, groups.getRowIndexes());
        List<TreeNode> children = new ArrayList<>();
        for (int child = 0; child < splitter.getChildCount(); child++) {
            int start = firstRow + groups.getStart(child);
            int end = firstRow + groups.getStart(child + 1);
            if (start < end) {
                NodeSpec childSpec = spec.createChild(child, end - start, rows.getIds()[start], rows.getIds()[end - 1]);
                children.add(buildNode(child, childSpec, start));
            }
        }
        return TreeNode.createInnerNode(childIndex, splitter, children);
    }
}
