package org.gngtree.cluster.build.publish;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Inheritance;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.core.codes.CodeBasis;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardAncestry;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * What one build takes from the dataset's latest version, on one leader. That version's codebooks are collected and replicated while the
 * tree trains. If that fails or is late, the build trains its own. See journal/index-patches.md. Thread-safe.
 */
public final class PreviousShards {
    /** How long a build whose rows are assigned waits for the codebooks. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);

    /** The limit of the codebooks on the leader, in relation to its heap. */
    private static final double MAX_HEAP_FRACTION = 1.0 / 16;

    private final NodeContext node;
    private final CodebookStore store;
    private final ManifestCache manifests;
    private final Leadership leadership;
    private final long buildId;
    private final Memoizer<String, CodebookFile> filesByName = new Memoizer<>();
    private final CompletableFuture<Optional<Offer>> offer;

    /** Starts to collect the codebooks, unless the build has its layout already. */
    public PreviousShards(
            NodeContext node, CodebookStore store, ManifestCache manifests, Leadership leadership, long buildId) {
        this.node = node;
        this.store = store;
        this.manifests = manifests;
        this.leadership = leadership;
        this.buildId = buildId;
        Catalog catalog = leadership.getCatalog();
        offer = node.tasks().forkTask(() -> findVersion(catalog).map(version -> createOffer(catalog, version)));
    }

    /** Commits the result of {@code planner} as the build's layout, with the parents of its shards. */
    public void saveLayout(UpperTree tree, Function<ShardAncestry, ShardLayout> planner) {
        Offer ready = node.tasks().awaitDone(offer, MAX_DELAY) && !offer.isCompletedExceptionally()
                ? offer.join().orElse(null)
                : null;
        ShardAncestry ancestry = new ShardAncestry(tree, ready == null ? null : ready.manifest);
        ShardLayout layout = planner.apply(ancestry);
        if (ready != null) {
            Inheritance inheritance =
                    new Inheritance(ready.version, ancestry.listParents(layout.decodePlan(tree)), ready.file.name());
            layout = new ShardLayout(layout.encodedPlan(), layout.builders(), inheritance);
        }
        leadership.commitCommand(new ShardLayout.SaveShardLayout(buildId, layout, ready == null ? null : ready.file));
    }

    /** Makes sure that {@link #findParent} needs no call. Throws while the file of an earlier leader is unreadable. */
    public void loadCodebooks() {
        findInheritance().ifPresent(this::getFile);
    }

    public @Nullable ParentShard findParent(int shardIndex) {
        return findInheritance()
                .filter(inheritance -> inheritance.parents().get(shardIndex) != ShardPlan.NO_SHARD)
                .map(inheritance -> {
                    int parent = inheritance.parents().get(shardIndex);
                    Blob index = leadership
                            .getCatalog()
                            .blobs()
                            .get(inheritance.version().getIndexName(parent));
                    return new ParentShard(getFile(inheritance).entries().get(parent), index, null);
                })
                .orElse(null);
    }

    private Optional<Inheritance> findInheritance() {
        return Optional.ofNullable(leadership.getCatalog().shardLayouts().get(buildId))
                .map(ShardLayout::inheritance);
    }

    private CodebookFile getFile(Inheritance inheritance) {
        return filesByName.getValue(inheritance.fileName(), () -> {
            ReplicaHealth health = new ReplicaHealth(leadership);
            Blob blob = health.getCatalog().requireBlob(inheritance.fileName());
            if (health.isLost(blob)) {
                throw new IllegalStateException("all replicas of " + blob.name() + " are lost; submit the build again");
            }
            return store.loadFile(blob);
        });
    }

    private Offer createOffer(Catalog catalog, Version version) {
        CodebookFile file = store.collectCodebooks(catalog, version);
        Blob blob = store.storeFile(buildId, file);
        filesByName.getValue(blob.name(), () -> file);
        return new Offer(
                catalog.getBuildKey(version.buildId()),
                manifests.getManifest(catalog, version.buildId()).manifest(),
                blob);
    }

    private Optional<Version> findVersion(Catalog catalog) {
        Build build = catalog.requireBuild(buildId);
        if (catalog.shardLayouts().containsKey(buildId)
                || build.resolveIndexFormat() != IndexFormat.RELOCATABLE
                || build.specification().plan().codebooks() == ExecutionPlan.Codebooks.TRAIN) {
            return Optional.empty();
        }
        Dataset dataset = catalog.requireDataset(build.specification().dataset());
        long maxShardCount = node.memory().getFractionBytes(MAX_HEAP_FRACTION)
                / (CodeBasis.estimateMemoryBytes(dataset.dimension()) / 2);
        return dataset.findLatestVersion().filter(version -> {
            Build previous = catalog.requireBuild(version.buildId());
            return previous.resolveIndexFormat() == IndexFormat.RELOCATABLE
                    && version.shardCount() > 0
                    && version.shardCount() <= maxShardCount
                    && hasAllRowsOf(catalog, previous);
        });
    }

    /**
     * A codebook reveals the rows that it was trained on, and those may since have moved to any shard. No codebook is therefore kept after
     * any deletion or removal of a file.
     */
    private boolean hasAllRowsOf(Catalog catalog, Build previous) {
        Map<String, Integer> liveCountsByName = new HashMap<>();
        catalog.getInput(buildId).forEach(chunk -> liveCountsByName.put(chunk.blobName(), chunk.countLiveRows()));
        return catalog.getInput(previous.id()).stream()
                .allMatch(chunk -> liveCountsByName.getOrDefault(chunk.blobName(), 0) == chunk.countLiveRows());
    }

    /** The stored codebooks of {@code version}. */
    private record Offer(BuildKey version, Manifest manifest, Blob file) {}
}
