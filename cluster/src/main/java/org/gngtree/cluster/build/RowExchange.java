package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.core.data.RowBlock;

/**
 * Moves labelled rows from all partitions to the worker that asks for them: the training samples of some tree nodes,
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

    private static final RpcMethod<Boolean, Boolean> CONNECT = RpcMethod.define(
            "build.connect", RpcMethod.Purpose.SHUFFLE, Duration.ofSeconds(10), Boolean.class, Boolean.class);

    /** Hedging a shard's pull makes the other replicas sort whole partitions, which delays every other pull from them. */
    private static final HedgePolicy SHARD_POLICY = new HedgePolicy(Duration.ofSeconds(8), 8, Duration.ofMinutes(2));

    /** No pull is hedged for this long after a source was seen sorting, or one failover would cause the next. */
    private static final Duration SORTING_WINDOW = Duration.ofSeconds(12);

    private static final int CONNECT_CONCURRENCY = 16;
    /** A pull keeps about this many transfers in flight, in at least as many and at most {@link #MAX_CALL_COUNT} calls. */
    private static final int TRANSFERS_IN_FLIGHT = 6;

    private static final int MAX_CALL_COUNT = 128;

    private final NodeContext node;

    RowExchange(NodeContext node, Workspaces workspaces) {
        this.node = node;
        workspaces.registerHandler(
                PULL_SAMPLE,
                (workspace, request) -> request.relayed()
                        ? relayRows(workspace, PULL_SAMPLE, request)
                        : serveSample(workspace, request));
        workspaces.registerHandler(
                PULL_SHARD,
                (workspace, request) ->
                        request.relayed() ? relayRows(workspace, PULL_SHARD, request) : serveShard(workspace, request));
        RowPush.registerHandler(workspaces);
        node.rpc().registerHandler(CONNECT, request -> true);
    }

    /**
     * Opens the connections that the direct plans will need, while the upper tree grows. Each worker calls the half of the others that follows it,
     * since a connection serves both directions. A failure here casts no suspicion on a peer.
     */
    void openConnections(Workspace workspace) {
        List<String> workers = node.peers().listAvailableWorkers();
        int ownIndex = workers.indexOf(node.getName());
        if (ownIndex < 0 || isTwoHop(workspace)) {
            return;
        }
        Catalog catalog = node.getCatalog();
        List<Integer> distances =
                IntStream.rangeClosed(1, workers.size() / 2).boxed().toList();
        node.scheduler()
                .startThread(() -> node.tasks()
                        .mapParallel(
                                distances,
                                CONNECT_CONCURRENCY,
                                distance -> Tasks.tryAction(
                                        "Connecting",
                                        () -> node.rpc()
                                                .callAddress(
                                                        catalog.requireMember(workers.get(
                                                                        (ownIndex + distance) % workers.size()))
                                                                .descriptor()
                                                                .address(),
                                                        CONNECT,
                                                        true))));
    }

    /** Adds the sample of each of the open {@code labels} to {@code collector}. */
    void pullSamples(Workspace workspace, BuildJob job, int levelCount, int[] labels, RowSegments.Collector collector) {
        PullRequest request =
                new PullRequest(job, levelCount, workspace.listPartitionIndexes(), labels, isTwoHop(workspace));
        pullRows(workspace, PULL_SAMPLE, request, collector::addSegments);
    }

    /** Adds the rows of a shard to {@code collector}. */
    void pullShard(Workspace workspace, BuildJob job, int levelCount, int shardIndex, RowSegments.Collector collector) {
        List<Integer> partitions = workspace.getPlan().shuffle() == ExecutionPlan.Shuffle.PUSH
                ? RowPush.readInbox(node, workspace, shardIndex, collector)
                : workspace.listPartitionIndexes();
        PullRequest request = new PullRequest(job, levelCount, partitions, new int[] {shardIndex}, isTwoHop(workspace));
        pullRows(workspace, PULL_SHARD, request, collector::addSegments);
    }

    private static boolean isTwoHop(Workspace workspace) {
        return workspace.getPlan().shuffle() == ExecutionPlan.Shuffle.TWO_HOP;
    }

    private void pullRows(
            Workspace workspace,
            RpcMethod<PullRequest, ByteBuffer> method,
            PullRequest request,
            Consumer<ByteBuffer> sink) {
        BuildJob job = request.job().forwardFrom(node.getName());
        Scatter<Integer, List<ByteBuffer>> scatter = new Scatter<>(
                node.scheduler(),
                request.relayed()
                        ? HedgePolicy.FORWARDED_BUILD
                        : method.equals(PULL_SHARD) ? SHARD_POLICY : HedgePolicy.BUILD,
                request.relayed() ? createRelayFunction(workspace) : workspace::orderReplicas,
                (worker, partitions) -> pullFromWorker(
                        workspace,
                        worker,
                        method,
                        new PullRequest(job, request.levelCount(), partitions, request.keys(), request.relayed())));
        scatter.limitConcurrency(method.equals(PULL_SAMPLE) ? MAX_CALL_COUNT : chooseShardCallCount(workspace))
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

    /** Returns the replies of {@code worker} that together cover {@code request}'s partitions. */
    private List<ByteBuffer> pullFromWorker(
            Workspace workspace, String worker, RpcMethod<PullRequest, ByteBuffer> method, PullRequest request) {
        List<ByteBuffer> replies = new ArrayList<>();
        for (List<Integer> remaining = request.partitions(); !remaining.isEmpty(); ) {
            ByteBuffer reply = node.peers().callNode(worker, method, request.withPartitions(remaining));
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

    private int chooseShardCallCount(Workspace workspace) {
        long replyBytes = Math.ceilDiv(
                workspace.getShardBytes(), node.getCatalog().members().size());
        return Math.clamp(
                (long) TRANSFERS_IN_FLIGHT * node.settings().transferBytes() / replyBytes,
                TRANSFERS_IN_FLIGHT,
                MAX_CALL_COUNT);
    }

    /** The relay of a partition shares a grid row with its source and a column with this worker, the last resort. */
    private Function<Integer, List<String>> createRelayFunction(Workspace workspace) {
        List<String> workers = node.getCatalog().members().values().stream()
                .filter(Member::acceptsData)
                .map(member -> member.descriptor().name())
                .toList();
        int side = (int) Math.ceil(Math.sqrt(workers.size() + 0.0));
        int column = Math.max(0, workers.indexOf(node.getName())) % Math.max(1, side);
        return partitionIndex -> Stream.concat(
                        workspace.orderReplicas(partitionIndex).stream()
                                .limit(1)
                                .map(source -> Collections.binarySearch(workers, source))
                                .filter(sourceIndex -> sourceIndex >= 0)
                                .map(sourceIndex ->
                                        workers.get(Math.min(workers.size() - 1, sourceIndex / side * side + column)))
                                .filter(relay -> !node.peers().isSuspected(relay)),
                        Stream.of(node.getName()))
                .toList();
    }

    private ByteBuffer relayRows(Workspace workspace, RpcMethod<PullRequest, ByteBuffer> method, PullRequest request) {
        SharedValues values = workspace.getValues();
        values.getLevels(request.job(), request.levelCount());
        if (method.equals(PULL_SAMPLE)) {
            values.getOpenNodes(request.job(), request.levelCount());
        } else {
            values.getShardMap(request.job());
        }
        List<ByteBuffer> parts = new ArrayList<>();
        pullRows(
                workspace,
                method,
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

    private ByteBuffer serveSample(Workspace workspace, PullRequest request) {
        RowSegments.Encoder encoder = new RowSegments.Encoder(workspace.getDimension());
        int count = 0;
        for (;
                count < request.partitions().size()
                        && (count == 0
                                || encoder.getUnpackedSize() < node.settings().transferBytes());
                count++) {
            Map<Integer, RowBlock> sample = workspace
                    .getPartitionState(request.partitions().get(count))
                    .getSample(request.job(), request.levelCount());
            for (int label : request.keys()) {
                RowBlock rows = sample.get(label);
                for (int row = 0; rows != null && row < rows.getRowCount(); row++) {
                    encoder.addRow(rows, row, label);
                }
            }
        }
        ByteBuffer segment = encoder.finishSegment();
        return Codec.allocateBulk(Integer.BYTES + segment.remaining())
                .putInt(count)
                .put(segment);
    }

    private static ByteBuffer serveShard(Workspace workspace, PullRequest request) {
        return workspace
                .getShuffleStore()
                .readShard(request.job(), request.levelCount(), request.partitions(), request.keys()[0]);
    }

    /**
     * A request for rows.
     *
     * @param keys the labels of a sample request, or the index of a shard
     * @param relayed whether the receiver pulls the rows from their sources instead of serving its own
     */
    private record PullRequest(BuildJob job, int levelCount, List<Integer> partitions, int[] keys, boolean relayed)
            implements BuildJob.Request {
        PullRequest withPartitions(List<Integer> newPartitions) {
            return new PullRequest(job, levelCount, newPartitions, keys, relayed);
        }
    }
}
