package org.gngtree.cluster.catalog;

import java.util.Objects;
import org.gngtree.cluster.config.NodeDescriptor;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Member} that the node itself states. */
public record Registration(
        NodeDescriptor descriptor,
        int taskSlotCount,
        @Nullable Long maxSubtreeBytes) {
    public boolean isRecordedIn(Catalog catalog) {
        Member member = catalog.members().get(descriptor.name());
        return member != null
                && member.descriptor().equals(descriptor)
                && member.taskSlotCount() == taskSlotCount
                && Objects.equals(member.maxSubtreeBytes(), maxSubtreeBytes);
    }
}
