package org.gngtree.cluster.config;

import org.gngtree.api.NodeRole;

/**
 * The identity of a node.
 *
 * @param zone the failure zone
 * @param address host:port of the transport
 * @param endpoint the base URL of the HTTP API
 */
public record NodeDescriptor(String name, NodeRole role, String zone, String address, String endpoint) {}
