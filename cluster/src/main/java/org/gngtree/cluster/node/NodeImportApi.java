package org.gngtree.cluster.node;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.CommitRequest;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportApi;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.OpenImport;
import org.gngtree.cluster.catalog.CatalogSize;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.ingest.IngestServices;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.RequestMemory;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link ImportApi}. */
final class NodeImportApi implements ImportApi {
    private final CatalogClient catalogClient;
    private final WriteRequests writes;
    private final IngestServices ingest;

    NodeImportApi(NodeContext node, IngestServices ingest) {
        this.catalogClient = node.catalogClient();
        this.writes = new WriteRequests(node);
        this.ingest = ingest;
    }

    @Override
    public ImportSession beginImport(String dataset, ImportRequest request, @Nullable String idempotencyKey) {
        String key = writes.resolveKey(idempotencyKey);
        // The key of a resumable import outlives a call, so a refusal must not be final for it.
        String requestId = WriteRequests.resolveRequestId(
                Boolean.FALSE.equals(request.resumable()) ? key : writes.resolveKey(null));
        return ingest.imports().beginImport(dataset, request, key, requestId);
    }

    @Override
    public void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows) {
        ingest.uploads()
                .uploadChunk(
                        writes.identifyImportStep("upload", importId, chunkIndex),
                        importId,
                        chunkIndex,
                        fileName,
                        rows);
    }

    @Override
    public void uploadColumns(long importId, int chunkIndex, ChunkColumns columns) {
        ingest.uploads()
                .uploadColumns(
                        writes.identifyImportStep("labels", importId, chunkIndex), importId, chunkIndex, columns);
    }

    @Override
    public void loadFiles(long importId, LoadRequest request) {
        ingest.fileLoader().loadFiles(writes.identifyImportStep("load", importId, request), importId, request);
    }

    @Override
    public List<String> digestFiles(DigestRequest request) {
        return ingest.fileDigester().digestFiles(request);
    }

    @Override
    public List<OpenImport> listImports() {
        return ingest.imports().listImports();
    }

    @Override
    public DatasetStatus commitImport(long importId, int chunkCount, CommitRequest request) {
        List<Long> skippedFileIds = Objects.requireNonNullElse(request.skippedFileIds(), List.of());
        skippedFileIds.forEach(id -> Arguments.checkPresent("each of skipped_file_ids", id));
        return ingest.imports()
                .commitImport(
                        writes.identifyImportStep("commit", importId, chunkCount),
                        importId,
                        chunkCount,
                        Set.copyOf(skippedFileIds),
                        request.generation());
    }

    @Override
    public void abortImport(long importId, @Nullable String idempotencyKey) {
        writes.submitRequest(
                idempotencyKey,
                key -> new RequestCommands.ApplyOnce(
                        "abort/" + key, "aborting import " + importId, new ImportCommands.AbortImport(importId)),
                "abort",
                importId);
    }

    @Override
    public DatasetStatus generateDataset(String dataset, GenerateRequest request, @Nullable String idempotencyKey) {
        String key = writes.resolveKey(idempotencyKey);
        return ingest.generator().generateDataset(dataset, request, key, WriteRequests.resolveRequestId(key));
    }

    @Override
    public List<FileIdentity> listFileIdentities(String dataset) {
        return RequestMemory.holdResult(
                ingest.admission().listIdentities(catalogClient.readLatest().requireDataset(dataset)),
                CatalogSize::measureIdentities);
    }
}
