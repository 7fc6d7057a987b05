package org.gngtree.server.http;

import java.util.List;
import org.gngtree.api.MemberApi;

/** Maps a route to each method of {@link MemberApi}. */
final class MemberRoutes {
    private MemberRoutes() {}

    static List<Route> createRoutes(MemberApi api) {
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
                        "POST /v1/nodes/{name}/admission",
                        request -> api.addNode(request.getString("name"), request.getIdempotencyKey())),
                Route.createEmpty(
                        "DELETE /v1/nodes/{name}?abandon_orphaned_files",
                        request -> api.removeNode(
                                request.getString("name"),
                                request.getFlag("abandon_orphaned_files"),
                                request.getIdempotencyKey())),
                Route.createEmpty(
                        "DELETE /v1/nodes/{name}/directories/{id}",
                        request -> api.removeDirectory(
                                request.getString("name"), request.getString("id"), request.getIdempotencyKey())));
    }
}
