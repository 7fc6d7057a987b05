package org.gngtree.cluster.build.publish;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildColumns;
import org.gngtree.cluster.build.workspace.BuildInput;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.FileImage;
import org.gngtree.cluster.storage.PageCacheBudget;
import org.gngtree.cluster.storage.PatchTransfer;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.frames.FrameEncoder;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.shard.KeptCodebooks;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shuffle.ShardRows;
import org.gngtree.core.tree.Subtree;
import org.jspecify.annotations.Nullable;

/**
 * Stores the shard of one request. Only building and writing hold the rows. The fsyncs, the replication and the loading of the index
 * then run concurrently, beside the next shard, and read the index from a {@link FileImage}. See journal/no-rereads.md. Not thread-safe.
 */
final class ShardStorer implements AutoCloseable {
    /** No answer needs the copy of a cell file, so a slow standby delays its shard only for this long. */
    private static final Duration CELL_COPY_TIMEOUT = Duration.ofSeconds(10);

    private final Services services;
    private final NodeContext node;
    private final BlobStore store;
    private final ShardRequest request;
    private final BuildInput input;
    private final String indexName;
    private final long rowCount;

    /** The size that is reserved for the payloads. It starts at the mean, and grows as they arrive. */
    private long payloadBytes;

    private long expectedIndexBytes;

    private MemoryBudget.@Nullable Reservation imageReservation;
    private KeptCodebooks keptCodebooks = new KeptCodebooks(List.of());
    private @Nullable FileImage image;
    private @Nullable ShardFiles files;
    private @Nullable TemporaryFile indexFile;
    private @Nullable Blob cellFile;
    private @Nullable CompletableFuture<Blob> replication;

    ShardStorer(Services services, BuildInput input, ShardRequest request) {
        this.services = services;
        this.input = input;
        this.request = request;
        node = services.node;
        store = services.store;
        indexName = request.job().key().getIndexName(request.shardIndex());
        rowCount = request.specs().stream().mapToLong(NodeSpec::rowCount).sum();
        payloadBytes = input.columns().estimateEncodedBytes(rowCount);
        expectedIndexBytes = estimateIndexBytes();
    }

    /** Has {@code puller} fill a block of {@code pool} once there is memory for the rows, and returns when the local files are durable. */
    ShardResult storeShard(
            ShardBlockPool pool, Consumer<ShardRows> puller, Function<ShardRows, List<Subtree>> subtreeBuilder) {
        ParentShard parent = request.parent();
        CompletableFuture<KeptCodebooks> codebooks = parent == null
                ? CompletableFuture.completedFuture(keptCodebooks)
                : node.tasks().forkTask(() -> services.codebooks.loadEntry(parent.codebooks()));
        ShardSummary summary = writeShard(pool, puller, rows -> {
            keptCodebooks = Tasks.joinUnwrapped(codebooks);
            return subtreeBuilder.apply(rows);
        });
        TemporaryFile file = Objects.requireNonNull(indexFile);
        Blob expectedBlob = request.expectedBlob();
        if (expectedBlob != null && !file.matchesBlob(expectedBlob)) {
            throw new IllegalStateException("the rebuilt index file " + indexName + " differs from the original");
        }
        if (image != null) {
            // The estimate usually leaves room for a patch.
            Objects.requireNonNull(imageReservation).forceResize(Math.max(expectedIndexBytes, image.getSize()));
            store.attachImage(indexName, image);
            replication =
                    node.tasks().forkTask(() -> copyIndex(file.describeAs(indexName), keptCodebooks.isUsedBy(summary)));
            services.versionLoader.markBuiltShard(indexName);
        }
        return new ShardResult(recordStep("Sync", () -> commitFiles(file)), summary.toBytes());
    }

    /** Returns {@code index} with its replicas. An earlier request may have stored it. */
    Blob replicateIndex(Blob index) {
        Blob replicated = replication == null ? copyIndex(index, true) : Tasks.joinUnwrapped(replication);
        if (cellFile != null && input.plan().standbyFilter() == ExecutionPlan.StandbyFilter.EXACT_CELLS) {
            Blob source = cellFile.withReplicas(List.of(node.getName()));
            replicated.replicas().stream().skip(1).findFirst().ifPresent(standby -> copyCellFile(source, standby));
        }
        return replicated;
    }

    private void copyCellFile(Blob source, String standby) {
        recordStep(
                "Copy cells of",
                () -> node.tasks()
                        .awaitDone(
                                node.tasks()
                                        .forkTask(() -> Tasks.tryAction(
                                                "Copying " + source.name(),
                                                () -> services.transfer.requestFetch(standby, source))),
                                CELL_COPY_TIMEOUT));
    }

    @Override
    public void close() {
        if (image != null) {
            store.detachImage(indexName, image);
        }
        try (var _ = imageReservation;
                var _ = indexFile) {
            if (files != null) {
                files.close();
            }
        }
    }

