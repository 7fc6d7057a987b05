package org.gngtree.server.http;

import java.util.List;
import java.util.Map;
import org.gngtree.api.DatasetApi;

/** Maps a route to each method of {@link DatasetApi}. */
final class DatasetRoutes {
    private DatasetRoutes() {}

    static List<Route> createRoutes(DatasetApi api) {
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
                                request -> Map.of("files", api.listFiles(request.getString("name"))))
                        .withImportRole(),
                Route.createJson(
                        "DELETE /v1/datasets/{name}/files/{id}?lost_chunk",
                        request -> api.removeFile(
                                request.getString("name"),
                                request.getLong("id"),
                                request.getOptionalString("lost_chunk"),
                                request.getIdempotencyKey())),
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
                        "PUT /v1/datasets/{name}/pins/{version}",
                        request -> api.pinVersion(
                                request.getString("name"), request.getLong("version"), request.getIdempotencyKey())),
                Route.createJson(
                        "DELETE /v1/datasets/{name}/pins/{version}",
                        request -> api.unpinVersion(
                                request.getString("name"), request.getLong("version"), request.getIdempotencyKey())),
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
}
