package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations on named tokens, which take effect without a restart. The contract of {@link ClusterApi} applies. */
public interface TokenApi {
    /**
     * {@code POST /v1/tokens}: creates a token, and returns it with its secret. The cluster stores only a hash, so a repetition with the
     * same key returns a further secret of the same token.
     */
    TokenStatus createToken(TokenRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/tokens}: returns {@code {"tokens": [...]}} in name order. */
    List<TokenStatus> listTokens();

    /** {@code DELETE /v1/tokens/{name}}: revokes a token. While its state is {@code REVOKING}, poll {@link #listTokens}. */
    TokenStatus submitRevocation(String name, @Nullable String idempotencyKey);
}
