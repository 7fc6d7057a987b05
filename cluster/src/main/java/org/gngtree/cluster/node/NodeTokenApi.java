package org.gngtree.cluster.node;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.TokenApi;
import org.gngtree.api.TokenRequest;
import org.gngtree.api.TokenStatus;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Token;
import org.gngtree.cluster.catalog.TokenCommands;
import org.gngtree.cluster.lease.ReadLease;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.schedule.CachedClusterClock;
import org.gngtree.formats.storage.ContentDigest;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link TokenApi}, and the verification of the tokens. Thread-safe. */
final class NodeTokenApi implements TokenApi, TokenAuthority {
    /** 256 bits, so the hash needs neither a salt nor key stretching. */
    private static final int SECRET_LONG_COUNT = 4;

    private static final int MAX_DATASET_COUNT = 100;
    private static final Instant MAX_EXPIRY_TIME = Instant.parse("9999-12-31T23:59:59Z");

    /** A reply waits this long for all nodes to apply the change. */
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(3);

    /** Shorter than {@link #ACKNOWLEDGEMENT_TIMEOUT}, so that a node which has missed a creation does not call the token unknown. */
    private static final Duration MAX_LEADER_DELAY = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final NodeContext node;
    private final ReadLease lease;
    private final WriteRequests writes;
    private final CachedClusterClock clock;
    private volatile HashIndex hashIndex = new HashIndex(Map.of(), Map.of());

    NodeTokenApi(NodeContext node, ReadLease lease) {
        this.node = node;
        this.lease = lease;
        this.writes = new WriteRequests(node);
        this.clock = new CachedClusterClock(node);
    }

    @Override
    public TokenStatus createToken(TokenRequest request, @Nullable String idempotencyKey) {
        Token.Definition definition = parseRequest(request);
        String secret = LongStream.generate(node.scheduler()::getRandomLong)
                .limit(SECRET_LONG_COUNT)
                .mapToObj(HexFormat.of()::toHexDigits)
                .collect(Collectors.joining("", SECRET_PREFIX, ""));
        writes.submitRequest(
                idempotencyKey,
                key -> new TokenCommands.CreateToken(key, definition, ContentDigest.digestText(secret)),
                "create-token",
                definition);
        awaitAcknowledgement(definition.name(), node.getCatalog().revision());
        return describeToken(definition, TokenStatus.State.ACTIVE, secret);
    }

    @Override
    public List<TokenStatus> listTokens() {
        Catalog catalog = node.catalogClient().readLatest();
        return catalog.tokens().values().stream()
                .map(token -> describeToken(catalog, token))
                .toList();
    }

    @Override
    public TokenStatus submitRevocation(String name, @Nullable String idempotencyKey) {
        long revision = writes.submitRequest(
                idempotencyKey, key -> new TokenCommands.RevokeToken(key, name), "revoke-token", name);
        return describeToken(
                node.getCatalog().requireToken(name).definition(),
                awaitAcknowledgement(name, revision) ? TokenStatus.State.REVOKED : TokenStatus.State.REVOKING,
                null);
    }

    @Override
    public TokenStatus verifySecret(String secret) {
        boolean hasLease = lease.isValid();
        boolean hasRecentCatalog = node.catalogClient().hasRecentCatalog(MAX_LEADER_DELAY);
        Catalog catalog = node.getCatalog();
        Token token = getHashIndex(catalog).tokensByHash.get(ContentDigest.digestText(secret));
        if (token == null && hasRecentCatalog) {
            throw new ApiException(ErrorCode.UNAUTHENTICATED, "the bearer token is not a token of this cluster");
        }
        TokenStatus status = token == null ? null : describeToken(catalog, token);
        if (status != null && status.state() != TokenStatus.State.ACTIVE) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    "token '" + status.name()
                            + (status.state() == TokenStatus.State.EXPIRED
                                    ? "' expired at " + status.expiryTime()
                                    : "' was revoked"));
        }
        if (status == null || !hasLease) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    node.getName()
                            + " cannot verify the token, because its catalog may be outdated; send the request to another node");
        }
        return status;
    }

    @Override
    public String findImportDataset(long importId) {
        return node.catalogClient()
                .lookUp(catalog -> catalog.requireImport(importId))
                .dataset();
    }

    /** Returns whether the changes of token {@code name} up to {@code revision} are acknowledged within the timeout. */
    private boolean awaitAcknowledgement(String name, long revision) {
        long startNanoTime = node.scheduler().getNanoTime();
        while (true) {
            Token token = node.getCatalog().tokens().get(name);
            if (token == null || token.isAcknowledged() || token.changeRevision() > revision) {
                return true;
            }
            if (node.tasks().hasElapsed(startNanoTime, ACKNOWLEDGEMENT_TIMEOUT)) {
                return false;
            }
            node.tasks().sleep(POLL_INTERVAL);
        }
    }

    private Token.Definition parseRequest(TokenRequest request) {
        Arguments.checkName("token", Arguments.checkPresent("name", request.name()));
        List<String> datasets = request.datasets();
        if (datasets != null) {
            Arguments.checkRange("the number of datasets", datasets.size(), 1, MAX_DATASET_COUNT);
            datasets.forEach(dataset -> Arguments.checkName("dataset", dataset));
        }
        Instant expiryTime = request.expiryTime();
        if (expiryTime != null) {
            Instant now = Instant.ofEpochMilli(clock.readEpochMillis());
            if (!expiryTime.isAfter(now) || expiryTime.isAfter(MAX_EXPIRY_TIME)) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "expiry_time must lie between " + now + " and " + MAX_EXPIRY_TIME + ", got " + expiryTime);
            }
        }
        return new Token.Definition(
                request.name(),
                Arguments.checkPresent("role", request.role()),
                datasets == null ? null : datasets.stream().distinct().sorted().toList(),
                expiryTime == null ? null : expiryTime.toEpochMilli());
    }

    private TokenStatus describeToken(Catalog catalog, Token token) {
        return describeToken(token.definition(), token.computeState(catalog, clock::readEpochMillis), null);
    }

    private static TokenStatus describeToken(
            Token.Definition definition, TokenStatus.State state, @Nullable String secret) {
        Long expiryEpochMillis = definition.expiryEpochMillis();
        return new TokenStatus(
                definition.name(),
                definition.role(),
                definition.datasets(),
                expiryEpochMillis == null ? null : Instant.ofEpochMilli(expiryEpochMillis),
                state,
                secret);
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity.
    private HashIndex getHashIndex(Catalog catalog) {
        HashIndex index = hashIndex;
        if (index.tokensByName != catalog.tokens()) {
            Map<String, Token> tokensByHash = new HashMap<>();
            catalog.tokens()
                    .values()
                    .forEach(token -> token.secretHashes().forEach(hash -> tokensByHash.put(hash, token)));
            index = new HashIndex(catalog.tokens(), tokensByHash);
            hashIndex = index;
        }
        return index;
    }

    private record HashIndex(Map<String, Token> tokensByName, Map<String, Token> tokensByHash) {}
}
