package org.gngtree.cluster.runtime;

import org.gngtree.formats.storage.AllowedSources;

/** The environment of one node: real in production, simulated in tests. */
public record NodeRuntime(Scheduler scheduler, Transport transport, Disk disk, AllowedSources importSources) {
    /** Creates the environment of a node that may read no input files. */
    public NodeRuntime(Scheduler scheduler, Transport transport, Disk disk) {
        this(scheduler, transport, disk, AllowedSources.NONE);
    }
}
