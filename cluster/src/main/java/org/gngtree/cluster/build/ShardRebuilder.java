package org.gngtree.cluster.build;

import java.util.List;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.core.shard.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds, bit for bit, the shards that have lost every replica, from the input of their build. Runs on the leader. */
public final class ShardRebuilder {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRebuilder.class);
    private static final int CONCURRENCY = 8;

    private final BuildServices services;
    private final Leadership leadership;

    public ShardRebuilder(BuildServices services, Leadership leadership) {
        this.services = services;
        this.leadership = leadership;
    }

    /** Rebuilds each lost shard on one of its replicas. The other replicas then fetch it from there. */
    public void rebuildLostShards() {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        List<Blob> lostShards = catalog.blobs().values().stream()
                .filter(blob -> BlobKind.SHARD.matchesName(blob.name())
                        && health.findRebuildTarget(blob).isPresent())
                .toList();
        services.node
                .tasks()
                .mapParallel(
                        lostShards,
                        CONCURRENCY,
                        blob -> Tasks.tryAction(
                                "Rebuilding " + blob.name(),
                                () -> new ReplicaHealth(leadership)
                                        .findRebuildTarget(blob)
                                        .ifPresent(worker -> rebuildShard(catalog, blob, worker))));
    }

    private void rebuildShard(Catalog catalog, Blob blob, String worker) {
        LOG.warn("Shard {} has no intact replica; rebuilding it on {}", blob.name(), worker);
        long buildId = BlobNames.getOwnerId(blob.name());
        BuildJob job = new BuildJob(catalog.getBuildKey(buildId), catalog.revision(), true, services.node.getName());
        services.workspaces.useWorkspace(job, workspace -> {
            Manifest manifest = services.manifests.getManifest(catalog, buildId).manifest();
            workspace.getValues().publishPlan(manifest.getUpperTree(), manifest.getPlan());
            return services.shardBuilder.requestShard(
                    worker, job, manifest.getUpperTree(), manifest.getPlan(), BlobNames.getIndex(blob.name()), blob);
        });
    }
}
