package org.gngtree.client;

import org.gngtree.api.UpgradeApi;
import org.gngtree.api.UpgradeStatus;
import org.jspecify.annotations.Nullable;

/** The {@link UpgradeApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface UpgradeCalls extends UpgradeApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default UpgradeStatus getUpgradeStatus() {
        return getConnection().fetchRecord(ApiCall.create("GET", "/v1/cluster/upgrade"), UpgradeStatus.class);
    }

    @Override
    default UpgradeStatus finalizeUpgrade(@Nullable String idempotencyKey) {
        ApiCall call = ApiCall.create("POST", "/v1/cluster/finalize-upgrade");
        return getConnection().fetchRecord(call.withIdempotencyKey(idempotencyKey), UpgradeStatus.class);
    }
}
