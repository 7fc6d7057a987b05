package org.gngtree.simulation.cluster;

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

    void recordStart(Catalog committedCatalog) {
        api = null;
        catalogAtStart = committedCatalog;
    }

    void setApi(ClusterApi newApi) {
        api = newApi;
    }
}
