package org.gngtree.cluster.build.publish;

import java.util.List;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.core.gng.NodeSpec;
import org.jspecify.annotations.Nullable;

/**
 * Asks a worker to build the shard with the subtrees {@code treeNodeIds}.
 *
 * @param parent null if the shard trains its codebooks
 * @param expectedBlob the file to reproduce on that worker alone; null for a new, replicated shard
 */
record ShardRequest(
        BuildJob job,
        int levelCount,
        int shardIndex,
        int[] treeNodeIds,
        List<NodeSpec> specs,
        PullHints hints,
        @Nullable ParentShard parent,
        @Nullable Blob expectedBlob)
        implements BuildJob.Request {
    static final RpcMethod<ShardRequest, ShardResult> METHOD = RpcMethod.define(
            "build.shard", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, ShardRequest.class, ShardResult.class);
}
