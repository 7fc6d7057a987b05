package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Transport;

/**
 * Moves assigned rows from all partitions to the worker that asks for them: the training samples of some tree nodes,
 * or all rows of one shard. The receiver pulls, with one call per worker, and fails over between chunk replicas.
 *
 * <p>A reply holds the number of partitions that it covers, followed by their {@link RowSegments}. It covers a prefix
 * of the requested partitions, which bounds its size.
 */
final class RowExchange {
    private static final RpcMethod<PullRequest, ByteBuffer> PULL_SAMPLE =
            RpcMethod.defineBulk("build.pull-sample", RpcMethod.Purpose.TRAINING, PullRequest.class);
    private static final RpcMethod<PullRequest, ByteBuffer> PULL_SHARD =
            RpcMethod.defineBulk("build.pull-shard", RpcMethod.Purpose.SHUFFLE, PullRequest.class);

    /** Hedging a shard's pull makes the other replicas sort whole partitions, which delays every other pull from them. */
    private static final HedgePolicy SHARD_POLICY = new HedgePolicy(Duration.ofSeconds(8), 8, Duration.ofMinutes(2));

    /** No pull is hedged for this long after a source was seen sorting, or one failover would cause the next. */
    private static final Duration SORTING_WINDOW = Duration.ofSeconds(12);

    /** A pull keeps about this many transfers in flight, in at least as many and at most {@link #MAX_CALL_COUNT} calls. */
    private static final int TRANSFERS_IN_FLIGHT = 6;

    private static final int MAX_CALL_COUNT = 128;

    private static final PullOptions SAMPLE_PULL = new PullOptions(PULL_SAMPLE, HedgePolicy.BUILD, MAX_CALL_COUNT);

    private final NodeContext node;

    RowExchange(NodeContext node, Workspaces workspaces) {
        this.node = node;
        workspaces.registerHandler(PULL_SAMPLE, this::serveSample);
        workspaces.registerHandler(PULL_SHARD, this::serveShard);
        RowPush.registerHandler(workspaces);
    }

    /** Adds the sample of each of the open {@code treeNodeIds} to {@code collector}. */
    void pullSamples(
            Workspace workspace, BuildJob job, int levelCount, int[] treeNodeIds, RowSegments.Collector collector) {
        PullRequest request =
                new PullRequest(job, levelCount, workspace.listPartitionIndexes(), treeNodeIds, workspace.isTwoHop());
        pullRows(workspace, SAMPLE_PULL, request, collector::addSegments);
    }

    /** Adds the rows of a shard to {@code collector}. */
    void pullShard(Workspace workspace, BuildJob job, int levelCount, int shardIndex, RowSegments.Collector collector) {
        List<Integer> partitions = workspace.getPlan().shuffle() == ExecutionPlan.Shuffle.PUSH
                ? RowPush.readInbox(node, workspace, shardIndex, collector)
                : workspace.listPartitionIndexes();
        PullRequest request =
                new PullRequest(job, levelCount, partitions, new int[] {shardIndex}, workspace.isTwoHop());
        pullRows(workspace, configureShardPull(workspace), request, collector::addSegments);
    }

    private PullOptions configureShardPull(Workspace workspace) {
        long replyBytes = Math.ceilDiv(
                workspace.getShardBytes(), node.getCatalog().members().size());
        long callCount = (long) TRANSFERS_IN_FLIGHT * node.settings().transferBytes() / replyBytes;
        return new PullOptions(PULL_SHARD, SHARD_POLICY, Math.clamp(callCount, TRANSFERS_IN_FLIGHT, MAX_CALL_COUNT));
    }

