package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.time.Duration;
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
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.shuffle.RowSegments;
import org.jspecify.annotations.Nullable;

/**
 * Moves assigned rows from all partitions to the worker that asks for them: the training samples of some tree nodes,
 * or all rows of one shard. The receiver pulls, with one call per worker, and fails over between chunk replicas.
 *
 * <p>A reply holds the number of partitions that it covers, followed by their {@link RowSegments}. It covers a prefix
 * of the requested partitions, which bounds its size.
 */
final class RowExchange {
    private static final String VERB = "pull";

    /** Hedging a shard's pull makes the other replicas sort whole partitions, which delays every other pull from them. */
    private static final HedgePolicy SHARD_POLICY = new HedgePolicy(Duration.ofSeconds(8), 8, Duration.ofMinutes(2));

    /** No pull is hedged for this long after a source was seen sorting, or one failover would cause the next. */
    private static final Duration SORTING_WINDOW = Duration.ofSeconds(12);

    /** A pull keeps about this many transfers in flight. More only lengthen the queues in which queries wait; see journal/rebuild-under-load.md. */
    private static final int TRANSFERS_IN_FLIGHT = 4;

    /** However large the replies, a pull has one call more than the worker has cores, up to this many. */
    private static final int MAX_LARGE_CALL_COUNT = 6;

    private static final int MAX_CALL_COUNT = 128;

    private final NodeContext node;
    private final BlobStore store;

    RowExchange(NodeContext node, BlobStore store, Workspaces workspaces) {
        this.node = node;
        this.store = store;
        workspaces.registerHandler(
                PullKind.SAMPLE.defineMethod(VERB),
                (workspace, request) -> SampleReplies.createReply(
                        node, workspace, request.job(), request.levelCount(), request.partitions(), request.keys()));
        workspaces.registerHandler(
                PullKind.SHARD.defineMethod(VERB),
                (workspace, request) -> getStore(workspace)
                        .readShard(request.job(), request.levelCount(), request.partitions(), request.keys()[0]));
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

    /** Returns the sorted rows that this worker serves. */
    ShuffleStore getStore(Workspace workspace) {
        return workspace.getStageState(ShuffleStore.class, () -> new ShuffleStore(node, store, workspace));
    }

    private int getCallLimit(Workspace workspace, PullKind kind) {
        if (kind == PullKind.SAMPLE) {
            return MAX_CALL_COUNT;
        }
        long replyBytes = Math.ceilDiv(
                workspace.getInput().getShardBytes(),
                node.getCatalog().members().size());
        long callCount = (long) TRANSFERS_IN_FLIGHT * node.settings().transferBytes() / replyBytes;
        int minCallCount = Math.min(node.scheduler().getCoreCount() + 1, MAX_LARGE_CALL_COUNT);
        return Math.clamp(callCount, minCallCount, MAX_CALL_COUNT);
    }

    void pullRows(Workspace workspace, PullKind kind, PullRequest request, Consumer<ByteBuffer> sink) {
        Function<Integer, List<String>> replicaOrder = workspace.getOwners().loadReplicaOrder(request.job());
        // On a virtual thread, the sink's copy would delay the queries that share its carrier.
        try (PullReplies replies = new PullReplies(reply -> node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
            sink.accept(reply);
            return true;
        }))) {
            new Scatter<Integer, Boolean>(
                            node.scheduler(),
                            kind == PullKind.SHARD ? SHARD_POLICY : HedgePolicy.BUILD,
                            replicaOrder,
                            (worker, partitions) -> {
                                replies.pullPartitions(
                                        partitions,
                                        missing -> callSource(
                                                workspace, worker, kind.defineMethod(VERB), request, missing));
                                return true;
                            })
                    .limitConcurrency(getCallLimit(workspace, kind))
                    .postponeHedgingWhile(() -> hasSeenSortingSource(workspace))
                    .monitorStragglersWith(node.catalogClient().getSpeeds())
                    .streamReplies(request.partitions(), _ -> replies.flushReplies());
        }
    }

    /** Returns one reply of {@code worker}, which covers none of {@code partitions} if it is still sorting. */
    private ByteBuffer callSource(
            Workspace workspace,
            String worker,
            RpcMethod<PullRequest, ByteBuffer> method,
            PullRequest request,
            List<Integer> partitions) {
        ByteBuffer reply = node.peers().callNode(worker, method, request.forwardFrom(node.getName(), partitions));
        if (reply.getInt(reply.position()) == 0) {
            if (node.catalogClient().isSlow(worker)
                    && partitions.stream()
                            .map(workspace.getOwners().loadReplicaOrder(request.job()))
                            .noneMatch(replicas -> replicas.indexOf(worker) == 0)) {
                throw new ApiException(ErrorCode.OVERLOADED, worker + " is slow, and has not sorted its partitions");
            }
            getSortingSources(workspace).lastNanoTime = node.scheduler().getNanoTime();
        }
        return reply;
    }

    private boolean hasSeenSortingSource(Workspace workspace) {
        Long nanoTime = getSortingSources(workspace).lastNanoTime;
        return nanoTime != null && !node.tasks().hasElapsed(nanoTime, SORTING_WINDOW);
    }

    private static SortingSources getSortingSources(Workspace workspace) {
        return workspace.getStageState(SortingSources.class, SortingSources::new);
    }

    /** When a source last replied that it is still sorting. */
    private static final class SortingSources implements Workspace.StageState {
        private volatile @Nullable Long lastNanoTime;
    }
}
