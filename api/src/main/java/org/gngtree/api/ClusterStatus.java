package org.gngtree.api;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the cluster.
 *
 * @param underReplicatedBlobCount files with fewer confirmed replicas on live workers than required
 * @param unavailableBlobCount files with no replica on a live worker
 * @param zoneViolationCount files whose replicas are in fewer zones than the cluster allows
 * @param clusterId changes with each restore and each forced recovery
 * @param idFloor new ids and version numbers lie above it
 * @param voters the coordinators that elect the leader
 */
public record ClusterStatus(
        String leader,
        int replicaCount,
        List<Node> nodes,
        int underReplicatedBlobCount,
        int unavailableBlobCount,
        int zoneViolationCount,
        UUID clusterId,
        long idFloor,
        List<String> voters) {

    /**
     * A registered node. A draining worker can be switched off once {@code blobCount} is 0.
     *
     * @param heartbeatPending whether {@code alive} is false only because the leader is new, and has neither received
     *     a heartbeat of the node nor reached its timeout
     * @param release the release that the node last stated to the leader, even if it was refused; null if it has stated none
     * @param orphanedFileCount its files of the {@link OrphanList}, as last reported
     */
    public record Node(
            String name,
            NodeRole role,
            String zone,
            String endpoint,
            boolean alive,
            boolean heartbeatPending,
            boolean draining,
            int blobCount,
            long usableDiskBytes,
            @Nullable String release,
            int orphanedFileCount,
            long orphanedBytes) {}
}
