package org.gngtree.core.tree;

import org.gngtree.core.data.RowBlock;

/**
 * The complete tree below one unsplit node of the upper tree.
 *
 * @param rows the rows in leaf order, with ids ascending within each leaf; must not be modified
 */
public record Subtree(TreeNode root, RowBlock rows) {}
