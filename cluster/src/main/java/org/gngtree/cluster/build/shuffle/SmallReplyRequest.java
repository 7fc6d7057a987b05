package org.gngtree.cluster.build.shuffle;

import java.util.List;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * One {@link SubtreeRequest} for each element of {@code shards}, which holds its tree node ids. The source answers only those whose whole
 * reply fits: one transfer for the first, and a fraction of one for all others.
 */
record SmallReplyRequest(BuildJob job, int levelCount, List<Integer> partitions, List<int[]> shards)
        implements BuildJob.Request {
    /** The reply has the bulk message of each shard, or an empty array in its stead. It has no element while the source is sorting. */
    static final RpcMethod<SmallReplyRequest, byte[][]> METHOD = RpcMethod.define(
            "build.pull-small-replies",
            RpcMethod.Purpose.SHUFFLE,
            SubtreeRequest.METHOD.timeout(),
            SmallReplyRequest.class,
            byte[][].class);

    SubtreeRequest selectShard(int[] treeNodeIds) {
        return new SubtreeRequest(job, levelCount, partitions, treeNodeIds, null);
    }
}
