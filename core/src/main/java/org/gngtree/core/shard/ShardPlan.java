package org.gngtree.core.shard;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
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
     * Divides the rows, in depth-first order, into equal ranges of at most {@code targetRowCount}, and puts each subtree in
     * the range of its middle row. A shard thus differs from its range by less than the largest subtree.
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
        SortedMap<Long, IntStream.Builder> labelsByRange = new TreeMap<>();
        long firstRow = 0;
        for (int label : tree.getSubtreeLabels()) {
            long subtreeRowCount = tree.getSpec(label).rowCount();
            labelsByRange
                    .computeIfAbsent((firstRow + subtreeRowCount / 2) / rangeSize, _ -> IntStream.builder())
                    .add(label);
            firstRow += subtreeRowCount;
        }
        return new ShardPlan(
                tree,
                labelsByRange.values().stream()
                        .map(labels -> labels.build().toArray())
                        .toList());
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
