package org.gngtree.cluster.catalog;

import org.gngtree.cluster.config.NodeDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * A worker of a {@code cluster.json}, or one that a node has seen as a member.
 *
 * @param precedingRemoval the last removal of this name before it was seen as a member, if any
 */
public record KnownWorker(
        NodeDescriptor descriptor, @Nullable RemovalPosition precedingRemoval) {}
