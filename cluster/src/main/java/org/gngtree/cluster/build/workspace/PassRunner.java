package org.gngtree.cluster.build.workspace;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;

/**
 * A worker's side of a {@link ReduceTree}. It runs a {@link BalancedPass} over the worker's partitions, then offers help to the workers with
 * which it shares chunks, and computes the batches that they delegate.
 */
final class PassRunner<A, R> {
    /** The owner of a partition also stores and sends its rows, so a helper stops at this multiple of an even share. */
    private static final double MAX_SHARE_FACTOR = 1.5;

    private static final int MAX_OFFER_COUNT = 8;

    private final NodeContext node;
    private final BuildRecorder recorder;
    private final PartitionTask<A, R> task;
    private final RpcMethod<Offer, Boolean> offerMethod;
    private final RpcMethod<BatchRequest, byte[]> batchMethod;

    PassRunner(NodeContext node, Workspaces workspaces, BuildRecorder recorder, PartitionTask<A, R> task) {
        this.node = node;
        this.recorder = recorder;
        this.task = task;
        offerMethod = RpcMethod.define(
                "build.offer." + task.getName(), task.getPurpose(), Duration.ofSeconds(30), Offer.class, Boolean.class);
        batchMethod = RpcMethod.define(
                "build.delegate." + task.getName(),
                task.getPurpose(),
                RpcMethod.LONG_TIMEOUT,
                BatchRequest.class,
                byte[].class);
        workspaces.registerHandler(offerMethod, (workspace, offer) -> {
            getPasses(workspace).running.forEach(pass -> pass.addHelper(offer.job.sender(), offer.slotCount));
            return true;
        });
        workspaces.registerHandler(batchMethod, this::computeDelegatedBatch);
    }

    /** Returns the total of {@code partitions}. This node must hold the shared values of the task. */
    ReduceTotal<R> runPass(Workspace workspace, BuildJob job, byte[] arguments, List<Integer> partitions) {
        BuildJob forwardedJob = job.forwardFrom(node.getName());
        BuildInput input = workspace.getInput();
        long rowBytes = BuildSizing.estimateEncodedBytes(1, input.dimension())
                + input.columns().estimateMemoryBytes(1);
        SourcePlan sources = workspace.getSources(job);
        ReduceTotal<R> total = new ReduceTotal<>(task);
        BalancedPass<R> pass = new BalancedPass<>(
                node,
                workspace,
                sources,
                new PartitionQueue(
                        partitions,
                        sources::getMaxRowCount,
                        input.countTransferRows(node),
                        task.getMaxBatchBytes(node.settings()) / rowBytes),
                task.prepareTask(
                        workspace, job, task.getArgumentCodec().decoder().apply(arguments)),
                (helper, batch) -> task.getResultCodec()
                        .decoder()
                        .apply(node.peers()
                                .callNode(helper, batchMethod, new BatchRequest(forwardedJob, arguments, batch))),
                total);
        Passes passes = getPasses(workspace);
        if (task.allowsDelegation()) {
            passes.running.add(pass);
        }
        try {
            recorder.recordSpan(job.key().id(), task.getName(), () -> {
                pass.drainQueue();
                return true;
            });
        } finally {
            passes.running.remove(pass);
        }
        if (task.allowsDelegation()) {
            offerHelp(workspace, forwardedJob, partitions);
        }
        pass.collectDelegations();
        return total;
    }

    private void offerHelp(Workspace workspace, BuildJob job, List<Integer> ownPartitions) {
        SourcePlan sources = workspace.getSources(job);
        long shareRowCount = BuildSizing.computeShare(
                node.settings(),
                workspace.getInput().rowCount(),
                node.peers().listAvailableWorkers().size());
        long spareRowCount = (long) (MAX_SHARE_FACTOR * shareRowCount) - sources.countMaxRows(ownPartitions);
        getPasses(workspace).spareRowCount.set(spareRowCount);
        if (spareRowCount <= 0) {
            return;
        }
        Map<String, Integer> sharedCounts = new TreeMap<>();
        for (int index : ownPartitions) {
            if (!sources.isClustered(index)) {
                workspace
                        .getInput()
                        .orderReplicas(node, sources.getChunkSliceIndex(index))
                        .forEach(peer -> sharedCounts.merge(peer, 1, Integer::sum));
            }
        }
        sharedCounts
                .keySet()
                .removeIf(peer -> peer.equals(node.getName()) || node.peers().isAvoided(peer));
        Offer offer = new Offer(job, node.getTaskSlotCount());
        sharedCounts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_OFFER_COUNT)
                .forEach(peer -> node.scheduler()
                        .startThread(() -> Tasks.tryAction(
                                "Offering help", () -> node.peers().callNode(peer.getKey(), offerMethod, offer))));
    }

    private byte[] computeDelegatedBatch(Workspace workspace, BatchRequest request) {
        long rowCount = workspace.getSources(request.job).countMaxRows(request.partitions);
        if (getPasses(workspace).spareRowCount.getAndAdd(-rowCount) <= 0) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    node.getName() + " already has " + MAX_SHARE_FACTOR + " times an even share of the rows");
        }
        A arguments = task.getArgumentCodec().decoder().apply(request.arguments);
        task.fetchValues(workspace.getValues(), request.job, arguments);
        R result = recorder.recordSpan(
                request.getOwnerId(),
                "Delegated" + task.getName() + " of " + request.job.sender(),
                () -> task.prepareTask(workspace, request.job, arguments).apply(request.partitions));
        return task.getResultCodec().encoder().apply(result);
    }

    private static Passes getPasses(Workspace workspace) {
        return workspace.getStageState(Passes.class, Passes::new);
    }

    /** The passes of one build that accept helpers on this worker, and the rows that it may still take from others. */
    private static final class Passes implements Workspace.StageState {
        private final List<BalancedPass<?>> running = new CopyOnWriteArrayList<>();
        private final AtomicLong spareRowCount = new AtomicLong();
    }

    /** The sender of {@code job} is idle, and can compute {@code slotCount} batches at once. */
    private record Offer(BuildJob job, int slotCount) implements BuildJob.Request {}

    private record BatchRequest(BuildJob job, byte[] arguments, List<Integer> partitions) implements BuildJob.Request {}
}
