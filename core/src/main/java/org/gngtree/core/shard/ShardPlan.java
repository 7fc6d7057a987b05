package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.tree.UpperTree;

/** The assignment of subtrees to shards. A shard lists its subtrees in depth-first order. Immutable. */
public final class ShardPlan {
    /** The shard of a tree node id that is not a subtree. */
    public static final int NO_SHARD = -1;

    private final int[] subtreeNodeIds;
    private final OptionalLong targetRowCount;
    private final List<int[]> shardNodeIds;
    private final long[] rowCounts;
    private final int[] shardOfNodeId;

    private ShardPlan(UpperTree tree, List<int[]> shardNodeIds, OptionalLong targetRowCount) {
        if (tree.getOpenNodeIds().length > 0) {
            throw new IllegalArgumentException(
                    "the upper tree still has " + tree.getOpenNodeIds().length + " open tree nodes");
        }
        this.subtreeNodeIds = tree.getSubtreeNodeIds();
        this.targetRowCount = targetRowCount;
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
        return new ShardPlan(
                tree, packSubtrees(tree, tree.getSubtreeNodeIds(), targetRowCount), OptionalLong.of(targetRowCount));
    }

    /** Returns the plan with the shards {@code shardNodeIds}, which list each subtree once, in depth-first order within a shard. */
    public static ShardPlan fromShards(UpperTree tree, List<int[]> shardNodeIds) {
        return new ShardPlan(tree, List.copyOf(shardNodeIds), OptionalLong.empty());
    }

    /** Divides {@code treeNodeIds} into the shards that {@link #pack} describes. */
    public static List<int[]> packSubtrees(UpperTree tree, int[] treeNodeIds, long targetRowCount) {
        if (targetRowCount < 1) {
            throw new IllegalArgumentException("targetRowCount must be positive, got " + targetRowCount);
        }
        long rowCount = Arrays.stream(treeNodeIds)
                .mapToLong(treeNodeId -> tree.getSpec(treeNodeId).rowCount())
                .sum();
        long rangeSize = Math.ceilDiv(rowCount, Math.max(1, Math.ceilDiv(rowCount, targetRowCount)));
        List<IntStream.Builder> shards = new ArrayList<>();
        long firstRow = 0;
        long shardRowCount = 0;
        for (int treeNodeId : treeNodeIds) {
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
        return buildShards(shards);
    }

    private static List<int[]> buildShards(List<IntStream.Builder> shards) {
        return shards.stream().map(shard -> shard.build().toArray()).toList();
    }

    /** Encodes each run of consecutive subtrees of one shard, in depth-first order, as LEB128 shard index and subtree count. */
    public byte[] toBytes() {
        ByteBuffer buffer = ByteBuffer.allocate(2 * Buffers.MAX_VARINT_SIZE * subtreeNodeIds.length);
        for (int start = 0, end = 1; start < subtreeNodeIds.length; start = end++) {
            int shard = getShard(subtreeNodeIds[start]);
            while (end < subtreeNodeIds.length && getShard(subtreeNodeIds[end]) == shard) {
                end++;
            }
            Buffers.putVarint(buffer, shard);
            Buffers.putVarint(buffer, end - start);
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** Decodes {@link #toBytes}, or throws an {@link IllegalArgumentException} if {@code bytes} do not cover exactly the subtrees of {@code tree}. */
    public static ShardPlan fromBytes(UpperTree tree, byte[] bytes) {
        int[] treeNodeIds = tree.getSubtreeNodeIds();
        List<IntStream.Builder> shards = new ArrayList<>();
        int subtreeCount = 0;
        for (ByteBuffer buffer = Buffers.wrap(bytes); buffer.hasRemaining(); ) {
            int shard = Math.toIntExact(Buffers.getVarint(buffer));
            while (shards.size() <= shard) {
                shards.add(IntStream.builder());
            }
            int runLength = Math.toIntExact(Buffers.getVarint(buffer));
            Arrays.stream(
                            treeNodeIds,
                            Math.min(subtreeCount, treeNodeIds.length),
                            Math.min(subtreeCount + runLength, treeNodeIds.length))
                    .forEach(shards.get(shard));
            subtreeCount += runLength;
        }
        if (subtreeCount != treeNodeIds.length) {
            throw new IllegalArgumentException(
                    "the shard plan has " + subtreeCount + " subtrees, expected " + treeNodeIds.length);
        }
        return fromShards(tree, buildShards(shards));
    }

    /** Returns the argument of {@link #pack} if that has created this plan. */
    OptionalLong getTargetRowCount() {
        return targetRowCount;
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
