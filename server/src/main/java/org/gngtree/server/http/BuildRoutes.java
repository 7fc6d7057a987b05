package org.gngtree.server.http;

import java.util.List;
import java.util.Map;
import org.gngtree.api.BuildApi;
import org.gngtree.api.BuildRequest;

/** Maps a route to each method of {@link BuildApi}. */
final class BuildRoutes {
    private BuildRoutes() {}

    static List<Route> createRoutes(BuildApi api) {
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
}
