package org.gngtree.cluster.node;

import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.gngtree.api.AdoptionRequest;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeCluster;
import org.gngtree.api.RecoveryApi;
import org.gngtree.cluster.catalog.BackupHolds;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogBackup;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.ClusterAdoption;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;

/** A node's implementation of {@link RecoveryApi}. */
final class NodeRecoveryApi implements RecoveryApi {
    private final NodeContext node;
    private final ClusterAdoption adoption;

    /** Limits the memory for encoding to that of one catalog. */
    private final Semaphore backupPermit = new Semaphore(1, true);

    NodeRecoveryApi(NodeContext node, ClusterAdoption adoption) {
        this.node = node;
        this.adoption = adoption;
    }

    @Override
    public byte[] createBackup() {
        if (node.catalogClient().readLatest().resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
            node.catalogClient().submitCommand(new BackupHolds.HoldFiles());
        }
        Catalog catalog = node.catalogClient().readLatest();
        return Tasks.runWithPermit(
                backupPermit,
                () -> RequestMemory.holdResult(
                        node.scheduler()
                                .runWork(Scheduler.WorkClass.CATALOG, () -> CatalogBackup.encodeCatalog(catalog)),
                        bytes -> bytes.length));
    }

    @Override
    public NodeCluster getNodeCluster() {
        return adoption.describeCluster();
    }

    @Override
    public void adoptCluster(AdoptionRequest request) {
        UUID configuredId = node.identity().getConfiguredId();
        if (request.clusterId() == null
                || request.configuredId() == null
                || request.clusterId().equals(configuredId)) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "configured_id is required, and cluster_id must be the id that a restore or a forced recovery has printed");
        }
        if (!request.configuredId().equals(configuredId)) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "the cluster.json of %s has the cluster_id %s, not %s"
                            .formatted(node.getName(), configuredId, request.configuredId()));
        }
        adoption.adoptCluster(request.clusterId());
    }
}
