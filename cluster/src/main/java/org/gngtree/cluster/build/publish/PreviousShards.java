package org.gngtree.cluster.build.publish;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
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
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardAncestry;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * What one build takes from the dataset's latest version, on one leader. That version's codebooks are collected and replicated while the
 * tree trains. The shards whose file fails or is late train their own. See journal/index-patches.md. Thread-safe.
 */
public final class PreviousShards {
    /** How long a build whose rows are assigned waits for the codebooks. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);

    private final NodeContext node;
    private final CodebookStore store;
    private final ManifestCache manifests;
    private final Leadership leadership;
    private final long buildId;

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
        long startNanoTime = node.scheduler().getNanoTime();
        Offer ready = node.tasks().awaitDone(offer, MAX_DELAY) && !offer.isCompletedExceptionally()
                ? offer.join().orElse(null)
                : null;
        List<Blob> files = ready == null
                ? List.of()
                : awaitFiles(ready, MAX_DELAY.minus(node.tasks().getElapsed(startNanoTime)));
        ShardAncestry ancestry = new ShardAncestry(tree, ready == null ? null : ready.manifest);
        ShardLayout layout = planner.apply(ancestry);
        if (ready != null) {
            Inheritance inheritance =
                    Inheritance.fromFiles(ready.version, ancestry.listParents(layout.decodePlan(tree)), files);
            layout = new ShardLayout(layout.encodedPlan(), layout.builders(), inheritance);
        }
        leadership.commitCommand(new ShardLayout.SaveShardLayout(buildId, layout, files));
    }

    /** Restores the codebook files that have lost all replicas, without which some shards cannot be built. */
    public void restoreLostFiles() {
        ReplicaHealth health = new ReplicaHealth(leadership);
        findInheritance(health.getCatalog())
                .ifPresent(inheritance -> inheritance.fileNames().values().stream()
                        .map(health.getCatalog()::requireBlob)
                        .filter(health::isLost)
                        .forEach(lost -> store.restoreFile(leadership, inheritance, lost)));
    }

    public @Nullable ParentShard findParent(int shardIndex) {
        Catalog catalog = leadership.getCatalog();
        Inheritance inheritance = findInheritance(catalog).orElse(null);
        CodebookStore.Entry entry = CodebookStore.findEntry(catalog, inheritance, shardIndex);
        if (inheritance == null || entry == null) {
            return null;
        }
        String indexName =
                inheritance.version().getIndexName(inheritance.parents().get(shardIndex));
        return new ParentShard(entry, catalog.blobs().get(indexName), null, null);
    }

    /** Counts the replicas of {@code indexes}, which are in shard order, on workers that lack the parent's file. */
    public long countReplicasWithoutParent(List<Blob> indexes) {
        return IntStream.range(0, indexes.size())
                .mapToLong(shardIndex -> {
                    ParentShard parent = findParent(shardIndex);
                    Blob base = parent == null ? null : parent.index();
                    return indexes.get(shardIndex).replicas().stream()
                            .filter(worker -> base == null || !base.replicas().contains(worker))
                            .count();
                })
                .sum();
    }

    private Optional<Inheritance> findInheritance(Catalog catalog) {
        return Optional.ofNullable(catalog.shardLayouts().get(buildId)).map(ShardLayout::inheritance);
    }

    private List<Blob> awaitFiles(Offer ready, Duration timeout) {
        node.tasks()
                .awaitDone(
                        CompletableFuture.allOf(ready.files.toArray(CompletableFuture<?>[]::new)),
                        timeout.isNegative() ? Duration.ZERO : timeout);
        return ready.files.stream()
                .filter(file -> file.state() == Future.State.SUCCESS)
                .map(file -> file.join().blob())
                .toList();
    }

    private Offer createOffer(Catalog catalog, Version version) {
        List<CompletableFuture<CodebookStore.StoredFile>> files = store.startFiles(catalog, version, buildId);
        return new Offer(
                catalog.getBuildKey(version.buildId()),
                manifests.getManifest(catalog, version.buildId()).manifest(),
                files);
    }

    private Optional<Version> findVersion(Catalog catalog) {
        Build build = catalog.requireBuild(buildId);
        if (catalog.shardLayouts().containsKey(buildId)
                || build.resolveIndexFormat() == IndexFormat.MONOLITHIC
                || build.specification().plan().codebooks() == ExecutionPlan.Codebooks.TRAIN) {
            return Optional.empty();
        }
        Dataset dataset = catalog.requireDataset(build.specification().dataset());
        return dataset.findLatestVersion()
                .filter(version -> version.shardCount() > 0
                        && catalog.requireBuild(version.buildId()).resolveIndexFormat() != IndexFormat.MONOLITHIC);
    }

    /** The codebook files of {@code version}. */
    private record Offer(
            BuildKey version, Manifest manifest, List<CompletableFuture<CodebookStore.StoredFile>> files) {}
}
