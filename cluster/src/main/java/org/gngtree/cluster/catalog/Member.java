package org.gngtree.cluster.catalog;

import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.NodeDescriptor;

/**
 * A registered node.
 *
 * @param taskSlotCount how many shards the node can build at the same time
 * @param draining whether the node takes no new data and its replicas move elsewhere
 */
public record Member(NodeDescriptor descriptor, int taskSlotCount, boolean draining) {
    /** Returns whether the member is a worker that may receive data. */
    public boolean acceptsData() {
        return descriptor.role() == NodeRole.WORKER && !draining;
    }
}
