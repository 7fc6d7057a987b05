package org.gngtree.server.http;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ChunkLabels;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.ScheduleRequest;

/** Maps each route to its method of {@link ClusterApi}. */
final class ApiRoutes {
    private ApiRoutes() {}

    static List<Route> createRoutes(ClusterApi api) {
        return Stream.of(
                        createImportRoutes(api),
                        createDatasetRoutes(api),
                        createBuildRoutes(api),
                        createScheduleRoutes(api),
                        createQueryRoutes(api),
                        createNodeRoutes(api))
                .flatMap(List::stream)
                .toList();
    }

    private static List<Route> createImportRoutes(ClusterApi api) {
        return List.of(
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
                                request -> api.uploadLabels(
                                        request.getLong("id"),
                                        request.getInt("index"),
                                        request.readJson(ChunkLabels.class, ImportSession.MAX_CHUNK_BYTES)
                                                .labels()))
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
                Route.createJson("GET /v1/imports", _ -> Map.of("imports", api.listImports())),
                Route.createJson(
                        "POST /v1/imports/{id}/commit?chunk_count&last_file_id",
                        request -> api.commitImport(
                                request.getLong("id"),
                                request.getInt("chunk_count"),
                                request.getOptionalLong("last_file_id"))),
                Route.createEmpty(
                        "POST /v1/imports/{id}/acknowledge", request -> api.acknowledgeImport(request.getLong("id"))),
                Route.createEmpty(
                        "DELETE /v1/imports/{id}",
                        request -> api.abortImport(request.getLong("id"), request.getIdempotencyKey())),
                Route.createJson(
                        "POST /v1/datasets/{name}/generate",
                        request -> api.generateDataset(
                                request.getString("name"),
                                request.readJson(GenerateRequest.class),
                                request.getIdempotencyKey())));
    }

    private static List<Route> createDatasetRoutes(ClusterApi api) {
        return List.of(
                Route.createJson("GET /v1/datasets", _ -> Map.of("datasets", api.listDatasets()))
                        .withQueryRole(),
                Route.createJson("GET /v1/datasets/{name}", request -> api.getDataset(request.getString("name")))
                        .withQueryRole(),
                Route.createEmpty(
                        "DELETE /v1/datasets/{name}",
                        request -> api.deleteDataset(request.getString("name"), request.getIdempotencyKey())),
                Route.createJson(
                        "GET /v1/datasets/{name}/files",
                        request -> Map.of("files", api.listFiles(request.getString("name")))),
                Route.createJson(
                        "GET /v1/datasets/{name}/file-identities",
                        request -> Map.of("files", api.listFileIdentities(request.getString("name")))),
                Route.createJson(
                        "DELETE /v1/datasets/{name}/files/{id}",
                        request -> api.removeFile(
                                request.getString("name"), request.getLong("id"), request.getIdempotencyKey())),
                Route.createJson(
                        "PUT /v1/datasets/{name}/retention?version_count",
                        request -> api.setRetention(
                                request.getString("name"),
                                request.getInt("version_count"),
                                request.getIdempotencyKey())),
                Route.createJson(
                        "POST /v1/datasets/{name}/rollback?version&allow_removed_files",
                        request -> api.rollBackDataset(
                                request.getString("name"),
                                request.getLong("version"),
                                request.getFlag("allow_removed_files"),
                                request.getIdempotencyKey())),
                Route.createJson(
                                "POST /v1/datasets/{name}/verify?version",
                                request -> api.verifyVersion(
                                        request.getString("name"), request.getOptionalLong("version")))
                        .withoutChanges(),
                Route.createJson(
                                "GET /v1/datasets/{name}/tree?version&path&known_generation",
                                request -> api.getTreeNode(
                                        request.getString("name"),
                                        request.getOptionalLong("version"),
                                        request.getOptionalString("path"),
                                        request.getOptionalLong("known_generation")))
                        .withQueryRole());
    }

    private static List<Route> createBuildRoutes(ClusterApi api) {
        return List.of(
                Route.createAccepted(
                        "POST /v1/datasets/{name}/builds",
                        request -> api.submitBuild(
                                request.getString("name"),
                                request.readJson(BuildRequest.class),
                                request.getIdempotencyKey())),
                Route.createJson("GET /v1/builds", _ -> Map.of("builds", api.listBuilds())),
                Route.createJson("GET /v1/builds/{id}", request -> api.getBuild(request.getLong("id"))),
                Route.createJson("GET /v1/builds/{id}/profile", request -> api.getBuildProfile(request.getLong("id"))),
                Route.createJson(
                        "POST /v1/builds/{id}/cancel",
                        request -> api.cancelBuild(request.getLong("id"), request.getIdempotencyKey())));
    }

    private static List<Route> createScheduleRoutes(ClusterApi api) {
        return List.of(
                Route.createJson(
                        "PUT /v1/datasets/{name}/schedule",
                        request -> api.setSchedule(
                                request.getString("name"),
                                request.readJson(ScheduleRequest.class),
                                request.getIdempotencyKey())),
                Route.createJson(
                        "GET /v1/datasets/{name}/schedule", request -> api.getSchedule(request.getString("name"))),
                Route.createEmpty(
                        "DELETE /v1/datasets/{name}/schedule",
                        request -> api.deleteSchedule(request.getString("name"), request.getIdempotencyKey())),
                Route.createJson("GET /v1/schedules", _ -> Map.of("schedules", api.listSchedules())));
    }

    private static List<Route> createQueryRoutes(ClusterApi api) {
        return List.of(
                Route.createJson(
                                "POST /v1/datasets/{name}/query",
                                request ->
                                        api.runQuery(request.getString("name"), request.readJson(QueryRequest.class)))
                        .withQueryRole()
                        .withLoadClass(Route.LoadClass.QUERY),
                Route.createJson(
                                "POST /v1/datasets/{name}/query-batch",
                                request -> Map.of(
                                        "answers",
                                        api.runQueryBatch(
                                                request.getString("name"), request.readJson(QueryBatchRequest.class))))
                        .withQueryRole()
                        .withLoadClass(Route.LoadClass.QUERY),
                Route.createJson(
                                "GET /v1/datasets/{name}/rows/{id}?known_generation",
                                request -> api.getRow(
                                        request.getString("name"),
                                        request.getLong("id"),
                                        request.getOptionalLong("known_generation")))
                        .withQueryRole()
                        .withLoadClass(Route.LoadClass.QUERY),
                Route.createJson(
                                "POST /v1/datasets/{name}/scan",
                                request -> api.runScan(request.getString("name"), request.readJson(QueryRequest.class)))
                        .withoutChanges(),
                Route.createJson(
                                "POST /v1/datasets/{name}/scan-batch",
                                request -> Map.of(
                                        "answers",
                                        api.runScanBatch(
                                                request.getString("name"), request.readJson(QueryBatchRequest.class))))
                        .withoutChanges());
    }

    private static List<Route> createNodeRoutes(ClusterApi api) {
        return List.of(
                Route.createJson("GET /v1/node", _ -> api.getNodeStatus())
                        .withQueryRole()
                        .withLoadClass(Route.LoadClass.UNLIMITED),
                Route.createJson("GET /v1/cluster", _ -> api.getClusterStatus()),
                Route.createJson("GET /v1/cluster/query-statistics", _ -> api.getQueryStatistics()),
                Route.createEmpty(
                        "PUT /v1/nodes/{name}/draining?enabled",
                        request -> api.setDraining(
                                request.getString("name"), request.getBoolean("enabled"), request.getIdempotencyKey())),
                Route.createEmpty(
                        "DELETE /v1/nodes/{name}",
                        request -> api.removeNode(request.getString("name"), request.getIdempotencyKey())));
    }
}
