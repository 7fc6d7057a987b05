package org.gngtree.cluster.build;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.gngtree.cluster.build.publish.CodebookRecovery;
import org.gngtree.cluster.build.publish.PullHints;
import org.gngtree.cluster.build.publish.ShardResult;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.ReplaceShard;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardSummary;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds, bit for bit, the index files that have lost every replica, from the input of their build. A lost shard file of
 * release 0.1.0 is replaced by the index file that its conversion would have written. Runs on the leader.
 */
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
        List<Blob> lostShards = health.listLostShards();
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
        if (BlobKind.CODEBOOKS.matchesName(blob.name())) {
            services.codebooks.replaceLostFile(leadership, blob, this::requestSuccessor);
            return;
        }
        LOG.warn("Shard {} has no intact replica; rebuilding it on {}", blob.name(), worker);
        long buildId = BlobNames.getOwnerId(blob.name());
        BuildJob job = BuildJob.fromCatalog(catalog, buildId, true, services.node.getName());
        services.workspaces.useWorkspace(job, workspace -> {
            Manifest manifest = services.manifests.getManifest(catalog, buildId).manifest();
            workspace.getValues().publishLevels(manifest.getUpperTree().getLevels());
            int shardIndex = BlobNames.getIndex(blob.name());
            boolean isIndex = BlobKind.INDEX.matchesName(blob.name());
            ShardResult result = services.shardBuilder.requestShard(
                    worker,
                    job,
                    manifest.getUpperTree(),
                    manifest.getPlan(),
                    shardIndex,
                    PullHints.NONE,
                    new CodebookRecovery(services.codebooks, services.manifests)
                            .findForRepair(catalog, blob.name(), manifest.getSummary(shardIndex)),
                    isIndex ? blob : null);
            if (!isIndex) {
                replaceShard(blob, worker, result, manifest.getSummary(shardIndex));
            }
            return result;
        });
    }

    /** Called for a version of which a lost index file may have had a lost codebook, and then cannot be rebuilt. See journal/K728-restored-version.md. */
    private void requestSuccessor(Version damaged) {
        Catalog catalog = leadership.getCatalog();
        Dataset dataset = catalog.datasets()
                .get(catalog.requireBuild(damaged.buildId()).specification().dataset());
        if (dataset != null && dataset.findLatestVersion().equals(Optional.of(damaged))) {
            AutomaticBuilds.requestBuild(
                            catalog,
                            dataset,
                            damaged,
                            services.node.scheduler().getEpochMillis(),
                            leadership::commitCommand)
                    .ifPresent(buildId -> LOG.warn(
                            "Version {} of dataset {} has lost index files with their codebooks; build {} replaces it",
                            damaged.number(),
                            dataset.name(),
                            buildId));
        }
    }

    private void replaceShard(Blob shard, String worker, ShardResult result, ShardSummary expected) {
        if (!ShardSummary.fromBytes(result.summary()).hasSameSubtrees(expected)) {
            throw new IllegalStateException("the rebuilt subtrees of " + shard.name() + " differ from the manifest's");
        }
        List<String> replicas = Stream.concat(Stream.of(worker), shard.replicas().stream())
                .distinct()
                .toList();
        leadership.commitCommand(new ReplaceShard(result.blob().withReplicas(replicas)));
    }
}
