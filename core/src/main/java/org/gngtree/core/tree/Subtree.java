package org.gngtree.core.tree;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.kernel.Kernels;

/**
 * The complete tree below one unsplit node of the upper tree.
 *
 * @param rows must not be modified
 * @param rowOrder the indexes of {@code rows} in leaf order, with ids ascending within each leaf
 */
public record Subtree(TreeNode root, RowBlock rows, int[] rowOrder) {
    /** Creates a subtree whose {@code rows} are in leaf order. */
    public Subtree(TreeNode root, RowBlock rows) {
        this(root, rows, RowGroups.createRange(0, rows.getRowCount()));
    }

    /** Replaces the contents of {@code destination} with the rows of {@code node} in leaf order, and returns it. */
    public RowBlock copyRows(TreeNode node, RowBlock destination) {
        destination.clear();
        Kernels.gatherRows(rows, rowOrder, node.firstRow(), node.firstRow() + node.rowCount(), destination);
        return destination;
    }

    /** Returns at most {@code maxRowCount} evenly spaced rows of {@code node}, in leaf order. */
    public RowBlock sampleRows(TreeNode node, int maxRowCount) {
        int sampleRowCount = Math.min(node.rowCount(), maxRowCount);
        RowBlock sample = new RowBlock(rows.getDimension(), sampleRowCount);
        for (int index = 0; index < sampleRowCount; index++) {
            sample.addRow(rows, rowOrder[node.firstRow() + (int) ((long) index * node.rowCount() / sampleRowCount)]);
        }
        return sample;
    }
}
