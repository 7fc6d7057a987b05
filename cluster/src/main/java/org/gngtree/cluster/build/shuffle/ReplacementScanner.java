package org.gngtree.cluster.build.shuffle;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Starts the scan for row files that are lost after the pass on all workers at once. A pull calls only some of them at a time, so scans on
 * demand would run in several rounds.
 */
final class ReplacementScanner {
    private static final RpcMethod<Request, Boolean> START_SCAN = RpcMethod.define(
            "build.start-scan", RpcMethod.Purpose.SHUFFLE, RpcMethod.LONG_TIMEOUT, Request.class, Boolean.class);

    private final NodeContext node;
    private final BatchSorter sorter;

    ReplacementScanner(NodeContext node, Workspaces workspaces, BatchSorter sorter) {
        this.node = node;
        this.sorter = sorter;
        workspaces.registerHandler(START_SCAN, this::runLocalScan);
    }

    /** The result completes once half of the workers have ended. A pull starts what a worker has missed, and hedges a late one. */
    CompletableFuture<?> startScan(BuildJob job, int levelCount) {
        List<String> workers = node.peers().listAvailableWorkers();
        if (workers.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        AtomicInteger endCount = new AtomicInteger();
        for (String worker : workers) {
            var _ = node.peers()
                    .startCall(worker, START_SCAN, new Request(job, levelCount))
                    .whenComplete((_, _) -> {
                        if (2 * endCount.incrementAndGet() >= workers.size()) {
                            end.complete(true);
                        }
                    });
        }
        return end;
    }

    /** Release 0.5.0 replies before the end. */
    private boolean runLocalScan(Workspace workspace, Request request) {
        SourcePlan plan = workspace.getSources(request.job);
        Function<Integer, List<String>> replicaOrder = workspace.getOwners().loadReplicaOrder(request.job);
        sorter.sortPartitions(
                workspace,
                request.job,
                request.levelCount,
                plan.listPartitionIndexes().stream()
                        .filter(index -> plan.getLossGeneration(index) == request.job.sourceGeneration()
                                && replicaOrder.apply(index).indexOf(node.getName()) == 0)
                        .toList());
        return true;
    }

    /** Asks for the replacements that the generation of {@code job} has added. */
    private record Request(BuildJob job, int levelCount) implements BuildJob.Request {}
}
