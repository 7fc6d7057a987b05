package org.gngtree.cluster.runtime;

import java.util.UUID;
import org.gngtree.formats.storage.AllowedSources;

/** The environment of one node: real in production, simulated in tests. */
public record NodeRuntime(
        Scheduler scheduler, Transport transport, Disk disk, AllowedSources importSources, ClusterIdentity identity) {
    /** Creates the environment of a node that may read no input files, in the cluster with the nil id. */
    public NodeRuntime(Scheduler scheduler, Transport transport, Disk disk) {
        this(scheduler, transport, disk, AllowedSources.NONE, new ClusterIdentity(new UUID(0, 0)));
    }
}
