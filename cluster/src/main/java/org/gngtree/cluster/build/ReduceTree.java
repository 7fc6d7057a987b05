package org.gngtree.cluster.build;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link PartitionTask} on every partition and merges the results along a tree of workers, so that no node
 * receives more than {@code reduceFanOut} of them. A failed or slow inner node is replaced by one of its descendants.
 */
final class ReduceTree {
    private static final RpcMethod<Request, byte[]> REDUCE = RpcMethod.define(
            "build.reduce", RpcMethod.Purpose.TRAINING, RpcMethod.LONG_TIMEOUT, Request.class, byte[].class);

    /** The same for training rounds, whose bytes are reported separately. */
    private static final RpcMethod<Request, byte[]> ACCUMULATE = RpcMethod.define(
            "build.accumulate", RpcMethod.Purpose.STATISTICS, RpcMethod.LONG_TIMEOUT, Request.class, byte[].class);

    private static final int AGGREGATOR_CANDIDATE_COUNT = 2;

    private final NodeContext node;
    private final BuildRecorder recorder;
    private final PeerConnector connector;

    ReduceTree(NodeContext node, Workspaces workspaces, BuildRecorder recorder) {
        this.node = node;
        this.recorder = recorder;
        this.connector = new PeerConnector(node);
        for (RpcMethod<Request, byte[]> method : List.of(REDUCE, ACCUMULATE)) {
            workspaces.registerHandler(
                    method, (workspace, request) -> handleRequest(workspace, request, request.task()));
        }
    }

    /** Returns the merged result of all partitions, of which there must be at least one. */
    <T> T reduceAll(Workspace workspace, BuildJob job, PartitionTask<T> task) {
        return reduceRemotely(workspace, job, task, workspace.listPartitionIndexes(), Integer.MAX_VALUE);
    }

    private <T> byte[] handleRequest(Workspace workspace, Request request, PartitionTask<T> task) {
        task.fetchValues(workspace.getValues(), request.job());
        if (request.height() > 0) {
            BuildJob job = request.job().forwardFrom(node.getName());
            return task.encodeResult(reduceRemotely(workspace, job, task, request.partitions(), request.height()));
        }
        if (workspace.markStarted() && !workspace.isTwoHop()) {
            connector.openConnections();
        }
        IntFunction<T> function = task.prepareTask(node, workspace, request.job(), request.partitions());
        Total<T> total = new Total<>(task);
        recorder.recordSpan(
                request.getOwnerId(),
                task.getClass().getSimpleName(),
                () -> node.tasks()
                        .mapParallel(
                                request.partitions(),
                                node.scheduler().getCoreCount() + 1,
                                index -> total.addResult(function.apply(index))));
        return task.encodeResult(total.getResult());
    }

    private <T> T reduceRemotely(
            Workspace workspace, BuildJob job, PartitionTask<T> task, List<Integer> partitions, int maxHeight) {
        SortedMap<String, List<Integer>> partitionsByWorker = new TreeMap<>();
        for (int index : partitions) {
            String worker = workspace.orderReplicas(index).stream().findFirst().orElse(node.getName());
            partitionsByWorker.computeIfAbsent(worker, key -> new ArrayList<>()).add(index);
        }
        List<String> workers = List.copyOf(partitionsByWorker.keySet());
        int fanOut = node.settings().reduceFanOut();
        int height = 1;
        int groupSize = 1;
        for (; height < maxHeight && (long) groupSize * fanOut < workers.size(); height++) {
            groupSize *= fanOut;
        }
        int childHeight = height - 1;
        RpcMethod<Request, byte[]> method = task instanceof PartitionTask.Accumulate ? ACCUMULATE : REDUCE;
        BiFunction<String, List<Integer>, byte[]> call = (worker, indexes) ->
                node.peers().callNode(worker, method, new Request(job, task, indexes, childHeight));
        Total<T> total = new Total<>(task);
        Consumer<byte[]> sink = reply -> total.addResult(task.decodeResult(reply));
        if (childHeight == 0) {
            new Scatter<>(node.scheduler(), HedgePolicy.BUILD, workspace::orderReplicas, call)
                    .reportStragglersTo(node.catalogClient()::reportStraggler)
                    .streamReplies(partitions, sink);
        } else {
            Scatter<List<String>, byte[]> scatter = new Scatter<>(
                    node.scheduler(),
                    HedgePolicy.FORWARDED_BUILD,
                    this::listAggregators,
                    (worker, groups) -> call.apply(
                            worker,
                            groups.stream()
                                    .flatMap(List::stream)
                                    .flatMap(member -> partitionsByWorker.getOrDefault(member, List.of()).stream())
                                    .toList()));
            scatter.streamReplies(splitEvenly(workers, Math.ceilDiv(workers.size(), groupSize)), sink);
        }
        return total.getResult();
    }

    private List<String> listAggregators(List<String> group) {
        return Stream.concat(
                        node.peers().orderByHealth(group).stream().limit(AGGREGATOR_CANDIDATE_COUNT),
                        Stream.of(node.getName()))
                .toList();
    }

    private static List<List<String>> splitEvenly(List<String> workers, int groupCount) {
        return IntStream.range(0, groupCount)
                .mapToObj(index ->
                        workers.subList(index * workers.size() / groupCount, (index + 1) * workers.size() / groupCount))
                .toList();
    }

    /** With {@code height} 0 the receiver scans the partitions itself; otherwise it is the root of a subtree. */
    private record Request(BuildJob job, PartitionTask<?> task, List<Integer> partitions, int height)
            implements BuildJob.Request {}

    private static final class Total<T> {
        private final PartitionTask<T> task;
        private @Nullable T result;

        Total(PartitionTask<T> task) {
            this.task = task;
        }

        synchronized boolean addResult(T added) {
            result = result == null ? added : task.mergeResults(result, added);
            return true;
        }

        synchronized T getResult() {
            return Objects.requireNonNull(result);
        }
    }
}
