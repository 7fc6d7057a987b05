package org.gngtree.client;

import org.gngtree.api.ClusterStatus;
import org.gngtree.api.MemberApi;
import org.gngtree.api.NodeStatus;
import org.gngtree.api.QueryStatistics;
import org.jspecify.annotations.Nullable;

/** The {@link MemberApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface MemberCalls extends MemberApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default NodeStatus getNodeStatus() {
        return getConnection().fetchRecord(ApiCall.create("GET", "/v1/node"), NodeStatus.class);
    }

    @Override
    default ClusterStatus getClusterStatus() {
        return getConnection().fetchRecord(ApiCall.create("GET", "/v1/cluster"), ClusterStatus.class);
    }

    @Override
    default QueryStatistics getQueryStatistics() {
        return getConnection()
                .fetchRecord(ApiCall.create("GET", "/v1/cluster/query-statistics"), QueryStatistics.class);
    }

    @Override
    default void setDraining(String worker, boolean draining, @Nullable String idempotencyKey) {
        getConnection()
                .executeCall(ApiCall.create(
                                "PUT", "/v1/nodes/" + ApiCall.encodeName(worker) + "/draining?enabled=" + draining)
                        .withIdempotencyKey(idempotencyKey));
    }

    @Override
    default void removeNode(String node, boolean abandonOrphanedFiles, @Nullable String idempotencyKey) {
        getConnection()
                .executeCall(ApiCall.create(
                                "DELETE",
                                "/v1/nodes/" + ApiCall.encodeName(node)
                                        + (abandonOrphanedFiles ? "?abandon_orphaned_files=true" : ""))
                        .withIdempotencyKey(idempotencyKey));
    }

    @Override
    default void removeDirectory(String worker, String directoryId, @Nullable String idempotencyKey) {
        getConnection()
                .executeCall(ApiCall.create(
                                "DELETE",
                                "/v1/nodes/" + ApiCall.encodeName(worker) + "/directories/"
                                        + ApiCall.encodeName(directoryId))
                        .withIdempotencyKey(idempotencyKey));
    }

    @Override
    default void addNode(String node, @Nullable String idempotencyKey) {
        getConnection()
                .executeCall(ApiCall.create("POST", "/v1/nodes/" + ApiCall.encodeName(node) + "/admission")
                        .withIdempotencyKey(idempotencyKey));
    }
}
