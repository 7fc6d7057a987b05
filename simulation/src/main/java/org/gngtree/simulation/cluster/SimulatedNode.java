package org.gngtree.simulation.cluster;

import java.util.UUID;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.simulation.runtime.Machine;
import org.jspecify.annotations.Nullable;

/** A machine and the node that runs on it. */
public final class SimulatedNode {
    private final NodeDescriptor descriptor;
    private final Machine machine;
    private @Nullable ClusterApi api;
    private Catalog catalogAtStart = Catalog.EMPTY;
    private UUID clusterIdAtStart = new UUID(0, 0);

    SimulatedNode(NodeDescriptor descriptor, Machine machine) {
        this.descriptor = descriptor;
        this.machine = machine;
    }

    public NodeDescriptor getDescriptor() {
        return descriptor;
    }

    public String getName() {
        return descriptor.name();
    }

    public boolean isWorker() {
        return descriptor.role() == NodeRole.WORKER;
    }

    public Machine getMachine() {
        return machine;
    }

    /** Returns the API of the current process, or null if that is killed or has not started the node yet. */
    public @Nullable ClusterApi findApi() {
        return machine.getProcess().isAlive() ? api : null;
    }

    /** Returns what was committed when the current process started. */
    public Catalog getCatalogAtStart() {
        return catalogAtStart;
    }

    /** Returns the cluster id that the log had when the current process started. */
    public UUID getClusterIdAtStart() {
        return clusterIdAtStart;
    }

    void recordStart(Catalog committedCatalog, UUID clusterId) {
        api = null;
        catalogAtStart = committedCatalog;
        clusterIdAtStart = clusterId;
    }

    void setApi(ClusterApi newApi) {
        api = newApi;
    }
}