    /** Waiting for more memory while holding some could deadlock, so a task whose payloads outgrow the pool starts again with their real size. */
    private ShardSummary writeShard(
            ShardBlockPool pool, Consumer<ShardRows> puller, Function<ShardRows, List<Subtree>> subtreeBuilder) {
        while (true) {
            node.memory()
                    .checkAffordable(
                            BuildColumns.estimateMemoryBytes(rowCount, payloadBytes),
                            "building shard " + request.shardIndex());
            long nestedBytes = estimateIndexBytes() + node.memory().getLimitBytes(MemoryPool.TRANSFERS);
            try (MemoryBudget.Reservation reservation = node.memory()
                    .reserveTaskBytes(MemoryPool.BUILD_TASKS, estimateTaskBytes(payloadBytes), nestedBytes)) {
                request.job().checkActive(node.getCatalog());
                TemporaryFile file = indexFile == null ? store.createTemporaryFile(expectedIndexBytes) : indexFile;
                indexFile = file;
                RowBlock block =
                        pool.acquireBlock(input.dimension(), Math.toIntExact(rowCount), input.subtreeRowLimit());
                ShardRows rows = new ShardRows(request.treeNodeIds(), request.specs(), block)
                        .reservePayloadsWith(
                                byteCount -> byteCount <= payloadBytes || tryGrowPayloads(reservation, byteCount));
                puller.accept(rows);
                if (rows.hasAllPayloads()) {
                    expectedIndexBytes = estimateIndexBytes();
                    ShardSummary summary = writeFiles(file, subtreeBuilder.apply(rows));
                    pool.releaseBlock(block);
                    return summary;
                }
                payloadBytes = rows.getPayloadBytes();
            }
        }
    }

    private boolean tryGrowPayloads(MemoryBudget.Reservation reservation, long minBytes) {
        long byteCount = minBytes + minBytes / 8;
        boolean fits = node.memory().isAffordable(BuildColumns.estimateMemoryBytes(rowCount, byteCount))
                && reservation.tryResize(estimateTaskBytes(byteCount));
        payloadBytes = fits ? byteCount : payloadBytes;
        return fits;
    }

    /** A smaller shard takes a whole block of the {@link ShardBlockPool} too. Admitting more of them would allocate further blocks. */
    private long estimateTaskBytes(long payloadByteCount) {
        return BuildSizing.estimateSubtreeBytes(
                        input.parameters(), Math.max(rowCount, input.subtreeRowLimit()), input.dimension())
                + BuildColumns.estimateMemoryBytes(rowCount, payloadByteCount);
    }

    private long estimateIndexBytes() {
        return BuildSizing.estimateIndexBytes(input.parameters(), rowCount, input.dimension()) + payloadBytes;
    }

    private ShardSummary writeFiles(TemporaryFile file, List<Subtree> subtrees) {
        long cacheableBytes = 0;
        if (request.expectedBlob() == null) {
            imageReservation = node.memory().reserveBytes(MemoryPool.INDEX_IMAGES, expectedIndexBytes);
            image = new FileImage(expectedIndexBytes);
            file.copyWritesTo(image);
            cacheableBytes = PageCacheBudget.computeFreeBytes(node, store);
        }
        Build build = node.getCatalog().requireBuild(request.job().key().id());
        ShardFiles shardFiles = new ShardFiles(store, build, indexName);
        files = shardFiles;
        shardFiles.createCacheFiles(subtrees, expectedIndexBytes, cacheableBytes);
        return recordStep(
                "Write",
                () -> shardFiles.writeFiles(
                        file,
                        subtrees,
                        new FrameEncoder(input.columns().columns()),
                        this::chooseCodebooks,
                        node.memory()));
    }

    private ShardContent chooseCodebooks(ShardContent trained) {
        ParentShard parent = request.parent();
        return parent == null ? trained : parent.keepCodebooks(keptCodebooks, trained);
    }

    private Blob commitFiles(TemporaryFile file) {
        Blob index = file.commitAs(indexName);
        CompletableFuture<Boolean> load = node.tasks()
                .forkTask(() -> image != null
                        && Tasks.tryAction(
                                "Loading " + indexName, () -> services.versionLoader.preloadShard(indexName)));
        cellFile = Objects.requireNonNull(files).commitCacheFiles();
        load.join();
        return index;
    }

    private Blob copyIndex(Blob index, boolean mayShareCodes) {
        Blob base = request.parent() == null || !mayShareCodes
                ? null
                : request.parent().index();
        int copysetNumber = services.replicator.chooseIndexCopyset(
                node.getCatalog().requireBuild(request.job().key().id()),
                rowCount,
                base == null ? List.of() : base.replicas(),
                Objects.requireNonNullElse(request.hints().slowWorkers(), List.of()));
        return recordStep(
                "Replicate",
                () -> base == null
                        ? services.replicator.replicateLocalBlob(index, copysetNumber)
                        : services.patches.replicateIndex(index, rowCount, base, copysetNumber));
    }

    private <T> T recordStep(String step, Supplier<T> work) {
        return services.recorder.recordSpan(request.getOwnerId(), step + " shard " + request.shardIndex(), work);
    }

    record Services(
            NodeContext node,
            BlobStore store,
            BlobTransfer transfer,
            BlobReplicator replicator,
            PatchTransfer patches,
            CodebookStore codebooks,
            BuildRecorder recorder,
            VersionLoader versionLoader) {}
}
