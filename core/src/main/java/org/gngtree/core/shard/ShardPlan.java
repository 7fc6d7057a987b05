package org.gngtree.core.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.tree.UpperTree;

/**
 * The assignment of subtrees to shards. A shard is a run of subtrees in depth-first order, so its rows are close together.
 * Immutable.
 */
public final class ShardPlan {
    /** The shard of a tree node id that is not a subtree. */
    public static final int NO_SHARD = -1;

    private final List<int[]> shardNodeIds;
    private final long[] rowCounts;
    private final int[] shardOfNodeId;

    private ShardPlan(UpperTree tree, List<int[]> shardNodeIds) {
        this.shardNodeIds = shardNodeIds;
        rowCounts = new long[shardNodeIds.size()];
        shardOfNodeId = new int[tree.getTreeNodeCount()];
        Arrays.fill(shardOfNodeId, NO_SHARD);
        for (int shard = 0; shard < rowCounts.length; shard++) {
            for (int treeNodeId : shardNodeIds.get(shard)) {
                shardOfNodeId[treeNodeId] = shard;
                rowCounts[shard] += tree.getSpec(treeNodeId).rowCount();
            }
        }
    }

    /**
     * Fills shards with subtrees in depth-first order, each as near as possible to an equal share of at most {@code
     * targetRowCount} rows. A shard of several subtrees exceeds that share by at most a quarter, which bounds its builder's memory.
     */
    public static ShardPlan pack(UpperTree tree, long targetRowCount) {
        if (targetRowCount < 1) {
            throw new IllegalArgumentException("targetRowCount must be positive, got " + targetRowCount);
        }
        if (tree.getOpenNodeIds().length > 0) {
            throw new IllegalArgumentException(
                    "the upper tree still has " + tree.getOpenNodeIds().length + " open tree nodes");
        }
        long rowCount = tree.getSpec(UpperTree.ROOT_NODE_ID).rowCount();
        long rangeSize = Math.ceilDiv(rowCount, Math.max(1, Math.ceilDiv(rowCount, targetRowCount)));
        List<IntStream.Builder> shards = new ArrayList<>();
        long firstRow = 0;
        long shardRowCount = 0;
        for (int treeNodeId : tree.getSubtreeNodeIds()) {
            long subtreeRowCount = tree.getSpec(treeNodeId).rowCount();
            if (shards.isEmpty()
                    || firstRow + subtreeRowCount / 2 >= shards.size() * rangeSize
                    || shardRowCount + subtreeRowCount > rangeSize + rangeSize / 4) {
                shards.add(IntStream.builder());
                shardRowCount = 0;
            }
            shards.getLast().add(treeNodeId);
            shardRowCount += subtreeRowCount;
            firstRow += subtreeRowCount;
        }
        return new ShardPlan(
                tree,
                shards.stream()
                        .map(treeNodeIds -> treeNodeIds.build().toArray())
                        .toList());
    }

    public int getShardCount() {
        return rowCounts.length;
    }

    /** Returns the tree node ids of the shard's subtrees, in file order. */
    public int[] getTreeNodeIds(int shard) {
        return shardNodeIds.get(shard).clone();
    }

    public long getRowCount(int shard) {
        return rowCounts[shard];
    }

    /** Returns the shard that holds the subtree {@code treeNodeId}, or {@link #NO_SHARD}. */
    public int getShard(int treeNodeId) {
        return shardOfNodeId[treeNodeId];
    }
}
