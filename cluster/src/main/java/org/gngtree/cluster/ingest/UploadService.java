package org.gngtree.cluster.ingest;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.label.LabelList;
import org.gngtree.cluster.label.LabelStore;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Stores the chunks and labels that clients upload: the receiving node validates them and passes them to a worker. */
public final class UploadService {
    private static final RpcMethod<UploadRequest, StoredChunk> UPLOAD = RpcMethod.define(
            "chunk.upload",
            RpcMethod.Purpose.REPLICATION,
            RpcMethod.LONG_TIMEOUT,
            UploadRequest.class,
            StoredChunk.class);
    private static final int UPLOAD_TARGET_COUNT = 4;
    private static final HedgePolicy UPLOAD_HEDGE = new HedgePolicy(Duration.ofSeconds(20), 1, Duration.ofSeconds(20));

    private final NodeContext node;

    UploadService(NodeContext node, ChunkWriter chunkWriter) {
        this.node = node;
        node.rpc()
                .registerHandler(
                        UPLOAD, request -> chunkWriter.storeChunk(request.target(), () -> decodeRows(request.rows())));
    }

    /** Validates {@code rows}, stores them on all replicas and records the chunk. */
    public void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows) {
        if (fileName != null) {
            ImportLimits.checkFileName(fileName);
        }
        Catalog catalog = node.catalogClient().requireCatalog(candidate -> candidate.requireImport(importId));
        Import openImport = catalog.requireOpenImport(importId);
        int rowCount =
                node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> validateRows(openImport, chunkIndex, rows));
        UploadRequest request =
                new UploadRequest(new ChunkWriter.Target(catalog.revision(), importId, chunkIndex, rowCount), rows);
        storeOnWorker(
                importId,
                chunkIndex,
                worker -> node.peers().callNode(worker, UPLOAD, request).withFileName(fileName));
    }

    /** Validates the {@code labels} of a chunk, stores them on all replicas and records them. */
    public void uploadLabels(long importId, int chunkIndex, List<String> labels) {
        Catalog catalog = node.catalogClient().requireCatalog(candidate -> candidate.requireImport(importId));
        Import openImport = catalog.requireOpenImport(importId);
        ImportLimits.checkChunkIndex(chunkIndex);
        Arguments.checkRange(
                "the label count", Arguments.checkPresent("labels", labels).size(), 1, openImport.maxChunkRowCount());
        LabelList encoded =
                node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> LabelList.encodeLabels(chunkIndex, labels));
        LabelStore.UploadRequest request =
                new LabelStore.UploadRequest(catalog.revision(), importId, chunkIndex, encoded);
        storeOnWorker(importId, chunkIndex, worker -> node.peers().callNode(worker, LabelStore.UPLOAD, request));
    }

    /** Returns the available workers, starting with the one that stores chunk {@code chunkIndex}, then the next chunk. */
    static List<String> listChunkWorkers(NodeContext node, long importId, int chunkIndex) {
        List<String> workers = new ArrayList<>(node.peers().listAvailableWorkers());
        if (!workers.isEmpty()) {
            Collections.rotate(workers, -(int) ((importId + chunkIndex) % workers.size()));
        }
        return workers;
    }

    private void storeOnWorker(long importId, int chunkIndex, Function<String, StoredChunk> upload) {
        List<String> workers = listChunkWorkers(node, importId, chunkIndex);
        if (workers.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        Scatter<Integer, StoredChunk> scatter = new Scatter<>(
                node.scheduler(),
                UPLOAD_HEDGE,
                index -> workers.subList(0, Math.min(workers.size(), UPLOAD_TARGET_COUNT)),
                (worker, indexes) -> upload.apply(worker));
        node.catalogClient()
                .submitCommand(new ImportCommands.AddChunks(importId, scatter.collectReplies(List.of(chunkIndex))));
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

    private static float[] decodeRows(byte[] rows) {
        float[] values = new float[rows.length / Float.BYTES];
        ByteBuffer.wrap(rows).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(values);
        return values;
    }

    private record UploadRequest(ChunkWriter.Target target, byte[] rows) {}
}
