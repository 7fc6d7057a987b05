package org.gngtree.client;

import org.gngtree.api.AdoptionRequest;
import org.gngtree.api.NodeCluster;
import org.gngtree.api.RecoveryApi;

/** The {@link RecoveryApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface RecoveryCalls extends RecoveryApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default byte[] createBackup() {
        return getConnection().fetchBytes(ApiCall.create("GET", "/v1/backup"));
    }

    @Override
    default NodeCluster getNodeCluster() {
        return getConnection().fetchRecord(ApiCall.create("GET", "/v1/node/cluster"), NodeCluster.class);
    }

    @Override
    default void adoptCluster(AdoptionRequest request) {
        getConnection().executeCall(ApiCall.create("PUT", "/v1/node/cluster").withJson(request));
    }
}
