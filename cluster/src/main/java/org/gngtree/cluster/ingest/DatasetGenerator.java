package org.gngtree.cluster.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.formats.Distribution;
import org.gngtree.formats.RowGenerator;
import org.jspecify.annotations.Nullable;

/** Imports synthetic rows. The receiving node dispatches one task per chunk, and the workers generate the rows. */
public final class DatasetGenerator {
    private static final RpcMethod<GenerationRequest, StoredChunk> GENERATE = RpcMethod.define(
            "chunk.generate",
            RpcMethod.Purpose.CONTROL,
            RpcMethod.LONG_TIMEOUT,
            GenerationRequest.class,
            StoredChunk.class);

    private static final RpcMethod<GenerationRequest, Blob> GENERATE_REPLICA = RpcMethod.define(
            "chunk.generate-replica",
            RpcMethod.Purpose.CONTROL,
            RpcMethod.LONG_TIMEOUT,
            GenerationRequest.class,
            Blob.class);

    private static final int DEFAULT_DIMENSION = 64;
    private static final int CHUNKS_PER_COMMAND = 256;

    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final ImportService imports;
    private final ChunkWriter chunkWriter;
    private final BlobReplicator replicator;
    private volatile @Nullable CachedGenerator cachedGenerator;

    DatasetGenerator(NodeContext node, ImportService imports, ChunkWriter chunkWriter, BlobReplicator replicator) {
        this.node = node;
        this.catalogClient = node.catalogClient();
        this.imports = imports;
        this.chunkWriter = chunkWriter;
        this.replicator = replicator;
        node.rpc().registerHandler(GENERATE, this::generateChunk);
        node.rpc().registerHandler(GENERATE_REPLICA, this::generateLocalFile);
    }

