package org.gngtree.cluster.catalog;

import java.util.Objects;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * A registered node.
 *
 * @param taskSlotCount how many shards the node can build at the same time
 * @param maxSubtreeBytes the largest subtree that fits one of those slots; null until the node registers with release 0.4.0 or later
 * @param draining whether the node takes no new data and its replicas move elsewhere
 * @param featureLevels those of the node's program; null until the node registers with release 0.5.0 or later
 */
public record Member(
        NodeDescriptor descriptor,
        int taskSlotCount,
        @Nullable Long maxSubtreeBytes,
        boolean draining,
        @Nullable FeatureLevels featureLevels) {
    public FeatureLevels resolveFeatureLevels() {
        return Objects.requireNonNullElse(featureLevels, FeatureLevels.INITIAL);
    }

    Member withDraining(boolean newDraining) {
        return new Member(descriptor, taskSlotCount, maxSubtreeBytes, newDraining, featureLevels);
    }

    /** Returns whether the member is a worker that may receive data. */
    public boolean acceptsData() {
        return descriptor.role() == NodeRole.WORKER && !draining;
    }
}
