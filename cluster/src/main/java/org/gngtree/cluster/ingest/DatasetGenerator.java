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
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.ImportChecker;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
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

    private static final String REFUSAL_REASON = "its commit was refused: ";

    private static final int DEFAULT_DIMENSION = 64;
    private static final int CHUNKS_PER_COMMAND = 256;

    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final ImportService imports;
    private final ImportChecker checker;
    private final ChunkWriter chunkWriter;
    private final BlobReplicator replicator;
    private volatile @Nullable CachedGenerator cachedGenerator;

    DatasetGenerator(
            NodeContext node,
            ImportService imports,
            ImportChecker checker,
            ChunkWriter chunkWriter,
            BlobReplicator replicator) {
        this.node = node;
        this.catalogClient = node.catalogClient();
        this.imports = imports;
        this.checker = checker;
        this.chunkWriter = chunkWriter;
        this.replicator = replicator;
        node.rpc().registerHandler(GENERATE, this::generateChunk);
        node.rpc().registerHandler(GENERATE_REPLICA, this::generateLocalFile);
    }

    /**
     * Generates and commits rows. A repetition with the same {@code key} resumes with the chunks that are missing. Once
     * the client has disconnected, the import gets no further chunks or keepalives, and so expires.
     */
    public DatasetStatus generateDataset(String dataset, GenerateRequest request, String key, String requestId) {
        RowRange range = validateGeneration(request);
        ClientRequest clientRequest = ClientRequest.create(requestId, "generate", dataset, range.describeRows());
        ImportCommands.BeginImport begin = imports.createCommand(
                dataset,
                new ImportRequest(range.rows().dimension(), range.countRows()).withResumable(false),
                key,
                range.describeRows());
        Import opened = imports.openImport(clientRequest, begin);
        CompletableFuture<Void> completion = new CompletableFuture<>();
        node.scheduler().startThread(() -> {
            while (!node.tasks().awaitDone(completion, ImportRequest.KEEPALIVE_INTERVAL)) {
                // The refusal of a keepalive does not reach the client, so it must not be final for the request.
                ClientRequest keepalive =
                        clientRequest.withId(Long.toHexString(node.scheduler().getRandomLong()));
                Tasks.tryAction("Sending a keepalive", () -> imports.openImport(keepalive, begin));
            }
        });
        try {
            completeImport(clientRequest, opened.id(), range);
            return imports.describeDataset(opened.id());
        } catch (ApiException error) {
            Import current = catalogClient.readLatest().requireImport(opened.id());
            if (current.state().isCommitted()) {
                // A concurrent repetition of the request has committed the import.
                return imports.describeDataset(opened.id());
            }
            boolean permitsNewAttempt =
                    ImportSupervisor.wasAbandoned(current) || ImportSupervisor.hasAbortReason(current, REFUSAL_REASON);
            if (error.getCode() != ErrorCode.CONFLICT || !permitsNewAttempt) {
                // Any other abort is final, because a new attempt would fill the disks again.
                throw error;
            }
        } finally {
            completion.complete(null);
        }
        // All repetitions derive the same key for the next attempt.
        return generateDataset(dataset, request, "generation-after-" + opened.id(), requestId);
    }

    private void completeImport(ClientRequest clientRequest, long importId, RowRange range) {
        Import opened = catalogClient.getCatalog().requireOpenImport(importId);
        int chunkCount = (int) Math.ceilDiv(range.countRows(), opened.maxChunkRowCount());
        ImportLimits.reserveTaskMemory(chunkCount);
        dispatchChunks(opened, range, chunkCount);
        if (checker.dropLostChunks(importId) > 0) {
            dispatchChunks(catalogClient.getCatalog().requireOpenImport(importId), range, chunkCount);
        }
        RequestContext.getCurrent().checkClientConnected();
        try {
            catalogClient.submitCommand(new ImportCommands.CommitImport(importId, chunkCount));
        } catch (ApiException error) {
            if (!Refusal.isDefinite(error)) {
                throw error;
            }
            if (catalogClient.readLatest().requireOpenImport(importId).chunks().size() < chunkCount) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE, "chunks of import " + importId + " were lost before its commit", error);
            }
            // No other attempt of this request may commit the import or open another, whereas a new request with its
            // key may.
            recordRefusal(clientRequest, error);
            catalogClient.submitCommand(new ImportCommands.AbortImport(importId, REFUSAL_REASON + error.getMessage()));
            throw error;
        }
    }

    /** Returns once {@code error} is recorded, which the catalog confirms by rejecting the command with it. */
    private void recordRefusal(ClientRequest clientRequest, ApiException error) {
        try {
            catalogClient.submitCommand(clientRequest.createRefusalCommand(Refusal.fromError(error)));
        } catch (ApiException rejection) {
            if (!Refusal.isDefinite(rejection)) {
                throw rejection;
            }
        }
    }

    private void dispatchChunks(Import opened, RowRange range, int chunkCount) {
        SyntheticRows rows = range.rows();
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
                    long firstRow = range.firstRow() + (long) index * opened.maxChunkRowCount();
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
                    () -> {
                        RequestContext.getCurrent().checkClientConnected();
                        catalogClient.getCatalog().requireOpenImport(opened.id());
                    });
        } finally {
            // After a failure, a repetition would need space for a second copy of each unrecorded chunk.
            if (!unrecorded.isEmpty()) {
                recordChunks.run();
            }
        }
    }

    private static RowRange validateGeneration(GenerateRequest request) {
        Arguments.checkPresent("distribution", request.distribution());
        Arguments.translateErrors(() -> Distribution.parse(request.distribution()));
        long firstRow = Objects.requireNonNullElse(request.firstRow(), 0L);
        return new RowRange(
                new SyntheticRows(
                        request.distribution(),
                        request.seed(),
                        Arguments.translateErrors(() -> RowGenerator.computeEndRow(firstRow, request.count())),
                        Objects.requireNonNullElse(request.dimension(), DEFAULT_DIMENSION),
                        Boolean.TRUE.equals(request.sorted())),
                firstRow);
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

    /** The part of {@code rows} from {@code firstRow} on. */
    private record RowRange(SyntheticRows rows, long firstRow) {
        long countRows() {
            return rows.rowCount() - firstRow;
        }

        /** The catalog stores this text to recognize a repeated request. */
        String describeRows() {
            return firstRow == 0 ? rows.toString() : rows + " from row " + firstRow;
        }
    }

    private record GenerationRequest(ChunkWriter.Target target, SyntheticRows rows, long firstRow) {}

    private record CachedGenerator(SyntheticRows rows, RowGenerator generator) {}
}
