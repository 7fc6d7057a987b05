package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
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
 * @param directories the last path of each data directory that the worker has used and that is not declared destroyed, by id; null for none
 */
public record Member(
        NodeDescriptor descriptor,
        int taskSlotCount,
        @Nullable Long maxSubtreeBytes,
        boolean draining,
        @Nullable FeatureLevels featureLevels,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SortedMap<String, String> directories) {
    public SortedMap<String, String> resolveDirectories() {
        return Objects.requireNonNullElse(directories, Collections.emptySortedMap());
    }

    Member withDirectories(SortedMap<String, String> changed) {
        return new Member(
                descriptor,
                taskSlotCount,
                maxSubtreeBytes,
                draining,
                featureLevels,
                changed.isEmpty() ? null : changed);
    }

    public FeatureLevels resolveFeatureLevels() {
        return Objects.requireNonNullElse(featureLevels, FeatureLevels.INITIAL);
    }

    Member withDraining(boolean newDraining) {
        return new Member(descriptor, taskSlotCount, maxSubtreeBytes, newDraining, featureLevels, directories);
    }

    /** Returns whether the member is a worker that may receive data. */
    public boolean acceptsData() {
        return descriptor.role() == NodeRole.WORKER && !draining;
    }
}
