package org.gngtree.cluster.ingest;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.SequenceDigest;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.column.ColumnEncoder;
import org.gngtree.cluster.column.ColumnFileStore;
import org.gngtree.cluster.column.ColumnUpload;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.PiecePipeline;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.attributes.ColumnSet;
import org.jspecify.annotations.Nullable;

/** Stores the chunks, labels and attributes that clients upload: the receiving node validates them and passes them to a worker. */
public final class UploadService {
    private static final RpcMethod<UploadRequest, StoredChunk> UPLOAD = RpcMethod.define(
            "chunk.upload",
            RpcMethod.Purpose.REPLICATION,
            RpcMethod.LONG_TIMEOUT,
            UploadRequest.class,
            StoredChunk.class);
    private static final RpcMethod<ColumnsRequest, StoredChunk> UPLOAD_COLUMNS = RpcMethod.define(
            "labels.upload",
            RpcMethod.Purpose.REPLICATION,
            RpcMethod.LONG_TIMEOUT,
            ColumnsRequest.class,
            StoredChunk.class);

    /** A worker that has no memory for this long refuses an upload, which then goes to the next worker. */
    private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(5);

    /** A number, which can be two bytes of JSON, in its column and in the file. */
    private static final int BYTES_PER_ATTRIBUTE = 2 * Long.BYTES;

    private static final int SUBSTITUTE_COUNT = 3;
    private static final HedgePolicy UPLOAD_HEDGE = new HedgePolicy(Duration.ofSeconds(20), 1, Duration.ofSeconds(20));

    private final NodeContext node;
    private final ImportService imports;
    final UploadBuffers buffers;
    private final ChunkWriter chunkWriter;
    private final ColumnFileStore columnStore;

    UploadService(NodeContext node, ImportService imports, ChunkWriter chunkWriter, ColumnFileStore columnStore) {
        this.node = node;
        this.imports = imports;
        this.buffers = new UploadBuffers(node);
        this.chunkWriter = chunkWriter;
        this.columnStore = columnStore;
        node.rpc().registerHandler(UPLOAD, this::storeChunk);
        node.rpc().registerHandler(UPLOAD_COLUMNS, this::storeColumns);
    }

    /** Validates {@code rows}, stores them on all replicas and records the chunk. */
    public void uploadChunk(
            ClientRequest clientRequest, long importId, int chunkIndex, @Nullable String fileName, byte[] rows) {
        if (fileName != null) {
            ImportLimits.checkFileName(fileName);
        }
        Catalog catalog = requireImport(clientRequest, importId);
        Import openImport = catalog.requireOpenImport(importId);
        int rowCount =
                node.scheduler().runWork(Scheduler.WorkClass.UPLOAD, () -> validateRows(openImport, chunkIndex, rows));
        ChunkWriter.Target target = new ChunkWriter.Target(catalog.revision(), importId, chunkIndex, rowCount);
        boolean needsDigest =
                fileName != null && openImport.files().fingerprints().containsKey(fileName);
        buffers.offerBytes(
                rows,
                handle -> storeOnWorker(
                        clientRequest,
                        importId,
                        chunkIndex,
                        worker -> node.peers()
                                .callNode(worker, UPLOAD, new UploadRequest(target, handle, needsDigest))
                                .withFileName(fileName)));
    }

    /** Validates the {@code columns} of a chunk, stores them on all replicas and records them. */
    public void uploadColumns(ClientRequest clientRequest, long importId, int chunkIndex, ChunkColumns columns) {
        Catalog catalog = requireImport(clientRequest, importId);
        Import openImport = catalog.requireOpenImport(importId);
        ImportLimits.checkChunkIndex(chunkIndex);
        int rowCount = ColumnEncoder.countRows(columns);
        Arguments.checkRange(
                columns.labels() == null ? "the length of each attribute" : "the label count",
                rowCount,
                1,
                openImport.maxChunkRowCount());
        long valueCount =
                (long) rowCount * openImport.getSchema().attributeColumns().size();
        RequestMemory.findCurrent().ifPresent(memory -> memory.addBytes(valueCount * BYTES_PER_ATTRIBUTE));
        ColumnSet encoded = node.scheduler().runWork(Scheduler.WorkClass.UPLOAD, () -> {
            ColumnEncoder encoder = new ColumnEncoder(chunkIndex);
            encoder.addRequest(columns, openImport.getSchema());
            return encoder.buildColumns();
        });
        ColumnUpload upload = node.scheduler()
                .runWork(Scheduler.WorkClass.UPLOAD, () -> ColumnUpload.encodeFile(importId, chunkIndex, encoded));
        String digest = openImport.files().fingerprints().isEmpty()
                ? null
                : node.scheduler().runWork(Scheduler.WorkClass.UPLOAD, () -> SequenceDigest.digestColumns(encoded));
        buffers.offerBytes(upload.contents(), handle -> {
            ColumnsRequest request = new ColumnsRequest(
                    catalog.revision(), upload.name(), upload.rowCount(), upload.hasLabels(), handle);
            storeOnWorker(
                    clientRequest,
                    importId,
                    chunkIndex,
                    worker -> node.peers()
                            .callNode(worker, UPLOAD_COLUMNS, request)
                            .withDigest(digest));
        });
    }

