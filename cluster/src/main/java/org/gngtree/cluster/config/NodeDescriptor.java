package org.gngtree.cluster.config;

import org.gngtree.api.NodeRole;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a node.
 *
 * @param zone the failure zone
 * @param address host:port of the transport
 * @param endpoint the base URL of the HTTP API
 * @param generation exceeds that of every node that this one has replaced; null, which means 0, for an original node
 */
public record NodeDescriptor(
        String name,
        NodeRole role,
        String zone,
        String address,
        String endpoint,
        @Nullable Long generation) {
    /** Describes an original node. */
    public NodeDescriptor(String name, NodeRole role, String zone, String address, String endpoint) {
        this(name, role, zone, address, endpoint, null);
    }

    /** Returns the reason why the process {@code name} of {@code generation} must end. */
    public static String describeReplacement(String name, long generation, long latestGeneration) {
        return ("%s has been replaced: its cluster.json has generation %d, but the cluster knows generation %d. Stop"
                        + " this node for good. To use this machine again, run 'gngtree init --replace %1$s' with its"
                        + " address, and copy the configuration to it")
                .formatted(name, generation, latestGeneration);
    }

    public long resolveGeneration() {
        return generation == null ? 0 : generation;
    }
}
