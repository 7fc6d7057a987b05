package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Member} that the node itself states.
 *
 * @param directories the paths of the data directories that a worker uses now, by id
 */
public record Registration(
        NodeDescriptor descriptor,
        int taskSlotCount,
        @Nullable Long maxSubtreeBytes,
        @Nullable FeatureLevels featureLevels,

        @SinceLevel(FeatureLevels.LEVEL_2) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        SortedMap<String, String> directories) {
    /** Describes a node that runs this program. */
    public Registration(NodeDescriptor descriptor, int taskSlotCount, @Nullable Long maxSubtreeBytes) {
        this(descriptor, taskSlotCount, maxSubtreeBytes, FeatureLevels.SUPPORTED, null);
    }

    SortedMap<String, String> resolveDirectories() {
        return Objects.requireNonNullElse(directories, Collections.emptySortedMap());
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
                && Objects.equals(member.featureLevels(), featureLevels)
                && hasDirectoriesIn(catalog);
    }

    /** Returns whether {@code catalog} records each of {@link #directories} for this node. */
    public boolean hasDirectoriesIn(Catalog catalog) {
        Member member = catalog.members().get(descriptor.name());
        return directories == null
                || (member != null && member.resolveDirectories().entrySet().containsAll(directories.entrySet()));
    }
}