    /** Of the refusals before the chunk is stored, only this one depends on a state that can change. */
    private Catalog requireImport(ClientRequest clientRequest, long importId) {
        return imports.runRecordingRefusal(
                clientRequest, () -> node.catalogClient().requireCatalog(catalog -> catalog.requireImport(importId)));
    }

    private void storeOnWorker(
            ClientRequest clientRequest, long importId, int chunkIndex, Function<String, StoredChunk> upload) {
        storeAllOnWorker(clientRequest, importId, chunkIndex, upload.andThen(List::of));
    }

    /** Records the files that {@code upload} has stored on the first worker that succeeds. */
    void storeAllOnWorker(
            ClientRequest clientRequest, long importId, int chunkIndex, Function<String, List<StoredChunk>> upload) {
        List<String> workers = ChunkWorkers.listWorkers(node, importId, chunkIndex);
        if (workers.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        List<String> targets =
                new ArrayList<>(ChunkWorkers.drawSubstitutes(node, workers.getFirst(), SUBSTITUTE_COUNT));
        targets.addFirst(workers.getFirst());
        Scatter<Integer, List<StoredChunk>> scatter = new Scatter<>(
                node.scheduler(), UPLOAD_HEDGE, index -> targets, (worker, indexes) -> upload.apply(worker));
        node.catalogClient()
                .submitCommand(clientRequest.wrapCommand(new ImportCommands.AddChunks(
                        importId, scatter.collectReplies(List.of(chunkIndex)).getFirst())));
    }

    private static int validateRows(Import openImport, int chunkIndex, byte[] rows) {
        ImportLimits.checkChunkIndex(chunkIndex);
        int rowBytes = openImport.dimension() * Float.BYTES;
        if (rows.length % rowBytes != 0) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "chunk " + chunkIndex + " has " + rows.length + " bytes, which is not a multiple of the row size "
                            + rowBytes);
        }
        Arguments.checkRange("the chunk's row count", rows.length / rowBytes, 1, openImport.maxChunkRowCount());
        ByteBuffer buffer = ByteBuffer.wrap(rows).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 0; offset < rows.length; offset += Float.BYTES) {
            if (!Float.isFinite(buffer.getFloat(offset))) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "row " + offset / rowBytes + " of chunk " + chunkIndex + " contains " + buffer.getFloat(offset)
                                + "; every value must be finite");
            }
        }
        return rows.length / rowBytes;
    }

    /** Replication reads the file, so the memory is released before it. */
    private StoredChunk storeChunk(UploadRequest request) {
        LocalChunk local = writeChunk(request);
        return chunkWriter.replicateChunk(request.target(), local.file()).withDigest(local.digest());
    }

    private LocalChunk writeChunk(UploadRequest request) {
        try (var _ = reserveMemory(request.rows().size())) {
            FloatBuffer values = FloatBuffer.allocate(request.rows().size() / Float.BYTES);
            buffers.pullBytes(request.rows(), piece -> values.put(piece.asFloatBuffer()));
            String digest = request.needsDigest() ? chunkWriter.digestRows(request.target(), values.array()) : null;
            return new LocalChunk(chunkWriter.writeLocalFile(request.target(), values::array), digest);
        }
    }

    private StoredChunk storeColumns(ColumnsRequest request) {
        try (var _ = reserveMemory(request.contents().size())) {
            ByteBuffer contents = ByteBuffer.allocate(request.contents().size());
            buffers.pullBytes(request.contents(), contents::put);
            return columnStore.storeColumns(
                    request.revision(),
                    new ColumnUpload(request.name(), request.rowCount(), request.hasLabels(), contents.array()));
        }
    }

    private MemoryBudget.Reservation reserveMemory(long size) {
        return node.memory()
                .reserveBytes(
                        MemoryPool.UPLOAD_WRITES,
                        size + PiecePipeline.estimateBytes(size, node.settings().transferBytes()),
                        MAX_MEMORY_WAIT);
    }

    private record UploadRequest(ChunkWriter.Target target, UploadBuffers.Handle rows, boolean needsDigest) {}

    private record ColumnsRequest(
            long revision, String name, int rowCount, boolean hasLabels, UploadBuffers.Handle contents) {}

    private record LocalChunk(Blob file, @Nullable String digest) {}
}
