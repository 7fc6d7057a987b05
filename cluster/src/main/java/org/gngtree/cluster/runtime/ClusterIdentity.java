package org.gngtree.cluster.runtime;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to which a process belongs. A cluster id stands for one history of the catalog, so a restore or a forced
 * recovery creates a new one. The transport connects only processes with equal ids. Thread-safe.
 */
public final class ClusterIdentity {
    private final UUID configuredId;
    private final Map<String, UUID> offersByAddress = new ConcurrentHashMap<>();
    private volatile UUID clusterId;
    private volatile boolean isEstablished;
    private volatile @Nullable String foreignPeerAddress;

    /** {@code configuredId} is that of cluster.json, which never changes. It is also the id of the first history. */
    public ClusterIdentity(UUID configuredId) {
        this.configuredId = configuredId;
        this.clusterId = configuredId;
    }

    public UUID getConfiguredId() {
        return configuredId;
    }

    /** Returns the id of the cluster to which this process belongs now. */
    public UUID getClusterId() {
        return clusterId;
    }

    /** Returns {@link #getClusterId} if a restore or a forced recovery has created it, and otherwise null. */
    public @Nullable UUID findRecoveredId() {
        UUID currentId = clusterId;
        return currentId.equals(configuredId) ? null : currentId;
    }

    /** The caller has stored {@code newClusterId}. */
    public void setClusterId(UUID newClusterId) {
        clusterId = newClusterId;
    }

    /** Records that the operator has completed the recovery of this cluster, so that nodes without any history may join it. */
    public void markEstablished() {
        isEstablished = true;
    }

    /** Returns the text with which this process refuses a peer of another cluster, for that peer's {@link #recordOffer}. */
    public String createOffer() {
        return isEstablished ? configuredId + " " + clusterId : "";
    }

    /** Records that this process has refused the peer at {@code address}, because it belongs to another cluster. */
    public void recordForeignPeer(String address) {
        foreignPeerAddress = address;
    }

    /** Returns the address of the latest {@link #recordForeignPeer}. */
    public Optional<String> findForeignPeer() {
        return Optional.ofNullable(foreignPeerAddress);
    }

    public void recordOffer(String address, String offer) {
        String prefix = configuredId + " ";
        if (offer.startsWith(prefix)) {
            offersByAddress.put(address, UUID.fromString(offer.substring(prefix.length())));
        } else {
            offersByAddress.remove(address);
        }
    }

    /** Returns the established cluster of the nodes at {@code addresses}, unless they have offered none or several. */
    public Optional<UUID> findOfferedCluster(List<String> addresses) {
        List<UUID> offeredIds = addresses.stream()
                .map(offersByAddress::get)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return offeredIds.size() == 1 ? Optional.of(offeredIds.getFirst()) : Optional.empty();
    }
}