    private void pullRows(Workspace workspace, PullOptions options, PullRequest request, Consumer<ByteBuffer> sink) {
        HedgePolicy hedgePolicy = options.hedgePolicy();
        Function<Integer, List<String>> sourceFunction = workspace::orderReplicas;
        if (request.relayed()) {
            hedgePolicy = HedgePolicy.FORWARDED_BUILD;
            sourceFunction = sourceFunction.andThen(new RelayGrid(node)::listRelays);
        }
        new Scatter<Integer, List<ByteBuffer>>(
                        node.scheduler(),
                        hedgePolicy,
                        sourceFunction,
                        (worker, partitions) ->
                                pullFromWorker(workspace, worker, options.method(), request, partitions))
                .limitConcurrency(options.callCount())
                .limitHedging(() -> !workspace.hasSeenSortingSource(SORTING_WINDOW))
                .reportStragglersTo(node.catalogClient()::reportStraggler)
                .streamReplies(
                        request.partitions(),
                        replies -> node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
                            // On a virtual thread, this copy would delay the queries that share its carrier.
                            replies.forEach(sink);
                            return true;
                        }));
    }

    /** Returns the replies of {@code worker} that together cover {@code partitions}. */
    private List<ByteBuffer> pullFromWorker(
            Workspace workspace,
            String worker,
            RpcMethod<PullRequest, ByteBuffer> method,
            PullRequest request,
            List<Integer> partitions) {
        List<ByteBuffer> replies = new ArrayList<>();
        for (List<Integer> remaining = partitions; !remaining.isEmpty(); ) {
            ByteBuffer reply = node.peers().callNode(worker, method, request.forwardFrom(node.getName(), remaining));
            int count = reply.getInt();
            if (count > 0) {
                replies.add(reply);
                remaining = remaining.subList(count, remaining.size());
            } else if (node.catalogClient().isSlow(worker)
                    && remaining.stream()
                            .noneMatch(index -> workspace.orderReplicas(index).indexOf(worker) == 0)) {
                throw new ApiException(ErrorCode.OVERLOADED, worker + " is slow, and has not sorted its partitions");
            } else {
                workspace.recordSortingSource();
            }
        }
        return replies;
    }

    private ByteBuffer serveSample(Workspace workspace, PullRequest request) {
        if (request.relayed()) {
            workspace.getValues().getOpenNodes(request.job(), request.levelCount());
            return relayRows(workspace, SAMPLE_PULL, request);
        }
        return SampleReplies.createReply(
                node, workspace, request.job(), request.levelCount(), request.partitions(), request.keys());
    }

    private ByteBuffer serveShard(Workspace workspace, PullRequest request) {
        if (request.relayed()) {
            workspace.getValues().getShardMap(request.job());
            return relayRows(workspace, configureShardPull(workspace), request);
        }
        return workspace
                .getShuffleStore()
                .readShard(request.job(), request.levelCount(), request.partitions(), request.keys()[0]);
    }

    /** Pulls the rows from their sources, which fetch any shared value that they lack from this node. */
    private ByteBuffer relayRows(Workspace workspace, PullOptions options, PullRequest request) {
        workspace.getValues().getLevels(request.job(), request.levelCount());
        List<ByteBuffer> parts = new ArrayList<>();
        pullRows(
                workspace,
                options,
                new PullRequest(request.job(), request.levelCount(), request.partitions(), request.keys(), false),
                parts::add);
        long size =
                Integer.BYTES + parts.stream().mapToLong(ByteBuffer::remaining).sum();
        if (size >= Transport.MAX_MESSAGE_BYTES) {
            // The caller retries a refused set of partitions in halves.
            throw new ApiException(ErrorCode.UNAVAILABLE, "the " + size + " relayed bytes exceed one message");
        }
        ByteBuffer reply =
                Codec.allocateBulk((int) size).putInt(request.partitions().size());
        parts.forEach(reply::put);
        return reply;
    }

    private record PullOptions(RpcMethod<PullRequest, ByteBuffer> method, HedgePolicy hedgePolicy, int callCount) {}

    /**
     * A request for rows.
     *
     * @param keys the tree node ids of a sample request, or the index of a shard
     * @param relayed whether the receiver pulls the rows from their sources instead of serving its own
     */
    private record PullRequest(BuildJob job, int levelCount, List<Integer> partitions, int[] keys, boolean relayed)
            implements BuildJob.Request {
        PullRequest forwardFrom(String sender, List<Integer> newPartitions) {
            return new PullRequest(job.forwardFrom(sender), levelCount, newPartitions, keys, relayed);
        }
    }
}
