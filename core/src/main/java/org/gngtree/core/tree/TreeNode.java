package org.gngtree.core.tree;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.Splitter;
import org.jspecify.annotations.Nullable;

/**
 * A non-empty node of a {@link Subtree}. Its rows are consecutive in the subtree's row order.
 *
 * @param childIndex the index that the parent's splitter assigns to this node's rows; 0 for the root of a subtree
 * @param box the smallest hyperbox that contains the rows
 * @param hash see {@link TreeHash}
 * @param splitter null for a leaf
 * @param children the non-empty children by ascending child index, which is also their row order; empty for a leaf
 */
public record TreeNode(
        int childIndex,
        int firstRow,
        int rowCount,
        Hyperbox box,
        byte[] hash,
        @Nullable Splitter splitter,
        List<TreeNode> children) {

    /** Creates a leaf of consecutive rows of a block that is in leaf order. They must be in id order. */
    public static TreeNode createLeaf(int childIndex, RowBlock rows, int firstRow, int rowCount) {
        LeafAccumulator leaf = new LeafAccumulator(rows.getDimension());
        leaf.addRows(rows, firstRow, rowCount);
        return leaf.toLeaf(childIndex, firstRow);
    }

    /** Creates the parent of {@code children}, which has at least one element. */
    public static TreeNode createInnerNode(int childIndex, Splitter splitter, List<TreeNode> children) {
        byte[][] childHashes = new byte[splitter.getChildCount()][];
        Hyperbox box = children.getFirst().box();
        int rowCount = 0;
        for (TreeNode child : children) {
            childHashes[child.childIndex()] = child.hash();
            box = box.merge(child.box());
            rowCount += child.rowCount();
        }
        byte[] hash = TreeHash.hashInnerNode(splitter, index -> childHashes[index]);
        return new TreeNode(
                childIndex, children.getFirst().firstRow(), rowCount, box, hash, splitter, List.copyOf(children));
    }

    public boolean isLeaf() {
        return splitter == null;
    }

    /** Returns the leaves at or below this node in row order. */
    public List<TreeNode> getLeaves() {
        List<TreeNode> leaves = new ArrayList<>();
        collectLeaves(leaves);
        return leaves;
    }

    private void collectLeaves(List<TreeNode> leaves) {
        if (isLeaf()) {
            leaves.add(this);
        }
        for (TreeNode child : children) {
            child.collectLeaves(leaves);
        }
    }
}
