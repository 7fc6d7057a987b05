package org.gngtree.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a new token.
 *
 * @param datasets the only datasets that the token opens, which need not exist yet; null for all
 * @param expiryTime null for a token that lasts until its revocation
 */
public record TokenRequest(
        String name,
        TokenRole role,
        @Nullable List<String> datasets,
        @Nullable Instant expiryTime) {}
