package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.List;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.rpc.RpcMethod;
import org.jspecify.annotations.Nullable;

/**
 * A request for the rows of the subtrees {@code treeNodeIds} in {@code partitions}.
 *
 * @param cursor from the last reply of the same worker, or null
 */
record SubtreeRequest(
        BuildJob job, int levelCount, List<Integer> partitions, int[] treeNodeIds, SubtreeReply.@Nullable Cursor cursor)
        implements BuildJob.Request {
    static final RpcMethod<SubtreeRequest, ByteBuffer> METHOD =
            RpcMethod.defineBulk("build.pull-shard", RpcMethod.Purpose.SHUFFLE, SubtreeRequest.class);

    /** Returns the request for the page that follows {@code reply}, which has no partitions if that was the last. */
    SubtreeRequest continueAfter(SubtreeReply reply) {
        List<Integer> unfinished = partitions.stream()
                .filter(index -> !reply.finishedPartitions().contains(index))
                .toList();
        return new SubtreeRequest(job, levelCount, unfinished, treeNodeIds, reply.cursor());
    }
}
