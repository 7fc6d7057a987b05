package org.gngtree.cluster.ingest;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportDirectory;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.PartDigests;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.ExportedPart;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.Restoration;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.column.ColumnFileStore;
import org.gngtree.cluster.column.ColumnUpload;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.parquet.ExportPart;
import org.gngtree.formats.parquet.ExportPartReader;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.jspecify.annotations.Nullable;

/** Stores the parts of an export as the chunks of a restore, with their ids. A worker pulls an uploaded part, or reads it itself. Thread-safe. */
public final class PartStore {
    private static final RpcMethod<Request, StoredChunk[]> STORE = RpcMethod.define(
            "restore.store-part",
            RpcMethod.Purpose.REPLICATION,
            RpcMethod.LONG_TIMEOUT,
            Request.class,
            StoredChunk[].class);

    /** A part exists as the bytes from S3, as their copy, and as rows and columns. */
    private static final int PART_COPY_COUNT = 3;

    /** Covers the footer, which exceeds the rows of a small part. */
    private static final int MAX_UNRESERVED_BYTES = 1 << 20;

    private final NodeContext node;
    private final UploadService uploads;
    private final SourceReader sources;
    private final ChunkWriter chunkWriter;
    private final ColumnFileStore columnStore;

    PartStore(
            NodeContext node,
            UploadService uploads,
            SourceReader sources,
            ChunkWriter chunkWriter,
            ColumnFileStore columnStore) {
        this.node = node;
        this.uploads = uploads;
        this.sources = sources;
        this.chunkWriter = chunkWriter;
        this.columnStore = columnStore;
        node.rpc().registerHandler(STORE, this::storePart);
    }

    /** Stores and records part {@code index} of the open restore {@code importId}, which {@code catalog} has. */
    public void uploadPart(ClientRequest clientRequest, Catalog catalog, long importId, int index, byte[] contents) {
        requirePart(catalog, importId, index);

        uploads.buffers.offerBytes(
                contents,
                handle -> uploads.storeAllOnWorker(
                        clientRequest,
                        importId,
                        index,
                        worker -> List.of(node.peers()
                                .callNode(
                                        worker,
                                        STORE,
                                        new Request(catalog.revision(), importId, index, handle, null)))));
    }

    /** Has the workers read the parts that the open restore {@code importId} lacks from {@code location}. */
    public void loadParts(long importId, int partCount, ExportLocation location) {
        Catalog catalog = node.getCatalog();
        Set<Integer> storedIndexes =
                catalog.requireOpenImport(importId).chunks().keySet();
        new TaskDispatcher<Long>(
                        node,
                        /* allowsStealing= */ true,
                        (worker, index) -> {
                            StoredChunk[] files = ChunkWorkers.callWithSubstitute(
                                    node,
                                    worker,
                                    STORE,
                                    new Request(catalog.revision(), importId, index, null, location));
                            // Once another attempt has committed the restore, the rejection of this command must not be
                            // recorded for the request.
                            return node.catalogClient()
                                    .submitCommand(new ImportCommands.AddChunks(importId, List.of(files)));
                        },
                        (_, _) -> {})
                .runTasks(
                        IntStream.range(0, partCount)
                                .filter(index -> !storedIndexes.contains(index))
                                .boxed()
                                .toList(),
                        () -> node.getCatalog().requireOpenImport(importId));
    }

    private static ExportedPart requirePart(Catalog catalog, long importId, int index) {
        Restoration restoration = catalog.requireOpenImport(importId).options().restoration();
        ExportedPart part = restoration == null ? null : restoration.parts().get(index);
        if (part == null) {
            throw new ApiException(
                    ErrorCode.NOT_FOUND, "import " + importId + " is not a restore with a part " + index);
        }
        return part;
    }

