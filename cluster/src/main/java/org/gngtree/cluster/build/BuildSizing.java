package org.gngtree.cluster.build;

import org.gngtree.cluster.config.ClusterSettings;

/** The size estimates and limits of a build. None of them affects the tree. */
final class BuildSizing {
    private static final int SHARDS_PER_WORKER = 8;
    /** Smaller subtrees make the upper tree, which every node receives, large in relation to a worker's rows. */
    private static final int PREFERRED_MIN_SUBTREE_ROW_COUNT = 100_000;
    /** The id, the checksum and the share of the tree that accompany a row. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    private BuildSizing() {}

    /** Returns the largest subtree that one worker builds, which is also the target size of a shard. */
    static long chooseSubtreeRowLimit(ClusterSettings settings, long rowCount, int dimension, int workerCount) {
        long share = Math.ceilDiv(rowCount, Math.max(workerCount, settings.initialWorkerCount()));
        long balancedLimit = Math.max(share / SHARDS_PER_WORKER, Math.min(share / 2, PREFERRED_MIN_SUBTREE_ROW_COUNT));
        return Math.max(
                1, Math.min(balancedLimit, settings.maxSubtreeBytes() / (Long.BYTES + (long) dimension * Float.BYTES)));
    }

    static long estimateShardBytes(long rowCount, int dimension) {
        return rowCount * (dimension * Float.BYTES + Math.ceilDiv(dimension, 2) + ROW_OVERHEAD_BYTES);
    }

    /** Returns the disk space that a build needs in the whole cluster: the replicas and the shuffle files. */
    static long estimateDiskBytes(long rowCount, int dimension, int replicaCount) {
        return estimateShardBytes(rowCount, dimension) * (replicaCount + 1);
    }
}
