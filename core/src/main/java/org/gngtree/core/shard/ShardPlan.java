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
    /** The shard of a label that is not a subtree. */
    public static final int NO_SHARD = -1;

    private final List<int[]> shardLabels;
    private final long[] rowCounts;
    private final int[] shardOfLabel;

    private ShardPlan(UpperTree tree, List<int[]> shardLabels) {
        this.shardLabels = shardLabels;
        rowCounts = new long[shardLabels.size()];
        shardOfLabel = new int[tree.getLabelCount()];
        Arrays.fill(shardOfLabel, NO_SHARD);
        for (int shard = 0; shard < rowCounts.length; shard++) {
            for (int label : shardLabels.get(shard)) {
                shardOfLabel[label] = shard;
                rowCounts[shard] += tree.getSpec(label).rowCount();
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
        if (tree.getOpenLabels().length > 0) {
            throw new IllegalArgumentException(
                    "the upper tree still has " + tree.getOpenLabels().length + " open labels");
        }
        long rowCount = tree.getSpec(UpperTree.ROOT_LABEL).rowCount();
        long rangeSize = Math.ceilDiv(rowCount, Math.max(1, Math.ceilDiv(rowCount, targetRowCount)));
        List<IntStream.Builder> shards = new ArrayList<>();
        long firstRow = 0;
        long shardRowCount = 0;
        for (int label : tree.getSubtreeLabels()) {
            long subtreeRowCount = tree.getSpec(label).rowCount();
            if (shards.isEmpty()
                    || firstRow + subtreeRowCount / 2 >= shards.size() * rangeSize
                    || shardRowCount + subtreeRowCount > rangeSize + rangeSize / 4) {
                shards.add(IntStream.builder());
                shardRowCount = 0;
            }
            shards.getLast().add(label);
            shardRowCount += subtreeRowCount;
            firstRow += subtreeRowCount;
        }
        return new ShardPlan(
                tree, shards.stream().map(labels -> labels.build().toArray()).toList());
    }

    public int getShardCount() {
        return rowCounts.length;
    }

    /** Returns the labels of the shard's subtrees, in file order. */
    public int[] getLabels(int shard) {
        return shardLabels.get(shard).clone();
    }

    public long getRowCount(int shard) {
        return rowCounts[shard];
    }

    /** Returns the shard that holds the subtree {@code label}, or {@link #NO_SHARD}. */
    public int getShard(int label) {
        return shardOfLabel[label];
    }
}
