package org.gngtree.cluster.build.source;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.UpperTree;

/** Finds the rows that some shards of a version hold, by routing them with the version's upper tree. Immutable. */
final class LostRowSelector {
    private final List<Level> levels;

    /** By tree node id, whether a lost subtree is at or below the node. */
    private final boolean[] leadsToLoss;

    LostRowSelector(UpperTree tree, ShardPlan plan, List<Integer> lostShards) {
        levels = tree.getLevels();
        leadsToLoss = new boolean[tree.getTreeNodeCount()];
        for (int subtreeNodeId : lostShards.stream()
                .flatMapToInt(shardIndex -> IntStream.of(plan.getTreeNodeIds(shardIndex)))
                .toArray()) {
            for (int nodeId = subtreeNodeId; nodeId != UpperTree.NO_NODE_ID; nodeId = tree.getParentNodeId(nodeId)) {
                leadsToLoss[nodeId] = true;
            }
        }
    }

    /** Returns the block size from which {@link #selectRows} is efficient. */
    int getPreferredRowCount() {
        return Level.computePreferredRowCount(levels);
    }

    /** Returns the ascending indexes of the lost ones among {@code rows}, all of which the version must have. */
    int[] selectRows(RowBlock rows) {
        int[] treeNodeIds = new int[rows.getRowCount()];
        for (Level level : levels) {
            level.assignRows(rows, treeNodeIds);
            for (int row = 0; row < treeNodeIds.length; row++) {
                // No later level splits NO_NODE_ID.
                if (treeNodeIds[row] != UpperTree.NO_NODE_ID && !leadsToLoss[treeNodeIds[row]]) {
                    treeNodeIds[row] = UpperTree.NO_NODE_ID;
                }
            }
        }
        int lostCount = 0;
        for (int row = 0; row < treeNodeIds.length; row++) {
            if (treeNodeIds[row] != UpperTree.NO_NODE_ID) {
                treeNodeIds[lostCount++] = row;
            }
        }
        return Arrays.copyOf(treeNodeIds, lostCount);
    }
}
