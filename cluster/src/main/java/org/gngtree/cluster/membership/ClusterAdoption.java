package org.gngtree.cluster.membership;

import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeCluster;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves this node to the cluster that a restore or a forced recovery has created. Thread-safe. See journal/cluster-identity.md. */
public final class ClusterAdoption {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterAdoption.class);

    private final NodeContext node;
    private final @Nullable ReplicatedLog log;
    private final CatalogReplica replica;
    private final Semaphore adoptionPermit = new Semaphore(1, true);

    /** {@code log} is given for a coordinator and null for a worker. */
    public ClusterAdoption(NodeContext node, @Nullable ReplicatedLog log) {
        this.node = node;
        this.log = log;
        this.replica = node.catalogClient().getReplica();
    }

    public NodeCluster describeCluster() {
        return new NodeCluster(
                node.getName(),
                node.self().role(),
                node.getClusterId(),
                node.identity().getConfiguredId(),
                node.catalogClient().hasLeaderContact(Heartbeat.MIN_INTERVAL));
    }

    /** Returns once this node durably belongs to {@code clusterId}, or throws. */
    public void adoptCluster(UUID clusterId) {
        if (!clusterId.equals(node.getClusterId())
                && node.catalogClient().probeLeader()
                && !clusterId.equals(node.getClusterId())) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "%s hears the leader of its cluster %s".formatted(node.getName(), node.getClusterId()));
        }
        if (!Tasks.runWithPermit(adoptionPermit, () -> moveToCluster(clusterId))) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the disk of " + node.getName() + " is slow or has failed");
        }
    }

    /** Lets a node on an empty disk, which has no history to lose, join the cluster that the workers have adopted. */
    public void joinEstablishedCluster() {
        AppliedRevision applied = replica.getAppliedRevision();
        if (applied.epoch().clusterId() == null) {
            node.identity()
                    .findOfferedCluster(node.settings().coordinatorAddresses())
                    .filter(_ -> applied.isEmpty())
                    .ifPresent(this::adoptCluster);
        } else if (log != null
                && (!applied.unconfirmed()
                        || (!applied.isEmpty() && log.listVoters().size() > 1))) {
            node.identity().markEstablished();
        }
    }

    /** Returns whether {@code clusterId} is on the disk. */
    private boolean moveToCluster(UUID clusterId) {
        UUID formerId = node.getClusterId();
        if (log != null
                && !Tasks.joinUnwrapped(log.adoptCluster(clusterId).exceptionally(error -> {
                    throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()));
                }))) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "%s has a log of cluster %s; move its data directory aside, and start it with an empty one"
                            .formatted(node.getName(), formerId));
        }
        boolean isSaved = replica.moveToCluster(clusterId) || log != null;
        if (isSaved && !clusterId.equals(formerId)) {
            node.identity().setClusterId(clusterId);
            LOG.warn("{} has left cluster {} and adopted cluster {}", node.getName(), formerId, clusterId);
        }
        return isSaved;
    }
}