    private StoredChunk[] storePart(Request request) {
        Catalog catalog = node.catalogClient().awaitRevision(request.revision);
        ExportedPart part = requirePart(catalog, request.importId, request.index);
        DatasetSchema schema = catalog.requireImport(request.importId).getSchema();
        ChunkWriter.Target target =
                new ChunkWriter.Target(request.revision, request.importId, request.index, part.rowCount());
        List<StoredChunk> files = new ArrayList<>();
        Blob rowFile;
        long rowBytes = (long) part.rowCount() * (schema.dimension() * Float.BYTES + Long.BYTES);
        long memoryBytes = PART_COPY_COUNT * (rowBytes + part.columnBytes());

        try (MemoryBudget.Reservation reservation = node.memory().reserveBytes(MemoryPool.IMPORTS, memoryBytes)) {
            ExportPart decoded = decodePart(part, schema, readPart(request, part, size -> {
                // Until its digest is checked, the file need not be the one that the manifest describes.
                if (size > Math.max(memoryBytes, MAX_UNRESERVED_BYTES) && !reservation.tryResize(memoryBytes + size)) {
                    throw node.memory().recordRefusal(MemoryPool.IMPORTS, size);
                }
            }));
            reservation.forceResize(rowBytes
                    + 2 * (decoded.columns() == null ? 0 : decoded.columns().countBytes()));
            ChunkIds ids = encodeIds(part, decoded.rows());
            rowFile = chunkWriter.writeLocalFile(target, ids, _ -> decoded.rows());
            ColumnSet columns = decoded.columns();
            if (columns != null) {
                ColumnUpload upload = node.scheduler()
                        .runWork(
                                Scheduler.WorkClass.BACKGROUND,
                                () -> ColumnUpload.encodeFile(request.importId, request.index, columns, ids));
                files.add(columnStore.storeColumns(request.revision, upload).withDigest(part.sha256()));
            }
        }
        int absentIdCount = (int) (part.lastId() - part.firstId() + 1 - part.rowCount());
        files.add(new StoredChunk(
                request.index,
                part.rowCount(),
                chunkWriter.replicateChunk(target, rowFile).blob(),
                null,
                part.sha256(),
                absentIdCount == 0 ? null : absentIdCount,
                null));
        return files.toArray(StoredChunk[]::new);
    }

    private byte[] readPart(Request request, ExportedPart part, LongConsumer sizeCheck) {
        if (request.upload != null) {
            sizeCheck.accept(request.upload.size());
            ByteBuffer contents = ByteBuffer.allocate(request.upload.size());
            uploads.buffers.pullBytes(request.upload, contents::put);
            return contents.array();
        }
        ExportDirectory directory = sources.openDirectory(Objects.requireNonNull(request.location));
        return sources.runRead(() -> directory.requireFile(part.name(), sizeCheck));
    }

    private ExportPart decodePart(ExportedPart part, DatasetSchema schema, byte[] contents) {
        return node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
            checkIntact(part, PartDigests.computeDigest(contents, 0).equals(part.sha256()));
            try {
                return ExportPartReader.decodePart(part.name(), contents, schema, part.rowCount());
            } catch (InvalidVectorFileException error) {
                throw SourceReader.translateFailure(node.getName(), error);
            }
        });
    }

    private static ChunkIds encodeIds(ExportedPart part, RowBlock rows) {
        checkIntact(part, rows.getId(0) == part.firstId() && rows.getId(part.rowCount() - 1) == part.lastId());
        return Arguments.translateErrors(() -> ChunkIds.fromIds(Arrays.copyOf(rows.getIds(), part.rowCount())));
    }

    private static void checkIntact(ExportedPart part, boolean isIntact) {
        if (!isIntact) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "the export is damaged: " + part.name() + " differs from its entry in "
                            + ExportDirectory.MANIFEST_NAME);
        }
    }

    /** Names a part of an import that is open at catalog revision {@code revision}, and either its {@code upload} or its {@code location}. */
    private record Request(
            long revision,
            long importId,
            int index,
            UploadBuffers.@Nullable Handle upload,
            @Nullable ExportLocation location) {}
}
