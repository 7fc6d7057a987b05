package org.gngtree.core.local;

import java.util.Iterator;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.filter.Region;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.jspecify.annotations.Nullable;

/** Sums the squared distance of each row to the mean of its leaf. It receives the leaves in order, and a large one in parts. */
final class SquaredErrorSum implements RowSink {
    private final Iterator<TreeNode> leaves;
    private final RowBlock collectedParts;
    private @Nullable TreeNode incompleteLeaf;
    private double sum;

    SquaredErrorSum(List<Subtree> subtrees, int dimension) {
        leaves = subtrees.stream()
                .flatMap(subtree -> subtree.root().getLeaves().stream())
                .iterator();
        collectedParts = new RowBlock(dimension, 0);
    }

    @Override
    public void addRows(RowBlock rows) {
        TreeNode leaf = incompleteLeaf == null ? leaves.next() : incompleteLeaf;
        RowBlock leafRows = rows;
        if (rows.getRowCount() < leaf.rowCount()) {
            collectedParts.addRows(rows);
            leafRows = collectedParts;
        }
        if (leafRows.getRowCount() < leaf.rowCount()) {
            incompleteLeaf = leaf;
            return;
        }
        sum += Region.computeSquaredError(leafRows, leaf.box());
        collectedParts.clear();
        incompleteLeaf = null;
    }

    double getSum() {
        return sum;
    }
}
