package org.gngtree.server.http;

import java.util.List;
import java.util.Map;
import org.gngtree.api.TokenApi;
import org.gngtree.api.TokenRequest;

/** Maps a route to each method of {@link TokenApi}. */
final class TokenRoutes {
    private TokenRoutes() {}

    static List<Route> createRoutes(TokenApi api) {
        return List.of(
                Route.createJson(
                        "POST /v1/tokens",
                        request -> api.createToken(request.readJson(TokenRequest.class), request.getIdempotencyKey())),
                Route.createJson("GET /v1/tokens", _ -> Map.of("tokens", api.listTokens())),
                Route.createAccepted(
                        "DELETE /v1/tokens/{name}",
                        request -> api.submitRevocation(request.getString("name"), request.getIdempotencyKey())));
    }
}
