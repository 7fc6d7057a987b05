package org.gngtree.core.tree;

import java.util.List;
import org.gngtree.core.gng.RowGroups;

/** Numbers the unsplit nodes below some levels in depth-first order, in which neighbours have similar rows. Immutable. */
public final class NodeOrder {
    private final int[] rankByNodeId;
    private int rankCount;

    public NodeOrder(List<Level> levels) {
        int treeNodeCount = levels.isEmpty()
                ? 1
                : levels.getLast().getFirstChildNodeId() + levels.getLast().getChildCount();
        int[] firstChildIds = new int[treeNodeCount];
        int[] childCounts = new int[treeNodeCount];
        for (Level level : levels) {
            int childId = level.getFirstChildNodeId();
            for (int index = 0; index < level.getParentNodeIds().length; index++) {
                int parentId = level.getParentNodeIds()[index];
                firstChildIds[parentId] = childId;
                childCounts[parentId] = level.getSplitters().get(index).getChildCount();
                childId += childCounts[parentId];
            }
        }
        rankByNodeId = new int[treeNodeCount];
        assignRanks(UpperTree.ROOT_NODE_ID, firstChildIds, childCounts);
    }

    private void assignRanks(int treeNodeId, int[] firstChildIds, int[] childCounts) {
        rankByNodeId[treeNodeId] = childCounts[treeNodeId] == 0 ? rankCount++ : RowGroups.NO_GROUP;
        for (int child = 0; child < childCounts[treeNodeId]; child++) {
            assignRanks(firstChildIds[treeNodeId] + child, firstChildIds, childCounts);
        }
    }

    public int getTreeNodeCount() {
        return rankByNodeId.length;
    }

    /** Returns the number of unsplit nodes, those without rows included. */
    public int getRankCount() {
        return rankCount;
    }

    public int getRank(int treeNodeId) {
        return rankByNodeId[treeNodeId];
    }

    /** Returns the rank of each of the first {@code count} of {@code treeNodeIds}. */
    public int[] listRanks(int[] treeNodeIds, int count) {
        int[] ranks = new int[count];
        for (int index = 0; index < count; index++) {
            ranks[index] = rankByNodeId[treeNodeIds[index]];
        }
        return ranks;
    }
}
