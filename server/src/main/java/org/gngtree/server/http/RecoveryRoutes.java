package org.gngtree.server.http;

import java.util.List;
import org.gngtree.api.AdoptionRequest;
import org.gngtree.api.RecoveryApi;

/** Maps a route to each method of {@link RecoveryApi}. */
final class RecoveryRoutes {
    private RecoveryRoutes() {}

    static List<Route> createRoutes(RecoveryApi api) {
        return List.of(
                Route.createBinary("GET /v1/backup", _ -> api.createBackup()),
                Route.createJson("GET /v1/node/cluster", _ -> api.getNodeCluster()),
                Route.createEmpty(
                        "PUT /v1/node/cluster", request -> api.adoptCluster(request.readJson(AdoptionRequest.class))));
    }
}
