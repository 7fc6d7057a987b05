package org.gngtree.api;

/** The operations that back up and recover the catalog. The contract of {@link ClusterApi} applies. */
public interface RecoveryApi {
    /** {@code GET /v1/backup}: a file for {@code coordinator --restore}, with every write that was acknowledged before the call. */
    byte[] createBackup();

    /** {@code GET /v1/node/cluster}: the cluster of the node that receives the request. Needs no coordinator. */
    NodeCluster getNodeCluster();

    /** {@code PUT /v1/node/cluster}: moves the node that receives the request, unless it hears a leader of its present cluster. */
    void adoptCluster(AdoptionRequest request);
}
