package org.gngtree.cluster.build.shuffle;

import java.util.List;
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
    private final RunStores stores;

    ReplacementScanner(NodeContext node, Workspaces workspaces, RunStores stores) {
        this.node = node;
        this.stores = stores;
        workspaces.registerHandler(START_SCAN, this::startLocalScan);
    }

    /** Does not wait for the replies, because a pull starts what a worker has missed. */
    void startScans(BuildJob job, int levelCount) {
        for (String worker : node.peers().listAvailableWorkers()) {
            var _ = node.peers().startCall(worker, START_SCAN, new Request(job, levelCount));
        }
    }

    private boolean startLocalScan(Workspace workspace, Request request) {
        SourcePlan plan = workspace.getSources(request.job);
        RunStore store = stores.getStore(workspace, request.job, request.levelCount);
        Function<Integer, List<String>> replicaOrder = workspace.getOwners().loadReplicaOrder(request.job);
        for (int index : plan.listPartitionIndexes()) {
            if (plan.getLossGeneration(index) == request.job.sourceGeneration()
                    && replicaOrder.apply(index).indexOf(node.getName()) == 0) {
                var _ = store.startPartition(request.job, index);
            }
        }
        return true;
    }

    /** Asks for the replacements that the generation of {@code job} has added. */
    private record Request(BuildJob job, int levelCount) implements BuildJob.Request {}
}
