package org.gngtree.cluster.runtime;

import java.util.Collections;
import java.util.SortedMap;
import java.util.UUID;
import org.gngtree.formats.storage.AllowedSources;

/**
 * The environment of one node: real in production, simulated in tests.
 *
 * @param directories the paths of the data directories of a worker's {@code disk}, by id
 */
public record NodeRuntime(
        Scheduler scheduler,
        Transport transport,
        Disk disk,
        AllowedSources importSources,
        ClusterIdentity identity,
        SortedMap<String, String> directories) {
    /** Creates the environment of a node that registers no data directories. */
    public NodeRuntime(
            Scheduler scheduler,
            Transport transport,
            Disk disk,
            AllowedSources importSources,
            ClusterIdentity identity) {
        this(scheduler, transport, disk, importSources, identity, Collections.emptySortedMap());
    }

    /** Creates the environment of a node that may read no input files, in the cluster with the nil id. */
    public NodeRuntime(Scheduler scheduler, Transport transport, Disk disk) {
        this(scheduler, transport, disk, AllowedSources.NONE, new ClusterIdentity(new UUID(0, 0)));
    }
}
