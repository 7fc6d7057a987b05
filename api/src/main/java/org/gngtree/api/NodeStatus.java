package org.gngtree.api;

/**
 * What one node knows about itself.
 *
 * @param ready whether the node has a read lease and is registered
 * @param voting whether the node is a coordinator that takes part in elections
 * @param readLeaseSeconds for how long the node may answer reads without renewing its lease; 0 if it has none
 * @param catalogRevision the number of catalog commands that the node has applied
 * @param kernels the arithmetic kernels in use, such as {@code simd-512} or {@code scalar}
 * @param release the release of the node's program, such as {@code 0.3.0}
 */
public record NodeStatus(
        String name,
        NodeRole role,
        boolean ready,
        boolean leader,
        boolean voting,
        double readLeaseSeconds,
        long catalogRevision,
        String kernels,
        String release) {}
