package org.gngtree.simulation.cluster;

import org.gngtree.cluster.catalog.Command;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.jspecify.annotations.Nullable;

/** Observes a cluster from outside its nodes. A listener may inject a fault at the observed point. */
public interface ClusterListener {
    /** Called when a request or a reply is sent. */
    default void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {}

    /** Called after a node has changed its disk. {@code fileName} is empty for a directory sync. */
    default void observeDiskOperation(
            SimulatedNode node, SimulatedDisk.Operation operation, String fileName, @Nullable SimulatedFile file) {}

    /** Called when the leader accepts a command, and again when it is committed but not applied by any node. */
    default void observeCommand(SimulatedNode leader, Command command, boolean committed) {}
}