    /** Generates and commits rows. A repetition with the same {@code key} resumes with the chunks that are missing. */
    public DatasetStatus generateDataset(String dataset, GenerateRequest request, String key) {
        SyntheticRows rows = validateGeneration(request);
        Import opened = openImport(dataset, rows, key);
        try {
            return completeImport(dataset, rows, key, opened);
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.CONFLICT
                    || !ImportSupervisor.wasAbandoned(catalogClient.readLatest().requireImport(opened.id()))) {
                // Any other abort is final, because a new attempt would fill the disks again.
                throw error;
            }
            // All repetitions derive the same key for the next attempt.
            return generateDataset(dataset, request, "generation-after-" + opened.id());
        }
    }

    private DatasetStatus completeImport(String dataset, SyntheticRows rows, String key, Import opened) {
        int chunkRowCount = opened.maxChunkRowCount();
        int chunkCount = (int) Math.ceilDiv(rows.rowCount(), chunkRowCount);
        if (opened.state() == Import.State.OPEN) {
            CompletableFuture<Void> dispatch = new CompletableFuture<>();
            node.scheduler().startThread(() -> {
                while (!node.tasks().awaitDone(dispatch, ImportRequest.KEEPALIVE_INTERVAL)) {
                    Tasks.tryAction("Sending a keepalive", () -> openImport(dataset, rows, key));
                }
            });
            try {
                dispatchChunks(opened, rows, chunkCount);
            } catch (ApiException error) {
                // A concurrent repetition of the request may have committed the import.
                if (!catalogClient
                        .readLatest()
                        .requireImport(opened.id())
                        .state()
                        .isCommitted()) {
                    throw error;
                }
            } finally {
                dispatch.complete(null);
            }
        }
        return imports.commitImport(opened.id(), chunkCount);
    }

    private Import openImport(String dataset, SyntheticRows rows, String key) {
        ImportRequest request = new ImportRequest(rows.dimension(), rows.rowCount()).withResumable(false);
        return imports.openImport(dataset, request, key, rows.toString());
    }

    private void dispatchChunks(Import opened, SyntheticRows rows, int chunkCount) {
        long revision = catalogClient.getCatalog().revision();
        List<StoredChunk> unrecorded = new ArrayList<>();
        Runnable recordChunks = () -> {
            catalogClient.submitCommand(new ImportCommands.AddChunks(opened.id(), List.copyOf(unrecorded)));
            unrecorded.clear();
        };
        TaskDispatcher<StoredChunk> dispatcher = new TaskDispatcher<>(
                node,
                /* allowsStealing= */ false,
                (worker, index) -> {
                    long firstRow = (long) index * opened.maxChunkRowCount();
                    int rowCount = (int) Math.min(opened.maxChunkRowCount(), rows.rowCount() - firstRow);
                    ChunkWriter.Target target = new ChunkWriter.Target(revision, opened.id(), index, rowCount);
                    return ChunkWorkers.callWithSubstitute(
                            node, worker, GENERATE, new GenerationRequest(target, rows, firstRow));
                },
                (index, chunk) -> {
                    unrecorded.add(chunk);
                    if (unrecorded.size() == CHUNKS_PER_COMMAND) {
                        recordChunks.run();
                    }
                });
        try {
            dispatcher.runTasks(
                    IntStream.range(0, chunkCount)
                            .filter(index -> !opened.chunks().containsKey(index))
                            .boxed()
                            .toList(),
                    () -> catalogClient.getCatalog().requireOpenImport(opened.id()));
        } finally {
            // After a failure, a repetition would need space for a second copy of each unrecorded chunk.
            if (!unrecorded.isEmpty()) {
                recordChunks.run();
            }
        }
    }

    private static SyntheticRows validateGeneration(GenerateRequest request) {
        Arguments.checkPresent("distribution", request.distribution());
        Arguments.translateErrors(() -> Distribution.parse(request.distribution()));
        return new SyntheticRows(
                request.distribution(),
                request.seed(),
                request.count(),
                Objects.requireNonNullElse(request.dimension(), DEFAULT_DIMENSION),
                Boolean.TRUE.equals(request.sorted()));
    }

    /** Every replica generates its own file, so that no row crosses the network. */
    private StoredChunk generateChunk(GenerationRequest request) {
        int copysetNumber = ChunkWorkers.getCopysetNumber(node, request.target());
        Blob blob = replicator.replicateLocalBlob(generateLocalFile(request), copysetNumber, (worker, expected) -> {
            Blob replica = node.peers().callNode(worker, GENERATE_REPLICA, request);
            if (!replica.name().equals(expected.name()) || replica.checksum() != expected.checksum()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, worker + " generated other rows for " + expected.name());
            }
            return replica;
        });
        return request.target().describeChunk(blob);
    }

    private Blob generateLocalFile(GenerationRequest request) {
        long rowBytes = (long) request.target().rowCount() * request.rows().dimension() * Float.BYTES;
        try (var _ = node.memory().reserveBytes(MemoryPool.IMPORTS, rowBytes)) {
            return chunkWriter.writeLocalFile(request.target(), () -> generateRows(request));
        }
    }

    private float[] generateRows(GenerationRequest request) {
        SyntheticRows rows = request.rows();
        CachedGenerator cached = cachedGenerator;
        if (cached == null || !cached.rows().equals(rows)) {
            Distribution distribution = Distribution.parse(rows.distribution());
            cached = new CachedGenerator(
                    rows,
                    RowGenerator.create(distribution, rows.seed(), rows.rowCount(), rows.dimension(), rows.sorted()));
            cachedGenerator = cached;
        }
        float[] values = new float[request.target().rowCount() * rows.dimension()];
        cached.generator().generateRows(request.firstRow(), request.target().rowCount(), values);
        return values;
    }

    private record SyntheticRows(String distribution, long seed, long rowCount, int dimension, boolean sorted) {}

    private record GenerationRequest(ChunkWriter.Target target, SyntheticRows rows, long firstRow) {}

    private record CachedGenerator(SyntheticRows rows, RowGenerator generator) {}
}
