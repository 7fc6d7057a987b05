package org.gngtree.cluster.monitor;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.gngtree.api.ClusterStatus;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.cluster.storage.ReplicaHealth;

/** Describes the leader's view of nodes and replicas. */
public final class ClusterInspector {
    private ClusterInspector() {}

    public static ClusterStatus describeCluster(String leaderName, Leadership leadership, BlobReplicator replicator) {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        Placement placement = replicator.getPlacement(catalog);
        Map<String, Integer> blobCounts = new HashMap<>();
        int underReplicatedCount = 0;
        int unavailableCount = 0;
        for (Blob blob : catalog.blobs().values()) {
            blob.replicas().forEach(worker -> blobCounts.merge(worker, 1, Integer::sum));
            underReplicatedCount += placement.isSufficient(health.listConfirmedReplicas(blob)) ? 0 : 1;
            unavailableCount += health.isReadable(blob) ? 0 : 1;
        }
        List<ClusterStatus.Node> nodes = catalog.members().values().stream()
                .map(member -> describeMember(leadership, member, blobCounts))
                .toList();
        return new ClusterStatus(
                leaderName, placement.getReplicaCount(), nodes, underReplicatedCount, unavailableCount);
    }

    private static ClusterStatus.Node describeMember(
            Leadership leadership, Member member, Map<String, Integer> blobCounts) {
        NodeDescriptor descriptor = member.descriptor();
        Optional<Heartbeat> heartbeat = leadership.findHeartbeat(descriptor.name());
        return new ClusterStatus.Node(
                descriptor.name(),
                descriptor.role(),
                descriptor.zone(),
                descriptor.endpoint(),
                heartbeat.isPresent(),
                member.draining(),
                blobCounts.getOrDefault(descriptor.name(), 0),
                heartbeat.map(Heartbeat::usableDiskBytes).orElse(0L));
    }
}
