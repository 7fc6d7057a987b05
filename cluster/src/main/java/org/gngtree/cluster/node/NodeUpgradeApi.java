package org.gngtree.cluster.node;

import org.gngtree.api.UpgradeApi;
import org.gngtree.api.UpgradeStatus;
import org.gngtree.cluster.catalog.FinalizeUpgrade;
import org.gngtree.cluster.membership.NodeContext;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link UpgradeApi}. */
final class NodeUpgradeApi implements UpgradeApi {
    private final NodeContext node;
    private final WriteRequests writes;

    NodeUpgradeApi(NodeContext node) {
        this.node = node;
        this.writes = new WriteRequests(node);
    }

    @Override
    public UpgradeStatus getUpgradeStatus() {
        return node.catalogClient().callLeader(UpgradeInspector.DESCRIBE, true);
    }

    @Override
    public UpgradeStatus finalizeUpgrade(@Nullable String idempotencyKey) {
        writes.submitRequest(idempotencyKey, FinalizeUpgrade::new, "finalize-upgrade");
        return getUpgradeStatus();
    }
}
