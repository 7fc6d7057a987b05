package org.gngtree.cluster.runtime;

import java.util.UUID;

/**
 * The cluster to which a process belongs. A cluster id stands for one history of the catalog, so a restore or a forced
 * recovery creates a new one. Thread-safe.
 */
public final class ClusterIdentity {
    private final UUID initialId;

    public ClusterIdentity(UUID initialId) {
        this.initialId = initialId;
    }

    /** Returns the id of the cluster to which this process belongs now. */
    public UUID getClusterId() {
        return initialId;
    }
}
