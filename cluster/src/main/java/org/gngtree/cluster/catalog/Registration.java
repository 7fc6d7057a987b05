package org.gngtree.cluster.catalog;

import org.gngtree.cluster.config.NodeDescriptor;

/** The part of a {@link Member} that the node itself states. */
public record Registration(NodeDescriptor descriptor, int taskSlotCount) {
    public boolean isRecordedIn(Catalog catalog) {
        Member member = catalog.members().get(descriptor.name());
        return member != null && member.descriptor().equals(descriptor) && member.taskSlotCount() == taskSlotCount;
    }
}
