package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.shard.ShardPlan;

/** Chooses the version whose row files a build reads, and asks the workers which of those files they have. */
public final class SourceChooser {
    private static final RpcMethod<Request, int[]> LIST_ROW_FILES = RpcMethod.define(
            "build.list-row-files", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(4), Request.class, int[].class);

    private static final String NO_HOLDER = "";

    private final SourceFiles files;
    private final NodeContext node;
    private final LongSupplier maxTaskBytes;

    /** {@code maxTaskBytes} returns the size of a task that fits every worker. */
    public SourceChooser(SourceFiles files, LongSupplier maxTaskBytes) {
        this.maxTaskBytes = maxTaskBytes;
        this.files = files;
        this.node = files.node();
        node.rpc().registerHandler(LIST_ROW_FILES, this::listRowFiles);
    }

    /** Returns the newest retained version whose row files are cheaper to read than the chunks. */
    Optional<BuildSources> chooseSources(Catalog catalog, long buildId) {
        Build build = catalog.requireBuild(buildId);
        List<BuildSources> chosen = new ArrayList<>();
        for (Version version : catalog.requireDataset(build.specification().dataset())
                .versions()
                .reversed()) {
            if (chosen.isEmpty() && version.buildId() < buildId) {
                Tasks.tryAction(
                        "Listing the row files of version " + version.number(),
                        () -> inspectVersion(catalog, build, catalog.requireBuild(version.buildId()))
                                .ifPresent(chosen::add));
            }
        }
        return chosen.stream().findFirst();
    }

    private Optional<BuildSources> inspectVersion(Catalog catalog, Build build, Build source) {
        List<Chunk> chunks = SourceVersion.listIndexedChunks(catalog, build.id(), source.id());
        long rowCount = source.specification().rowCount();
        long liveRowCount = chunks.stream().mapToLong(Chunk::countLiveRows).sum();
        boolean hasPayloads = chunks.stream().anyMatch(Chunk::hasValues);
        // The column files are in id order, so each row file would need a part of every one of them.
        if (liveRowCount == 0
                || mayLackCorrections(catalog, source)
                || (hasPayloads && hasOversizedShards(catalog, build, source, chunks))
                || SourcePlan.isMostlyLost(rowCount - liveRowCount, rowCount)
                || (hasPayloads && !source.resolveIndexFormat().hasColumns())) {
            return Optional.empty();
        }
        BuildKey key = catalog.getBuildKey(source.id());
        Blob manifest = catalog.requireBlob(key.getManifestName());
        ShardPlan plan = files.manifests().loadManifest(manifest).manifest().getPlan();
        boolean needsIndex = hasPayloads || source.resolveRowFileFormat() == RowFileFormat.WITHOUT_IDS;
        List<String> holders = findHolders(catalog, new Request(key, needsIndex), plan.getShardCount());
        List<Integer> lostShards = IntStream.range(0, holders.size())
                .filter(shardIndex -> holders.get(shardIndex).equals(NO_HOLDER))
                .boxed()
                .toList();
        return SourcePlan.isMostlyLost(
                        lostShards.stream().mapToLong(plan::getRowCount).sum(), rowCount)
                ? Optional.empty()
                : Optional.of(new BuildSources(key, manifest, holders, List.of(lostShards)));
    }

    /** A sort takes at least a slice of a shard. Since {@code source}, the payloads of {@code chunks} may have grown so much that it no longer fits. */
    private boolean hasOversizedShards(Catalog catalog, Build build, Build source, List<Chunk> chunks) {
        ColumnSizes sizes = new ColumnSizes(node, files.edits());
        return source.subtreeRowLimit() > build.subtreeRowLimit() * 3 / 2
                && chunks.stream()
                                .mapToLong(chunk -> sizes.estimateColumnBytes(catalog, chunk))
                                .sum()
                        > maxTaskBytes.getAsLong();
    }

