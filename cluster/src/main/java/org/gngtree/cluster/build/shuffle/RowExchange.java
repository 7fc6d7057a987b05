package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.core.shuffle.RowSegments;

/**
 * Moves the training samples of some tree nodes to the worker that asks for them, with one call per worker.
 *
 * <p>A reply holds the number of partitions that it covers, followed by their {@link RowSegments}. It covers a prefix
 * of the requested partitions, which bounds its size.
 */
final class RowExchange {
    private static final RpcMethod<PullRequest, ByteBuffer> METHOD =
            RpcMethod.defineBulk("build.pull-sample", RpcMethod.Purpose.TRAINING, PullRequest.class);
    private static final int MAX_CALL_COUNT = 128;

    private final NodeContext node;

    RowExchange(NodeContext node, Workspaces workspaces) {
        this.node = node;
        workspaces.registerHandler(
                METHOD,
                (workspace, request) -> SampleReplies.createReply(
                        node, workspace, request.job(), request.levelCount(), request.partitions(), request.keys()));
    }

    /** Returns the reply whose {@code segments} cover {@code partitionCount} partitions. */
    static ByteBuffer joinSegments(int partitionCount, List<ByteBuffer> segments) {
        long size = Integer.BYTES
                + segments.stream().mapToLong(ByteBuffer::remaining).sum();
        if (size >= Transport.MAX_MESSAGE_BYTES) {
            // The caller retries a refused set of partitions in halves.
            throw new ApiException(ErrorCode.UNAVAILABLE, "the " + size + " pulled bytes exceed one message");
        }
        ByteBuffer reply = Codec.allocateBulk((int) size).putInt(partitionCount);
        segments.forEach(reply::put);
        return reply;
    }

    void pullRows(Workspace workspace, PullRequest request, Consumer<ByteBuffer> sink) {
        Function<Integer, List<String>> replicaOrder = workspace.getOwners().loadReplicaOrder(request.job());
        // On a virtual thread, the sink's copy would delay the queries that share its carrier.
        try (PullReplies replies = new PullReplies(reply -> node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
            sink.accept(reply);
            return true;
        }))) {
            new Scatter<Integer, Boolean>(node.scheduler(), HedgePolicy.BUILD, replicaOrder, (worker, partitions) -> {
                        replies.pullPartitions(
                                partitions,
                                missing -> node.peers()
                                        .callNode(worker, METHOD, request.forwardFrom(node.getName(), missing)));
                        return true;
                    })
                    .limitConcurrency(MAX_CALL_COUNT)
                    .monitorStragglersWith(node.catalogClient().getSpeeds())
                    .streamReplies(request.partitions(), _ -> replies.flushReplies());
        }
    }
}
