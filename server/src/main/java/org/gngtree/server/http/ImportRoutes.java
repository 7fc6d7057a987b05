package org.gngtree.server.http;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.CommitRequest;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportApi;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;

/** Maps a route to each method of {@link ImportApi}. */
final class ImportRoutes {
    private ImportRoutes() {}

    static List<Route> createRoutes(ImportApi api) {
        Route generation = Route.createJson(
                "POST /v1/datasets/{name}/generate",
                request -> api.generateDataset(
                        request.getString("name"),
                        request.readJson(GenerateRequest.class),
                        request.getIdempotencyKey()));
        return Stream.concat(createImportRoutes(api).map(Route::withImportRole), Stream.of(generation))
                .toList();
    }

    private static Stream<Route> createImportRoutes(ImportApi api) {
        return Stream.of(
                Route.createJson(
                        "POST /v1/datasets/{name}/imports",
                        request -> api.beginImport(
                                request.getString("name"),
                                request.readJson(ImportRequest.class, ImportRequest.MAX_JSON_BYTES),
                                request.getIdempotencyKey())),
                Route.createEmpty(
                                "PUT /v1/imports/{id}/chunks/{index}?file",
                                request -> api.uploadChunk(
                                        request.getLong("id"),
                                        request.getInt("index"),
                                        request.getOptionalString("file"),
                                        request.readBody(ImportSession.MAX_CHUNK_BYTES)))
                        .withLoadClass(Route.LoadClass.UPLOAD),
                Route.createEmpty(
                                "PUT /v1/imports/{id}/chunks/{index}/labels",
                                request -> api.uploadColumns(
                                        request.getLong("id"),
                                        request.getInt("index"),
                                        request.readJson(ChunkColumns.class, ImportSession.MAX_CHUNK_BYTES)))
                        .withLoadClass(Route.LoadClass.UPLOAD),
                Route.createEmpty(
                        "POST /v1/imports/{id}/load",
                        request -> api.loadFiles(
                                request.getLong("id"),
                                request.readJson(LoadRequest.class, ImportRequest.MAX_JSON_BYTES))),
                Route.createJson(
                                "POST /v1/file-digests",
                                request -> Map.of(
                                        "digests",
                                        api.digestFiles(
                                                request.readJson(DigestRequest.class, ImportRequest.MAX_JSON_BYTES))))
                        .withoutChanges(),
                Route.createJson(
                        "GET /v1/datasets/{name}/file-identities",
                        request -> Map.of("files", api.listFileIdentities(request.getString("name")))),
                Route.createJson("GET /v1/imports", _ -> Map.of("imports", api.listImports())),
                Route.createJson(
                        "POST /v1/imports/{id}/commit?chunk_count",
                        request -> api.commitImport(
                                request.getLong("id"),
                                request.getInt("chunk_count"),
                                request.readJson(CommitRequest.class, ImportRequest.MAX_JSON_BYTES))),
                Route.createEmpty(
                        "DELETE /v1/imports/{id}",
                        request -> api.abortImport(request.getLong("id"), request.getIdempotencyKey())));
    }
}
