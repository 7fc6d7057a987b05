package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Tasks;

/** A worker's side of a pass: it computes the batches of a {@link PassDispatcher}, and keeps their results for the {@link ReduceTree}. */
final class PassRunner<A, R> {
    private final NodeContext node;
    private final BuildRecorder recorder;
    private final PartitionTask<A, R> task;
    private final RpcMethod<BatchRequest, Boolean> ownerMethod;
    private final RpcMethod<BatchRequest, Boolean> delegateMethod;

    PassRunner(NodeContext node, Workspaces workspaces, BuildRecorder recorder, PartitionTask<A, R> task) {
        this.node = node;
        this.recorder = recorder;
        this.task = task;
        ownerMethod = registerMethod(workspaces, "build.run.", "");
        delegateMethod = registerMethod(workspaces, "build.delegate.", "Delegated");
    }

    private RpcMethod<BatchRequest, Boolean> registerMethod(Workspaces workspaces, String prefix, String spanPrefix) {
        RpcMethod<BatchRequest, Boolean> method = RpcMethod.define(
                prefix + task.getName(), task.getPurpose(), RpcMethod.LONG_TIMEOUT, BatchRequest.class, Boolean.class);
        workspaces.registerHandler(method, (workspace, request) -> {
            getResults(workspace)
                    .getValue(
                            new BatchKey(getPassName(request.arguments), request.partitions),
                            () -> task.getResultCodec().encoder().apply(computeBatch(workspace, request, spanPrefix)));
            return true;
        });
        return method;
    }

    /** Returns once {@code worker} has the result. {@code isDelegated} tells profiles that it is not the owner of {@code partitions}. */
    void requestBatch(String worker, boolean isDelegated, BuildJob job, byte[] arguments, List<Integer> partitions) {
        node.peers()
                .callNode(
                        worker,
                        isDelegated ? delegateMethod : ownerMethod,
                        new BatchRequest(job, arguments, partitions));
    }

    /** Returns the total of {@code partitions}. It uses up the results of their batches, and computes what is missing. */
    R collectResults(Workspace workspace, BuildJob job, byte[] arguments, List<Integer> partitions) {
        Set<Integer> missing = new LinkedHashSet<>(partitions);
        List<Supplier<R>> results = new ArrayList<>();
        getResults(workspace).listFutures().forEach((key, future) -> {
            if (key.passName.equals(getPassName(arguments)) && missing.containsAll(key.partitions)) {
                key.partitions.forEach(missing::remove);
                results.add(() -> task.getResultCodec().decoder().apply(Tasks.joinUnwrapped(future)));
            }
        });
        for (List<Integer> batch : PartitionBatches.cutLocalBatches(node, workspace, job, List.copyOf(missing))) {
            results.add(() -> task.prepareTask(
                            workspace, job, task.getArgumentCodec().decoder().apply(arguments))
                    .apply(batch));
        }
        ReduceTotal<R> total = new ReduceTotal<>(task);
        node.tasks().mapParallel(results, node.getTaskSlotCount(), result -> {
            total.addResult(result.get());
            return true;
        });
        Set<Integer> collected = Set.copyOf(partitions);
        getResults(workspace)
                .removeKeys(
                        key -> key.passName.equals(getPassName(arguments)) && collected.containsAll(key.partitions));
        task.finishPass(workspace, job, task.getArgumentCodec().decoder().apply(arguments), partitions);
        return total.getResult();
    }

    private R computeBatch(Workspace workspace, BatchRequest request, String spanPrefix) {
        A arguments = task.getArgumentCodec().decoder().apply(request.arguments);
        task.fetchValues(workspace.getValues(), request.job, arguments);
        return recorder.recordSpan(
                request.getOwnerId(),
                spanPrefix + task.getName(),
                () -> PartitionBatches.splitBatch(node, workspace, request.job, request.partitions).stream()
                        .map(task.prepareTask(workspace, request.job, arguments))
                        .reduce(task::mergeResults)
                        .orElseThrow());
    }

    private String getPassName(byte[] arguments) {
        return task.getName() + HexFormat.of().formatHex(arguments);
    }

    private static Memoizer<BatchKey, byte[]> getResults(Workspace workspace) {
        return workspace.getStageState(Results.class, () -> new Results(new Memoizer<>())).encodedResults;
    }

    private record Results(Memoizer<BatchKey, byte[]> encodedResults) implements Workspace.StageState {}

    private record BatchKey(String passName, List<Integer> partitions) {}

    private record BatchRequest(BuildJob job, byte[] arguments, List<Integer> partitions) implements BuildJob.Request {}
}
