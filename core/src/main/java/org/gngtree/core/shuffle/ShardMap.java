package org.gngtree.core.shuffle;

import java.util.stream.IntStream;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.UpperTree;

/** The shard of each node of a complete upper tree, or {@link ShardPlan#NO_SHARD}. */
public record ShardMap(int shardCount, int[] shardByNodeId) {
    public static ShardMap fromPlan(UpperTree tree, ShardPlan plan) {
        return new ShardMap(
                plan.getShardCount(),
                IntStream.range(0, tree.getTreeNodeCount()).map(plan::getShard).toArray());
    }
}
