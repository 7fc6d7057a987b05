package org.gngtree.api;

import java.util.UUID;

/**
 * The cluster to which the node {@code name} belongs.
 *
 * @param configuredId the {@code cluster_id} of its cluster.json
 * @param hearsLeader whether a leader of that cluster has answered its last heartbeat
 */
public record NodeCluster(String name, NodeRole role, UUID clusterId, UUID configuredId, boolean hearsLeader) {}
