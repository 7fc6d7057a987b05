package org.gngtree.server.http;

import java.util.List;
import org.gngtree.api.DecodedVectors;
import org.gngtree.api.VectorFileApi;

/** Maps a route to the method of {@link VectorFileApi}. */
final class VectorFileRoutes {
    private VectorFileRoutes() {}

    static List<Route> createRoutes(VectorFileApi api) {
        return List.of(Route.createJson(
                        "POST /v1/datasets/{name}/decode-vectors?file",
                        request -> api.decodeVectors(
                                request.getString("name"),
                                request.getString("file"),
                                request.readBody(DecodedVectors.MAX_FILE_BYTES)))
                .withQueryRole()
                .withLoadClass(Route.LoadClass.QUERY));
    }
}
