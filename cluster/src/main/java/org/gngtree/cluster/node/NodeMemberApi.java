package org.gngtree.cluster.node;

import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.MemberApi;
import org.gngtree.api.NodeRole;
import org.gngtree.api.NodeStatus;
import org.gngtree.api.QueryStatistics;
import org.gngtree.api.Release;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.config.Revocations;
import org.gngtree.cluster.lease.ReadLease;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.LeaderMethods;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.monitor.QueryStatisticsCollector;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.core.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link MemberApi}. */
final class NodeMemberApi implements MemberApi {
    private final NodeContext node;
    private final ReadLease lease;
    private final VersionLoader versionLoader;
    private final CatalogClient catalogClient;
    private final WriteRequests writes;
    private final QueryStatisticsCollector queryStatistics;
    private final @Nullable Coordinator coordinator;

    NodeMemberApi(
            NodeContext node,
            ReadLease lease,
            VersionLoader versionLoader,
            QueryStatisticsCollector queryStatistics,
            @Nullable Coordinator coordinator) {
        this.node = node;
        this.lease = lease;
        this.versionLoader = versionLoader;
        this.catalogClient = node.catalogClient();
        this.writes = new WriteRequests(node);
        this.queryStatistics = queryStatistics;
        this.coordinator = coordinator;
    }

    @Override
    public NodeStatus getNodeStatus() {
        return new NodeStatus(
                node.getName(),
                node.self().role(),
                lease.isValid()
                        && node.getCatalog().members().containsKey(node.getName())
                        && catalogClient.getSpeeds().hasLocalNodeStarted(),
                coordinator != null && coordinator.isLeader(),
                coordinator != null && coordinator.isVoting(),
                lease.getRemainingSeconds(),
                node.getCatalog().revision(),
                Kernels.getName(),
                Release.NUMBER);
    }

    @Override
    public ClusterStatus getClusterStatus() {
        return catalogClient.callLeader(LeaderMethods.GET_STATUS, true);
    }

    @Override
    public QueryStatistics getQueryStatistics() {
        return queryStatistics.collectStatistics();
    }

    @Override
    public void setDraining(String worker, boolean draining, @Nullable String idempotencyKey) {
        Catalog catalog = catalogClient.readLatest();
        int minWorkerCount = catalog.findMinReplicaCount(node.settings().initialWorkerCount());
        // Draining a worker that already takes no files leaves as many live ones as before.
        boolean takesFiles =
                catalog.listAcceptingWorkers().contains(worker) && !catalogClient.hasHeartbeatTimedOut(worker);
        List<String> downWorkers = takesFiles ? node.peers().listDownWorkers() : List.of();
        writes.submitRequest(
                idempotencyKey,
                key -> new MemberCommands.SetDraining(key, worker, draining, minWorkerCount, downWorkers),
                "draining",
                worker,
                draining);
    }

    @Override
    public void removeNode(String name, boolean abandonOrphanedFiles, @Nullable String idempotencyKey) {
        String key = writes.resolveKey(idempotencyKey);
        catalogClient.submitCommand(
                LeaderMethods.REMOVE_NODE,
                new LeaderMethods.RemovalRequest(
                        ClientRequest.create(WriteRequests.resolveRequestId(key), "remove-node", name),
                        new MemberCommands.RemoveNode(key, name),
                        abandonOrphanedFiles));
        versionLoader.activateRevision(node.getCatalog().revision());
    }

    @Override
    public void removeDirectory(String worker, String directoryId, @Nullable String idempotencyKey) {
        writes.submitRequest(
                idempotencyKey,
                key -> new MemberCommands.RemoveDirectory(key, worker, directoryId),
                "remove-directory",
                worker,
                directoryId);
    }

    @Override
    public void addNode(String name, @Nullable String idempotencyKey) {
        Catalog catalog = catalogClient.readLatest();
        Member member = catalog.members().get(name);
        Revocations.Removal removal =
                catalog.memberChanges().revocations().removals().get(name);
        if (member == null && removal != null) {
            writes.submitRequest(idempotencyKey, key -> new MemberCommands.AddNode(key, name), "add-node", name);
            versionLoader.activateRevision(node.getCatalog().revision());
            if (removal.role() == NodeRole.WORKER) {
                return;
            }
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    name
                            + " is readmitted; start it with an empty data directory, and repeat this request to make it a voter");
        }
        // The error is retryable, because the node may be starting.
        if (member == null || catalogClient.hasHeartbeatTimedOut(name)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no node named '" + name + "' is running in this cluster");
        }
        if (member.descriptor().role() == NodeRole.COORDINATOR) {
            catalogClient.callLeader(LeaderMethods.ADD_VOTER, name);
        }
    }
}
