package org.gngtree.cluster.catalog;

import java.util.Objects;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Member} that the node itself states. */
public record Registration(
        NodeDescriptor descriptor,
        int taskSlotCount,
        @Nullable Long maxSubtreeBytes,
        @Nullable FeatureLevels featureLevels) {
    /** Describes a node that runs this program. */
    public Registration(NodeDescriptor descriptor, int taskSlotCount, @Nullable Long maxSubtreeBytes) {
        this(descriptor, taskSlotCount, maxSubtreeBytes, FeatureLevels.SUPPORTED);
    }

    public FeatureLevels resolveFeatureLevels() {
        return Objects.requireNonNullElse(featureLevels, FeatureLevels.INITIAL);
    }

    /** Returns whether the node supports the feature level of {@code catalog}, or that has none yet. */
    public boolean supportsCatalog(Catalog catalog) {
        return catalog.featureLevel() == null || resolveFeatureLevels().containsLevel(catalog.resolveFeatureLevel());
    }

    public boolean isRecordedIn(Catalog catalog) {
        Member member = catalog.members().get(descriptor.name());
        return member != null
                && member.descriptor().equals(descriptor)
                && member.taskSlotCount() == taskSlotCount
                && Objects.equals(member.maxSubtreeBytes(), maxSubtreeBytes)
                && Objects.equals(member.featureLevels(), featureLevels);
    }
}
