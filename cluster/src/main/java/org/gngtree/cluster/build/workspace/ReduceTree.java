package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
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
public final class ReduceTree<A, R> {
    private static final int AGGREGATOR_CANDIDATE_COUNT = 2;

    private final NodeContext node;
    private final BuildRecorder recorder;
    private final PartitionTask<A, R> task;
    private final RpcMethod<Request, byte[]> method;

    public ReduceTree(NodeContext node, Workspaces workspaces, BuildRecorder recorder, PartitionTask<A, R> task) {
        this.node = node;
        this.recorder = recorder;
        this.task = task;
        this.method = RpcMethod.define(
                "build.reduce." + task.getName(),
                task.getPurpose(),
                RpcMethod.LONG_TIMEOUT,
                Request.class,
                byte[].class);
        workspaces.registerHandler(
                method,
                (workspace, request) -> task.getResultCodec().encoder().apply(handleRequest(workspace, request)));
    }

    /** Returns the merged result of all partitions, of which there must be at least one. */
    public R reduceAll(Workspace workspace, BuildJob job, A arguments) {
        return reduceRemotely(
                workspace,
                job,
                task.getArgumentCodec().encoder().apply(arguments),
                workspace.getInput().listPartitionIndexes(),
                Integer.MAX_VALUE);
    }

    private R handleRequest(Workspace workspace, Request request) {
        A arguments = task.getArgumentCodec().decoder().apply(request.arguments());
        task.fetchValues(workspace.getValues(), request.job(), arguments);
        if (request.height() > 0) {
            BuildJob job = request.job().forwardFrom(node.getName());
            return reduceRemotely(workspace, job, request.arguments(), request.partitions(), request.height());
        }
        IntFunction<R> function = task.prepareTask(workspace, request.job(), arguments, request.partitions());
        Total total = new Total();
        recorder.recordSpan(
                request.getOwnerId(),
                task.getName(),
                () -> node.tasks()
                        .mapParallel(
                                request.partitions(),
                                // A scan can keep most rows of its partition as a sample.
                                node.getTaskSlotCount(),
                                index -> total.addResult(function.apply(index))));
        return total.getResult();
    }

    private R reduceRemotely(
            Workspace workspace, BuildJob job, byte[] arguments, List<Integer> partitions, int maxHeight) {
        Function<Integer, List<String>> replicaFunction =
                index -> workspace.getInput().orderReplicas(node, index);
        SortedMap<String, List<Integer>> partitionsByWorker = new TreeMap<>();
        for (int index : partitions) {
            String worker = replicaFunction.apply(index).stream().findFirst().orElse(node.getName());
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
        BiFunction<String, List<Integer>, byte[]> call = (worker, indexes) ->
                node.peers().callNode(worker, method, new Request(job, arguments, indexes, childHeight));
        Total total = new Total();
        Consumer<byte[]> sink =
                reply -> total.addResult(task.getResultCodec().decoder().apply(reply));
        if (childHeight == 0) {
            new Scatter<>(node.scheduler(), HedgePolicy.BUILD, replicaFunction, call)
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
    private record Request(BuildJob job, byte[] arguments, List<Integer> partitions, int height)
            implements BuildJob.Request {}

    private final class Total {
        private @Nullable R result;

        synchronized boolean addResult(R added) {
            result = result == null ? added : task.mergeResults(result, added);
            return true;
        }

        synchronized R getResult() {
            return Objects.requireNonNull(result);
        }
    }
}
