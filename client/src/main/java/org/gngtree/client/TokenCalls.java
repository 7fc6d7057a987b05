package org.gngtree.client;

import java.util.List;
import org.gngtree.api.TokenApi;
import org.gngtree.api.TokenRequest;
import org.gngtree.api.TokenStatus;
import org.jspecify.annotations.Nullable;

/** The {@link TokenApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface TokenCalls extends TokenApi permits GngTreeClient {
    ClusterConnection getConnection();

    /** Revokes a token, and returns once no node accepts it, which takes over two minutes while a node is unreachable. */
    default void revokeToken(String name) {
        awaitRevocation(submitRevocation(name, null));
    }

    /** Polls until no node accepts the token of {@code submitted}. */
    default void awaitRevocation(TokenStatus submitted) {
        for (List<TokenStatus> tokens = List.of(submitted);
                tokens.stream()
                        .anyMatch(token ->
                                token.name().equals(submitted.name()) && token.state() == TokenStatus.State.REVOKING);
                tokens = listTokens()) {
            Polling.waitInterval("the revocation of token '" + submitted.name() + "'");
        }
    }

    @Override
    default TokenStatus createToken(TokenRequest request, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.create("POST", "/v1/tokens").withJson(request);
        return getConnection().fetchRecord(call.withIdempotencyKey(idempotencyKey), TokenStatus.class);
    }

    @Override
    default List<TokenStatus> listTokens() {
        record TokenList(List<TokenStatus> tokens) {}
        return getConnection()
                .fetchRecord(ApiCall.create("GET", "/v1/tokens"), TokenList.class)
                .tokens();
    }

    @Override
    default TokenStatus submitRevocation(String name, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.create("DELETE", "/v1/tokens/" + ApiCall.encodeName(name));
        return getConnection().fetchRecord(call.withIdempotencyKey(idempotencyKey), TokenStatus.class);
    }
}
