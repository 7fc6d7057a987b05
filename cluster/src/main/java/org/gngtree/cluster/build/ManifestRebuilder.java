package org.gngtree.cluster.build;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.publish.CodebookStore;
import org.gngtree.cluster.build.publish.PullHints;
import org.gngtree.cluster.build.train.UpperTreeGrower;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.IndexBlobs;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Backoff;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.tree.UpperTree;
import org.gngtree.core.tree.UpperTreeDriver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes, bit for bit, the manifests of which no node has a copy. It trains the upper tree again from the input of the build, and
 * reads the summaries from the index files. Runs on the leader, on one thread. See journal/K192-damaged-manifest-copies.md.
 */
public final class ManifestRebuilder {
    private static final Logger LOG = LoggerFactory.getLogger(ManifestRebuilder.class);
    private static final RpcMethod<String, byte[]> READ_SUMMARY = RpcMethod.define(
            "index.summary", RpcMethod.Purpose.REPLICATION, Duration.ofMinutes(1), String.class, byte[].class);
    /** Lets the replicas search all nodes for a copy first, which is far cheaper. */
    private static final Duration SEARCH_DURATION = Duration.ofSeconds(30);

    private static final Duration MAX_RETRY_DELAY = Duration.ofHours(1);
    private static final int CONCURRENCY = 8;

    private final BuildServices services;
    private final NodeContext node;
    private final Leadership leadership;
    private final Map<String, Loss> losses = new HashMap<>();

    public ManifestRebuilder(BuildServices services, Leadership leadership) {
        this.services = services;
        this.node = services.node;
        this.leadership = leadership;
    }

    public static void registerHandler(NodeContext node, ShardCache shards) {
        node.rpc()
                .registerHandler(
                        READ_SUMMARY,
                        name -> shards.useShard(
                                name, index -> index.getSummary().toBytes()));
    }

    /** Stores each lost manifest on some workers. Its replicas then fetch it from there. */
    public void rebuildLostManifests() {
        ReplicaHealth health = new ReplicaHealth(leadership);
        List<Blob> lostManifests = health.listRebuildableBlobs(BlobKind.Replication.BROADCAST);
        losses.keySet().retainAll(lostManifests.stream().map(Blob::name).toList());
        for (Blob blob : lostManifests) {
            Loss loss = losses.computeIfAbsent(
                    blob.name(),
                    _ -> new Loss(node.scheduler().getNanoTime(), new Backoff(node.scheduler(), MAX_RETRY_DELAY)));
            if (node.tasks().hasElapsed(loss.startNanoTime, SEARCH_DURATION) && loss.backoff.hasExpired()) {
                Tasks.tryAction("Rebuilding " + blob.name(), () -> rebuildManifest(health.getCatalog(), blob));
                loss.backoff.startDelay();
            }
        }
    }

    private void rebuildManifest(Catalog catalog, Blob blob) {
        LOG.warn("Manifest {} has no intact copy; recomputing it", blob.name());
        Build build = catalog.requireBuild(BlobNames.getOwnerId(blob.name()));
        BuildJob job = BuildJob.fromCatalog(catalog, build.id(), true, node.getName());
        byte[] contents = services.workspaces.useWorkspace(job, workspace -> {
            UpperTree tree = trainUpperTree(catalog, job, workspace);
            ShardPlan plan = ShardLayout.decodePlan(catalog, build.id(), tree);
            workspace.getValues().publishLevels(tree.getLevels());
            List<ShardSummary> summaries = node.tasks()
                    .mapParallel(
                            IntStream.range(0, plan.getShardCount()).boxed().toList(),
                            CONCURRENCY,
                            shardIndex -> ShardSummary.fromBytes(fetchSummary(job, tree, plan, shardIndex)));
            return Manifest.create(tree, plan, summaries).toBytes();
        });
        if (!blob.matchesContents(contents)) {
            throw new IllegalStateException(
                    "the recomputed " + blob.name() + " differs from the size or checksum in the catalog");
        }
        services.replicator.replicateBytes(blob.name(), contents);
    }

    private UpperTree trainUpperTree(Catalog catalog, BuildJob job, Workspace workspace) {
        return new UpperTreeDriver(UpperTreeGrower.createRoot(catalog, job, workspace))
                .growTree(
                        services.levelTrainer.createExecutor(workspace, job, () -> checkActive(job), null),
                        UpperTreeDriver.Listener.NONE);
    }

    private void checkActive(BuildJob job) {
        if (!leadership.isCurrent()
                || !leadership.getCatalog().blobs().containsKey(job.key().getManifestName())) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "the rebuild of " + job.key().getManifestName() + " was interrupted");
        }
    }

    /** The {@link ShardRebuilder} needs the manifest, so an index file that is lost as well is rebuilt here. */
    private byte[] fetchSummary(BuildJob job, UpperTree tree, ShardPlan plan, int shardIndex) {
        Blob index = IndexBlobs.requireIndexBlob(leadership.getCatalog(), job.key(), shardIndex);
        for (String worker : node.peers().orderByHealth(index.replicas())) {
            try {
                return node.peers().callNode(worker, READ_SUMMARY, index.name());
            } catch (ApiException error) {
                LOG.debug("Reading {} on {} failed: {}", index.name(), worker, error.getMessage());
            }
        }
        String builder = new ReplicaHealth(leadership)
                .findRebuildTarget(index)
                .orElseThrow(() -> new ApiException(ErrorCode.UNAVAILABLE, index.name() + " has no readable replica"));
        return services.shardBuilder
                .requestShard(
                        builder,
                        job,
                        tree,
                        plan,
                        shardIndex,
                        PullHints.NONE,
                        CodebookStore.findForRepair(leadership.getCatalog(), index.name(), null),
                        index)
                .summary();
    }

    private record Loss(long startNanoTime, Backoff backoff) {}
}
