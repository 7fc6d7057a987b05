package org.gngtree.core.tree;

/** What a pass over the rows has counted for each tree node. The id range is asked only for a node that has rows. */
public interface NodeCounts {
    long getRowCount(int treeNodeId);

    long getMinId(int treeNodeId);

    long getMaxId(int treeNodeId);
}
