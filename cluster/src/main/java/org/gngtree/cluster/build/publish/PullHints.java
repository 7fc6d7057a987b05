package org.gngtree.cluster.build.publish;

import java.util.List;

/**
 * What the leader knows about the pull of a shard. It only saves calls.
 *
 * @param emptyPartitions a bit for each partition that has no row of the shard
 * @param queuedShards the tree node ids of this shard and of those that the same worker is likely to build next, or empty
 */
public record PullHints(byte[] emptyPartitions, List<int[]> queuedShards) {
    public static final PullHints NONE = new PullHints(new byte[0], List.of());
}
