package org.gngtree.api;

/**
 * What one node knows about itself.
 *
 * @param ready whether the node has learned the current catalog since it started and is registered in it
 * @param voting whether the node is a coordinator that takes part in elections
 * @param kernels the arithmetic kernels in use, such as {@code simd-512} or {@code scalar}
 * @param release the release of the node's program, such as {@code 0.3.0}
 */
public record NodeStatus(
        String name, NodeRole role, boolean ready, boolean leader, boolean voting, String kernels, String release) {}
