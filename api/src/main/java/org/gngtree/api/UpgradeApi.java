package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/** The operations on the cluster's feature level. The contract of {@link ClusterApi} applies. */
public interface UpgradeApi {
    /** {@code GET /v1/cluster/upgrade}. */
    UpgradeStatus getUpgradeStatus();

    /**
     * {@code POST /v1/cluster/finalize-upgrade}: raises the feature level to the highest that a member supports, after which a
     * program without that level cannot return. Refused while another member does not support it.
     */
    UpgradeStatus finalizeUpgrade(@Nullable String idempotencyKey);
}
