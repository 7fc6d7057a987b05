package org.gngtree.server.http;

import java.util.List;
import org.gngtree.api.OrphanApi;

/** Maps a route to each method of {@link OrphanApi}. */
final class OrphanRoutes {
    private OrphanRoutes() {}

    static List<Route> createRoutes(OrphanApi api) {
        return List.of(
                Route.createJson("GET /v1/orphans", _ -> api.listOrphanedFiles()),
                Route.createJson(
                        "GET /v1/nodes/{name}/orphans/{file}?first_row",
                        request -> api.readOrphanedRows(
                                request.getString("name"), request.getString("file"), request.getInt("first_row"))),
                Route.createJson("DELETE /v1/orphans/{id}", request -> api.purgeOrphanedFiles(request.getLong("id"))));
    }
}
