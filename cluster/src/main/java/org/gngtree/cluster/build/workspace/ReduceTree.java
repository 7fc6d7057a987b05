package org.gngtree.cluster.build.workspace;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Runs a {@link PartitionTask} on every partition with a {@link PassDispatcher}, and then merges the results along a tree of workers, so that no node
 * receives more than {@code reduceFanOut} of them. A failed or slow inner node is replaced by one of its descendants.
 */
public final class ReduceTree<A, R> {
    private static final String COLLECT_SPAN = "Collect results";
    private static final int AGGREGATOR_CANDIDATE_COUNT = 2;

    /** The call for a worker's chunks may be waiting for their scan after a loss of row files, which takes about this long on one core. */
    private static final HedgePolicy ROW_FILE_POLICY =
            new HedgePolicy(Duration.ofSeconds(12), 4, HedgePolicy.BUILD.maxDelay());

    private final NodeContext node;
    private final BuildRecorder recorder;
    private final PassRunner<A, R> passRunner;
    private final PassDispatcher dispatcher;
    private final PartitionTask<A, R> task;
    private final RpcMethod<Request, byte[]> method;

    public ReduceTree(NodeContext node, Workspaces workspaces, BuildRecorder recorder, PartitionTask<A, R> task) {
        this.node = node;
        this.recorder = recorder;
        this.passRunner = new PassRunner<>(node, workspaces, recorder, task);
        this.dispatcher = new PassDispatcher(node, task, passRunner);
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

    /** Returns the merged result of all partitions, of which there must be at least one, and records their new owners. */
    public R reduceAll(Workspace workspace, BuildJob job, A arguments) {
        return reduceAll(workspace, job, arguments, _ -> {});
    }

    /** Like {@link #reduceAll(Workspace, BuildJob, Object)}. {@code rowFilePass} receives the running dispatch, and returns before the collection. */
    public R reduceAll(Workspace workspace, BuildJob job, A arguments, Consumer<CompletableFuture<?>> rowFilePass) {
        byte[] encodedArguments = task.getArgumentCodec().encoder().apply(arguments);
        CompletableFuture<Boolean> dispatch = node.tasks().forkTask(() -> {
            dispatcher.dispatchBatches(workspace, workspace.getOwners().attachMoves(job), encodedArguments);
            return true;
        });
        rowFilePass.accept(dispatch);
        Tasks.joinUnwrapped(dispatch);
        return recorder.recordSpan(
                job.key().id(),
                COLLECT_SPAN,
                () -> reduceRemotely(
                        workspace,
                        workspace.getOwners().attachMoves(job),
                        encodedArguments,
                        workspace.getSources(job).listPartitionIndexes(),
                        Integer.MAX_VALUE));
    }

    private R handleRequest(Workspace workspace, Request request) {
        A arguments = task.getArgumentCodec().decoder().apply(request.arguments());
        task.fetchValues(workspace.getValues(), request.job(), arguments);
        return request.height() > 0
                ? reduceRemotely(workspace, request.job(), request.arguments(), request.partitions(), request.height())
                : recorder.recordSpan(
                        request.getOwnerId(),
                        COLLECT_SPAN,
                        () -> passRunner.collectResults(
                                workspace, request.job(), request.arguments(), request.partitions()));
    }

    private R reduceRemotely(
            Workspace workspace, BuildJob receivedJob, byte[] arguments, List<Integer> partitions, int maxHeight) {
        // The substitute of an aggregator would otherwise wait for a holder that is already replaced.
        workspace.getRowSources().checkCurrent(receivedJob.sourceGeneration());
        Function<Integer, List<String>> replicaFunction = workspace.getOwners().loadReplicaOrder(receivedJob);
        BuildJob job = receivedJob.forwardFrom(node.getName());
        SortedMap<String, List<Integer>> partitionsByWorker = new TreeMap<>();
        for (int index : partitions) {
            String worker = replicaFunction.apply(index).stream().findFirst().orElse(node.getName());
            partitionsByWorker.computeIfAbsent(worker, key -> new ArrayList<>()).add(index);
        }
        List<String> workers = List.copyOf(partitionsByWorker.keySet());
        int fanOut = node.settings().reduceFanOut();
        int height = 1;
        for (long capacity = fanOut; height < maxHeight && capacity < workers.size(); capacity *= fanOut) {
            height++;
        }
        int childHeight = height - 1;
        BiFunction<String, List<Integer>, byte[]> call = (worker, indexes) ->
                node.peers().callNode(worker, method, new Request(job, arguments, indexes, childHeight));
        ReduceTotal<R> total = new ReduceTotal<>(task);
        if (childHeight == 0) {
            HedgePolicy policy = workspace.getSources(job).hasRowFiles() ? ROW_FILE_POLICY : HedgePolicy.BUILD;
            workspace
                    .getOwners()
                    .createScatter(receivedJob, policy, _ -> null, call)
                    .streamReplies(
                            partitions,
                            reply -> total.addReply(
                                    reply.orElseThrow(workspace.getRowSources()::createReplacementError)));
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
            // With equal fan-outs on all levels, no single worker merges the results of half of the cluster.
            int groupCount = Math.min(fanOut, (int) Math.ceil(StrictMath.pow(workers.size(), 1.0 / height)));
            scatter.streamReplies(splitEvenly(workers, groupCount), total::addReply);
        }
        return total.getResult();
    }

    private List<String> listAggregators(List<String> group) {
        return Stream.concat(
                        node.peers().orderByHealth(group).stream().limit(AGGREGATOR_CANDIDATE_COUNT),
                        Stream.of(node.getName()))
                .toList();
    }

    static List<List<String>> splitEvenly(List<String> workers, int groupCount) {
        return IntStream.range(0, groupCount)
                .mapToObj(index ->
                        workers.subList(index * workers.size() / groupCount, (index + 1) * workers.size() / groupCount))
                .toList();
    }

    /** With {@code height} 0 the receiver returns its own results; otherwise it is the root of a subtree. */
    private record Request(BuildJob job, byte[] arguments, List<Integer> partitions, int height)
            implements BuildJob.Request {}
}
