package org.gngtree.api;

import java.util.UUID;

/**
 * Moves a node to another cluster.
 *
 * @param clusterId the id that a restore or a forced recovery has printed
 * @param configuredId the {@code cluster_id} of cluster.json; a node with another one refuses the request
 */
public record AdoptionRequest(UUID clusterId, UUID configuredId) {}
