package org.gngtree.cluster.monitor;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.OrphanReport;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.cluster.storage.ReplicaHealth;

/** Describes the leader's view of nodes and replicas. */
public final class ClusterInspector {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** The time that a node gets, beyond its heartbeat interval, to find a new leader. */
    private static final Duration LEADER_DISCOVERY_DELAY = Duration.ofMillis(500);

    private ClusterInspector() {}

    /** A new leader first waits up to one heartbeat interval, so that it does not report healthy nodes as down. */
    public static ClusterStatus describeCluster(NodeContext node, Leadership leadership, BlobReplicator replicator) {
        Set<String> pendingNodes = awaitHeartbeats(node, leadership);
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        Placement placement = replicator.getPlacement(catalog);
        Map<String, Integer> blobCounts = new HashMap<>();
        int underReplicatedCount = 0;
        int unavailableCount = 0;
        int zoneViolationCount = 0;
        for (Map.Entry<ReplicaSet, Integer> entry : countReplicaSets(health).entrySet()) {
            ReplicaSet replicas = entry.getKey();
            int blobCount = entry.getValue();
            replicas.listed.forEach(worker -> blobCounts.merge(worker, blobCount, Integer::sum));
            boolean isSufficient = placement.isSufficient(replicas.confirmed);
            underReplicatedCount += isSufficient ? 0 : blobCount;
            // A replica that is unreachable is no violation until its repair is due, and one that is still being
            // fetched ends none.
            List<String> holders = isSufficient ? replicas.confirmed : health.selectWithinRepairDelay(replicas.listed);
            zoneViolationCount += placement.isSpread(holders) ? 0 : blobCount;
            unavailableCount += replicas.isReadable ? 0 : blobCount;
        }
        List<ClusterStatus.Node> nodes = catalog.members().values().stream()
                .map(member -> describeMember(node, leadership, member, blobCounts, pendingNodes))
                .toList();
        return new ClusterStatus(
                node.getName(),
                placement.getReplicaCount(),
                nodes,
                underReplicatedCount,
                unavailableCount,
                zoneViolationCount,
                node.getClusterId(catalog),
                catalog.findEpoch().computeIdFloor(),
                leadership.listVoters());
    }

    /** Files share few copysets, so the placement rules run once for many files. */
    private static Map<ReplicaSet, Integer> countReplicaSets(ReplicaHealth health) {
        Map<ReplicaSet, Integer> blobCounts = new HashMap<>();
        for (Blob blob : health.getCatalog().blobs().values()) {
            blobCounts.merge(
                    new ReplicaSet(blob.replicas(), health.listConfirmedReplicas(blob), health.isReadable(blob)),
                    1,
                    Integer::sum);
        }
        return blobCounts;
    }

    /** Returns the nodes that still have neither sent a heartbeat in this term nor timed out. */
    private static Set<String> awaitHeartbeats(NodeContext node, Leadership leadership) {
        long startNanoTime = node.scheduler().getNanoTime();
        Set<String> pendingNodes =
                new HashSet<>(leadership.getCatalog().members().keySet());
        Duration timeout = Heartbeat.getInterval(pendingNodes.size()).plus(LEADER_DISCOVERY_DELAY);
        while (true) {
            pendingNodes.removeIf(name -> leadership.hasHeartbeatTimedOut(name)
                    || leadership.findHeartbeat(name).isPresent());
            if (pendingNodes.isEmpty() || node.tasks().hasElapsed(startNanoTime, timeout)) {
                return pendingNodes;
            }
            node.tasks().sleep(POLL_INTERVAL);
            if (!leadership.isCurrent()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, node.getName() + " is no longer the leader");
            }
        }
    }

    private static ClusterStatus.Node describeMember(
            NodeContext node,
            Leadership leadership,
            Member member,
            Map<String, Integer> blobCounts,
            Set<String> pendingNodes) {
        NodeDescriptor descriptor = member.descriptor();
        boolean isPending = pendingNodes.contains(descriptor.name());
        Optional<Heartbeat> heartbeat = isPending ? Optional.empty() : leadership.findHeartbeat(descriptor.name());
        Optional<OrphanReport> orphans = heartbeat
                .map(Heartbeat::orphans)
                .or(() -> Optional.ofNullable(
                        leadership.getCatalog().orphanReports().get(descriptor.name())));
        int unreleasedFileCount = member.draining()
                ? heartbeat.map(Heartbeat::unreleasedFileCount).orElse(0)
                        + orphans.map(OrphanReport::uncopiedFileCount).orElse(0)
                : 0;
        return new ClusterStatus.Node(
                descriptor.name(),
                descriptor.role(),
                descriptor.zone(),
                descriptor.endpoint(),
                heartbeat.isPresent(),
                isPending,
                member.draining(),
                Math.max(blobCounts.getOrDefault(descriptor.name(), 0), unreleasedFileCount),
                heartbeat.map(Heartbeat::usableDiskBytes).orElse(0L),
                node.rpc().findRelease(descriptor.address()).orElse(null),
                orphans.map(OrphanReport::fileCount).orElse(0),
                orphans.map(OrphanReport::byteCount).orElse(0L));
    }

    private record ReplicaSet(List<String> listed, List<String> confirmed, boolean isReadable) {}
}
