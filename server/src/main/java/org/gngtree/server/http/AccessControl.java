package org.gngtree.server.http;

import java.util.List;
import java.util.Objects;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.TokenStatus;
import org.gngtree.cluster.node.TokenAuthority;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.SecurityConfiguration;
import org.jspecify.annotations.Nullable;

/** Determines the identity and the role of a request. */
final class AccessControl {
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int TOKEN_ID_LENGTH = 12;

    private final @Nullable SecurityConfiguration security;
    private final TokenAuthority authority;

    AccessControl(@Nullable SecurityConfiguration security, TokenAuthority authority) {
        this.security = security;
        this.authority = authority;
    }

    /**
     * Throws for a named token that is not valid, also in a cluster without tokens. The comparison need not take constant time,
     * because it can reveal only the hash of a random token.
     */
    Caller identifyCaller(Request request, Role requiredRole) {
        String secret = findBearerToken(request);
        if (secret == null || requiredRole == Role.ANONYMOUS) {
            return security == null ? Caller.LOCAL : Caller.ANONYMOUS;
        }
        String hash = SecurityConfiguration.hashToken(secret);
        String tokenId = hash.substring(0, TOKEN_ID_LENGTH);
        if (security != null && security.adminTokenHashes().contains(hash)) {
            return new Caller(Role.ADMIN, tokenId, null, null);
        }
        if (security != null && security.queryTokenHashes().contains(hash)) {
            return new Caller(Role.QUERY, tokenId, null, null);
        }
        if (secret.startsWith(TokenAuthority.SECRET_PREFIX)) {
            TokenStatus token = authority.verifySecret(secret);
            return new Caller(Role.valueOf(token.role().name()), tokenId, token.name(), token.datasets());
        }
        return security == null ? Caller.LOCAL : Caller.ANONYMOUS;
    }

    /** Throws if the named token of {@code caller} has been revoked or has expired since {@link #identifyCaller}. */
    void checkStillValid(Request request, Caller caller) {
        if (caller.tokenName() != null) {
            authority.verifySecret(Objects.requireNonNull(findBearerToken(request)));
        }
    }

    /** Throws unless {@code caller} has the role {@code requiredRole} or a higher one. */
    void checkAccess(Request request, Caller caller, Role requiredRole) {
        if (security == null) {
            checkSameSite(request);
        }
        if (caller.role() == Role.ANONYMOUS && requiredRole != Role.ANONYMOUS) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    findBearerToken(request) != null
                            ? "the bearer token is not a token of this cluster"
                            : "this cluster requires the header 'Authorization: Bearer TOKEN'; the command line reads GNGTREE_TOKEN");
        }
        if (caller.role().compareTo(requiredRole) < 0) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "%s %s requires an admin token%s, but the request has %s token"
                            .formatted(
                                    request.getMethod(),
                                    request.getHttpURI().getPath(),
                                    requiredRole == Role.IMPORT ? " or an import token" : "",
                                    caller.role() == Role.IMPORT ? "an import" : "a query"));
        }
    }

    private static @Nullable String findBearerToken(Request request) {
        String header = request.getHeaders().get(HttpHeader.AUTHORIZATION);
        return header != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? header.substring(BEARER_PREFIX.length()).strip()
                : null;
    }

    /**
     * A cluster without tokens trusts local programs, but not the web pages in a local browser. A browser names another
     * site in Origin, and a page that rebinds its own DNS name to loopback leaves that name in Host.
     */
    private static void checkSameSite(Request request) {
        String hostName = Request.getServerName(request);
        if (!NodeAddress.isLoopbackHost(hostName)) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "a cluster without tokens accepts only a loopback Host header, not '%s'".formatted(hostName));
        }
        String origin = request.getHeaders().get(HttpHeader.ORIGIN);
        if (origin != null
                && !origin.equalsIgnoreCase("http://" + request.getHeaders().get(HttpHeader.HOST))) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "a cluster without tokens refuses cross-site requests; the Origin header is '%s'"
                            .formatted(origin));
        }
    }

    /** Each role includes the previous ones. */
    enum Role {
        ANONYMOUS,
        QUERY,
        IMPORT,
        ADMIN
    }

    /**
     * The sender of a request.
     *
     * @param tokenId the start of the token's hash; null without a valid token
     * @param tokenName null unless it is a named token
     * @param datasets null for all
     */
    record Caller(
            Role role,
            @Nullable String tokenId,
            @Nullable String tokenName,
            @Nullable List<String> datasets) {
        static final Caller ANONYMOUS = new Caller(Role.ANONYMOUS, null, null, null);

        /** Any caller of a cluster without tokens. */
        static final Caller LOCAL = new Caller(Role.ADMIN, null, null, null);
    }
}
