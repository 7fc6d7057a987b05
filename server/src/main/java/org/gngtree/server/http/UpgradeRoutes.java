package org.gngtree.server.http;

import java.util.List;
import org.gngtree.api.UpgradeApi;

/** Maps a route to each method of {@link UpgradeApi}. */
final class UpgradeRoutes {
    private UpgradeRoutes() {}

    static List<Route> createRoutes(UpgradeApi api) {
        return List.of(
                Route.createJson("GET /v1/cluster/upgrade", _ -> api.getUpgradeStatus()),
                Route.createJson(
                        "POST /v1/cluster/finalize-upgrade",
                        request -> api.finalizeUpgrade(request.getIdempotencyKey())));
    }
}
