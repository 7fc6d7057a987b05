package org.gngtree.server.http;

import java.util.List;
import org.gngtree.api.ExportApi;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.PartDigests;

/** Maps a route to each method of {@link ExportApi}. */
final class ExportRoutes {
    private ExportRoutes() {}

    static List<Route> createRoutes(ExportApi api) {
        return List.of(
                Route.createJson(
                        "POST /v1/datasets/{name}/export",
                        request -> api.writeExport(
                                request.getString("name"),
                                request.readJson(ExportLocation.class),
                                request.getIdempotencyKey())),
                Route.createJson(
                        "POST /v1/datasets/{name}/restore",
                        request -> api.loadExport(
                                request.getString("name"),
                                request.readJson(ExportLocation.class),
                                request.getIdempotencyKey())),
                Route.createJson(
                        "POST /v1/datasets/{name}/exports",
                        request -> api.beginExport(request.getString("name"), request.getIdempotencyKey())),
                Route.createBinary(
                                "GET /v1/datasets/{name}/exports/{id}/parts/{index}",
                                request -> api.getExportPart(
                                        request.getString("name"), request.getLong("id"), request.getInt("index")))
                        .withLoadClass(Route.LoadClass.UPLOAD),
                Route.createBinary(
                                "POST /v1/datasets/{name}/exports/{id}/manifest",
                                request -> api.createExportManifest(
                                        request.getString("name"),
                                        request.getLong("id"),
                                        request.readJson(PartDigests.class, ImportRequest.MAX_JSON_BYTES)))
                        .withoutChanges(),
                Route.createEmpty(
                        "DELETE /v1/datasets/{name}/exports/{id}",
                        request -> api.endExport(request.getString("name"), request.getLong("id"))),
                Route.createJson(
                                "POST /v1/datasets/{name}/restores",
                                request -> api.beginRestore(
                                        request.getString("name"),
                                        request.readBody(ExportApi.MAX_FILE_BYTES),
                                        request.getIdempotencyKey()))
                        .withLoadClass(Route.LoadClass.UPLOAD),
                Route.createEmpty(
                                "PUT /v1/datasets/{name}/restores/{id}/parts/{index}",
                                request -> api.uploadRestorePart(
                                        request.getString("name"),
                                        request.getLong("id"),
                                        request.getInt("index"),
                                        request.readBody(ExportApi.MAX_FILE_BYTES)))
                        .withLoadClass(Route.LoadClass.UPLOAD));
    }
}
