package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.function.LongSupplier;
import org.gngtree.api.TokenRole;
import org.gngtree.api.TokenStatus;
import org.jspecify.annotations.Nullable;

/**
 * A named API token. See journal/named-tokens.md.
 *
 * @param creationKey the idempotency key of the request that created it
 * @param secretHashes one SHA-256 hash for each attempt of that request
 * @param historyId the {@link Catalog#findHistoryId} at its creation
 * @param changeRevision the catalog revision of its last change
 * @param isAcknowledged whether every node has applied that change or lost its read lease
 */
public record Token(
        Definition definition,
        String creationKey,
        List<String> secretHashes,
        String historyId,
        boolean isRevoked,
        long changeRevision,
        boolean isAcknowledged) {

    /** A restore or a forced recovery may have lost a revocation, so it revokes every token. */
    public TokenStatus.State computeState(Catalog catalog, LongSupplier epochMillis) {
        if (isUnusable(catalog)) {
            return isRevoked && !isAcknowledged ? TokenStatus.State.REVOKING : TokenStatus.State.REVOKED;
        }
        return definition.expiryEpochMillis != null && definition.expiryEpochMillis <= epochMillis.getAsLong()
                ? TokenStatus.State.EXPIRED
                : TokenStatus.State.ACTIVE;
    }

    boolean isUnusable(Catalog catalog) {
        return isRevoked || !historyId.equals(catalog.findHistoryId());
    }

    /** See {@link org.gngtree.api.TokenRequest}. */
    public record Definition(
            String name,
            TokenRole role,
            @Nullable List<String> datasets,
            @Nullable Long expiryEpochMillis) {}
}
