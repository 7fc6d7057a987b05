package org.gngtree.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named token. See {@link TokenRequest} for the parameters.
 *
 * @param token the secret, which only the reply to the creation has
 */
public record TokenStatus(
        String name,
        TokenRole role,
        @Nullable List<String> datasets,
        @Nullable Instant expiryTime,
        State state,
        @Nullable String token) {
    /** Omits the secret. */
    @Override
    public String toString() {
        return "TokenStatus[name=%s, role=%s, datasets=%s, expiryTime=%s, state=%s]"
                .formatted(name, role, datasets, expiryTime, state);
    }

    /** Whether nodes accept a token. */
    public enum State {
        ACTIVE,
        EXPIRED,
        /** An unreachable node may still accept the token, until its read lease ends. */
        REVOKING,
        /** No node accepts the token. */
        REVOKED
    }
}
