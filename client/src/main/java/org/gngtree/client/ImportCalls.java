package org.gngtree.client;

import java.util.List;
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
import org.jspecify.annotations.Nullable;

/** The {@link ImportApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface ImportCalls extends ImportApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default ImportSession beginImport(String dataset, ImportRequest request, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset("POST", dataset, "/imports").withJson(request);
        return getConnection().fetchRecord(call.withIdempotencyKey(idempotencyKey), ImportSession.class);
    }

    @Override
    default void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows) {
        getConnection().uploadChunk(importId, chunkIndex, fileName, rows, rows.length);
    }

    @Override
    default void uploadColumns(long importId, int chunkIndex, ChunkColumns columns) {
        ApiCall call = ApiCall.create("PUT", "/v1/imports/" + importId + "/chunks/" + chunkIndex + "/labels");
        getConnection().executeCall(call.withIdempotencyKey(null).withJson(columns.normalizeValues()));
    }

    @Override
    default void loadFiles(long importId, LoadRequest request) {
        getConnection()
                .executeCall(ApiCall.create("POST", "/v1/imports/" + importId + "/load")
                        .withIdempotencyKey(null)
                        .withJson(request)
                        .markLongRunning());
    }

    @Override
    default List<String> digestFiles(DigestRequest request) {
        record DigestList(List<String> digests) {}
        ApiCall call = ApiCall.create("POST", "/v1/file-digests").withJson(request);
        return getConnection()
                .fetchRecord(call.markLongRunning(), DigestList.class)
                .digests();
    }

    @Override
    default List<OpenImport> listImports() {
        record ImportList(List<OpenImport> imports) {}
        return getConnection()
                .fetchRecord(ApiCall.create("GET", "/v1/imports"), ImportList.class)
                .imports();
    }

    @Override
    default DatasetStatus commitImport(long importId, int chunkCount, CommitRequest request) {
        String path = "/v1/imports/" + importId + "/commit?chunk_count=" + chunkCount;
        return getConnection()
                .getDatasetCaller()
                .fetchStatus(
                        ApiCall.create("POST", path).withIdempotencyKey(null).withJson(request));
    }

    @Override
    default void abortImport(long importId, @Nullable String idempotencyKey) {
        getConnection()
                .executeCall(ApiCall.create("DELETE", "/v1/imports/" + importId).withIdempotencyKey(idempotencyKey));
    }

    @Override
    default DatasetStatus generateDataset(String dataset, GenerateRequest request, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset("POST", dataset, "/generate").withJson(request);
        return getConnection()
                .getDatasetCaller()
                .fetchStatus(call.withIdempotencyKey(idempotencyKey).markLongRunning());
    }

    @Override
    default List<FileIdentity> listFileIdentities(String dataset) {
        record IdentityList(List<FileIdentity> files) {}
        return getConnection()
                .fetchRecord(ApiCall.createForDataset("GET", dataset, "/file-identities"), IdentityList.class)
                .files();
    }
}
