package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/** The operations that describe and change the cluster and its nodes. The contract of {@link ClusterApi} applies. */
public interface MemberApi {
    /** {@code GET /v1/node}: describes the node that receives the request. Needs no coordinator. */
    NodeStatus getNodeStatus();

    /** {@code GET /v1/cluster}. */
    ClusterStatus getClusterStatus();

    /** {@code GET /v1/cluster/query-statistics}: the queries that each reachable node has received. */
    QueryStatistics getQueryStatistics();

    /** {@code PUT /v1/nodes/{name}/draining?enabled=B}: starts or stops moving all data off a worker. */
    void setDraining(String worker, boolean draining, @Nullable String idempotencyKey);

    /**
     * {@code DELETE /v1/nodes/{name}[?abandon_orphaned_files=true]}: forgets a stopped node, revokes its key, and declares the data on its disk lost.
     * Unless {@code abandonOrphanedFiles}, that is refused for a worker that may hold files of the {@link OrphanList}.
     */
    void removeNode(String node, boolean abandonOrphanedFiles, @Nullable String idempotencyKey);

    default void removeNode(String node, @Nullable String idempotencyKey) {
        removeNode(node, false, idempotencyKey);
    }

    /** {@code DELETE /v1/nodes/{name}/directories/{id}}: declares one of {@link ErasureStatus#omittedDirectories} destroyed. */
    void removeDirectory(String worker, String directoryId, @Nullable String idempotencyKey);

    /** {@code POST /v1/nodes/{name}/admission}: readmits a removed node, and makes a running coordinator a voter. */
    void addNode(String node, @Nullable String idempotencyKey);
}