    /** Release 0.5.0 could omit corrected values from an index, and copy that omission. It can take part in any build below level 2. */
    private static boolean mayLackCorrections(Catalog catalog, Build source) {
        return Objects.requireNonNullElse(source.featureLevel(), FeatureLevels.INITIAL_LEVEL) < FeatureLevels.LEVEL_2
                && catalog.requireDataset(source.specification().dataset()).input().edits().edits().stream()
                        .anyMatch(edit -> edit.corrected() != null
                                && edit.resolveFirstRevision()
                                        <= source.specification().resolveRevision());
    }

    /** Returns those of {@code shardIndexes} whose holder is down or lacks the row file. A late reply is no evidence, since load can cause it. */
    List<Integer> listLostShards(BuildSources sources, List<Integer> shardIndexes) {
        Map<String, BitSet> shardsByWorker = askWorkers(
                shardIndexes.stream()
                        .map(sources.holders()::get)
                        .distinct()
                        .filter(worker -> !node.catalogClient().hasHeartbeatTimedOut(worker)
                                && !node.catalogClient().isSlow(worker))
                        .toList(),
                new Request(sources.version(), false));
        return shardIndexes.stream()
                .filter(shardIndex -> {
                    String holder = sources.holders().get(shardIndex);
                    BitSet shards = shardsByWorker.get(holder);
                    return shards == null ? node.catalogClient().hasHeartbeatTimedOut(holder) : !shards.get(shardIndex);
                })
                .toList();
    }

    /** Omits the workers whose call times out. Any other failure counts as a reply without row files. */
    private Map<String, BitSet> askWorkers(List<String> workers, Request request) {
        long startNanoTime = node.scheduler().getNanoTime();
        Map<String, CompletableFuture<int[]>> replies = new TreeMap<>();
        for (String worker : workers) {
            replies.put(
                    worker,
                    node.peers()
                            .startCall(worker, LIST_ROW_FILES, request)
                            .exceptionallyCompose(error ->
                                    node.tasks().getElapsed(startNanoTime).compareTo(LIST_ROW_FILES.timeout()) < 0
                                            ? CompletableFuture.completedFuture(new int[0])
                                            : CompletableFuture.failedFuture(error)));
        }
        node.tasks()
                .awaitDone(
                        CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new)),
                        LIST_ROW_FILES.timeout());
        Map<String, BitSet> shardsByWorker = new TreeMap<>();
        replies.forEach((worker, reply) -> {
            if (reply.isDone() && !reply.isCompletedExceptionally()) {
                shardsByWorker.put(worker, IntStream.of(reply.join()).collect(BitSet::new, BitSet::set, BitSet::or));
            }
        });
        return shardsByWorker;
    }

    /** The first replica of a shard answers its queries, so its copy is the most likely to be in the page cache. */
    private List<String> findHolders(Catalog catalog, Request request, int shardCount) {
        List<String> holders = new ArrayList<>(Collections.nCopies(shardCount, NO_HOLDER));
        askWorkers(node.peers().listAvailableWorkers(), request).forEach((worker, shards) -> {
            for (int shardIndex : shards.stream().toArray()) {
                Blob index = catalog.blobs().get(request.version.getIndexName(shardIndex));
                if (index != null
                        && (holders.get(shardIndex).equals(NO_HOLDER)
                                || index.replicas().indexOf(worker) == 0)) {
                    holders.set(shardIndex, worker);
                }
            }
        });
        return holders;
    }

    private int[] listRowFiles(Request request) {
        // The build may open no older chunk, and the next scrub can be hours away.
        node.scheduler()
                .startThread(() -> Tasks.tryAction(
                        "Listing the chunks", () -> files.store().markVanishedFiles(BlobKind.CHUNK)));
        return files.store().listIntactNames(BlobKind.ROWS).stream()
                .filter(name -> name.equals(request.version.getRowsName(BlobNames.getIndex(name))))
                .mapToInt(BlobNames::getIndex)
                .filter(shardIndex ->
                        !request.needsIndex || files.store().isIntact(request.version.getIndexName(shardIndex)))
                .toArray();
    }

    /** Asks for the indexes of the shards of {@code version} with an intact row file, and with {@code needsIndex} an intact index file. */
    private record Request(BuildKey version, boolean needsIndex) {}
}
