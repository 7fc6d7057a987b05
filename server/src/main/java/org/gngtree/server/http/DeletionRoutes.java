package org.gngtree.server.http;

import java.util.List;
import org.gngtree.api.DeletionApi;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.UpdateRequest;

/** Maps a route to each method of {@link DeletionApi}. */
final class DeletionRoutes {
    private DeletionRoutes() {}

    static List<Route> createRoutes(DeletionApi api) {
        return List.of(
                Route.createAccepted(
                        "POST /v1/datasets/{name}/deletions",
                        request -> api.submitDeletion(
                                request.getString("name"),
                                request.readJson(DeletionRequest.class, ApiLimits.MAX_FILTERED_JSON_BYTES),
                                request.getIdempotencyKey())),
                Route.createJson(
                                "GET /v1/datasets/{name}/deletions/{revision}",
                                request -> api.getDeletion(request.getString("name"), request.getLong("revision")))
                        .withImportRole(),
                Route.createAccepted(
                        "POST /v1/datasets/{name}/updates",
                        request -> api.submitUpdate(
                                request.getString("name"),
                                request.readJson(UpdateRequest.class, ApiLimits.MAX_FILTERED_JSON_BYTES),
                                request.getIdempotencyKey())),
                Route.createJson(
                        "GET /v1/datasets/{name}/updates/{revision}",
                        request -> api.getUpdate(request.getString("name"), request.getLong("revision"))),
                Route.createJson(
                        "GET /v1/datasets/{name}/erasure", request -> api.getErasureStatus(request.getString("name"))),
                Route.createJson(
                        "POST /v1/datasets/{name}/recover-deletions?apply&accept_missing_rows",
                        request -> api.recoverDeletions(
                                request.getString("name"),
                                request.getBoolean("apply"),
                                request.getFlag("accept_missing_rows"),
                                request.getIdempotencyKey())));
    }
}
