package org.gngtree.server.http;

import java.util.List;
import org.gngtree.api.CandidatesApi;
import org.gngtree.api.CandidatesRequest;

/** Maps a route to the method of {@link CandidatesApi}. */
final class CandidatesRoutes {
    private CandidatesRoutes() {}

    static List<Route> createRoutes(CandidatesApi api) {
        return List.of(Route.createJson(
                        "POST /v1/datasets/{name}/candidates",
                        request -> api.findCandidates(
                                request.getString("name"),
                                request.readJson(CandidatesRequest.class, CandidatesRequest.MAX_BODY_BYTES)))
                .withQueryRole()
                .withLoadClass(Route.LoadClass.QUERY));
    }
}
