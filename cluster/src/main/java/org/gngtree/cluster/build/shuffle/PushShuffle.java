package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.InputChecksum;

/** {@link ExecutionPlan.Shuffle#PUSH}: sources send their rows to the builders, which pull whatever has not arrived. */
final class PushShuffle implements ShufflePlan {
    private static final RpcMethod<PushRequest, Boolean> PUSH = RpcMethod.define(
            "build.push", RpcMethod.Purpose.SHUFFLE, Duration.ofSeconds(10), PushRequest.class, Boolean.class);
    private static final int CONCURRENCY = 16;

    private final NodeContext node;
    private final BlobStore store;
    private final RowExchange exchange;
    private final PeerConnector connector;

    PushShuffle(
            NodeContext node, BlobStore store, Workspaces workspaces, RowExchange exchange, PeerConnector connector) {
        this.node = node;
        this.store = store;
        this.exchange = exchange;
        this.connector = connector;
        workspaces.registerHandler(PUSH, (workspace, request) -> {
            getInbox(workspace).addSegments(request.partitionIndex(), request.segments());
            return true;
        });
    }

    @Override
    public void prepareWorker() {
        connector.openConnections();
    }

    @Override
    public boolean fixesBuilders() {
        return true;
    }

    @Override
    public InputChecksum distributePartition(
            Workspace workspace, BuildJob job, SortTask.Arguments arguments, int partitionIndex) {
        List<String> builders = arguments.builders();
        return exchange.getStore(workspace)
                .useSortedRows(job, arguments.levelCount(), List.of(partitionIndex), (rows, checksums) -> {
                    Map<String, SortedMap<Integer, byte[]>> segmentsByBuilder = new TreeMap<>();
                    node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
                        for (int shardIndex = 0; shardIndex < builders.size(); shardIndex++) {
                            ByteBuffer segment = rows.encodeSegment(shardIndex);
                            byte[] bytes = new byte[segment.remaining()];
                            segment.get(bytes);
                            segmentsByBuilder
                                    .computeIfAbsent(builders.get(shardIndex), key -> new TreeMap<>())
                                    .put(shardIndex, bytes);
                        }
                        return true;
                    });
                    List<Map.Entry<String, SortedMap<Integer, byte[]>>> messages =
                            new ArrayList<>(segmentsByBuilder.entrySet());
                    Collections.rotate(messages, partitionIndex);
                    node.tasks()
                            .mapParallel(
                                    messages,
                                    CONCURRENCY,
                                    message -> !node.peers().isSuspected(message.getKey())
                                            && Tasks.tryAction(
                                                    "Pushing rows",
                                                    () -> node.peers()
                                                            .callNode(
                                                                    message.getKey(),
                                                                    PUSH,
                                                                    new PushRequest(
                                                                            job, partitionIndex, message.getValue()))));
                    return checksums.getFirst();
                });
    }

    @Override
    public void pullRows(Workspace workspace, PullKind kind, PullRequest request, Consumer<ByteBuffer> sink) {
        List<Integer> partitions = kind == PullKind.SHARD ? readInbox(workspace, request, sink) : request.partitions();
        exchange.pullFromSources(workspace, kind, request.forwardFrom(node.getName(), partitions), sink);
    }

    /** Passes the pushed rows of a shard to {@code sink}, and returns the partitions that are still missing. */
    private List<Integer> readInbox(Workspace workspace, PullRequest request, Consumer<ByteBuffer> sink) {
        PushInbox inbox = getInbox(workspace);
        return node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
            List<Integer> missingPartitions = new ArrayList<>();
            for (int partitionIndex : request.partitions()) {
                inbox.tryReadSegment(request.keys()[0], partitionIndex)
                        .ifPresentOrElse(sink, () -> missingPartitions.add(partitionIndex));
            }
            return missingPartitions;
        });
    }

    private PushInbox getInbox(Workspace workspace) {
        return workspace.getStageState(PushInbox.class, () -> new PushInbox(node.scheduler(), store));
    }

    private record PushRequest(BuildJob job, int partitionIndex, SortedMap<Integer, byte[]> segments)
            implements BuildJob.Request {}
}
