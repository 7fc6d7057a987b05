package org.gngtree.server.http;

import java.util.Objects;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.SecurityConfiguration;
import org.jspecify.annotations.Nullable;

/** Determines the identity and the role of a request. */
final class AccessControl {
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int TOKEN_ID_LENGTH = 12;

    private final @Nullable SecurityConfiguration security;

    AccessControl(@Nullable SecurityConfiguration security) {
        this.security = security;
    }

    /** The comparison need not take constant time, because it can reveal only the hash of a random token. */
    Caller identifyCaller(Request request) {
        if (security == null) {
            return Caller.LOCAL;
        }
        String header = request.getHeaders().get(HttpHeader.AUTHORIZATION);
        if (header == null || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return Caller.ANONYMOUS;
        }
        String hash = SecurityConfiguration.hashToken(
                header.substring(BEARER_PREFIX.length()).strip());
        if (security.adminTokenHashes().contains(hash)) {
            return new Caller(Role.ADMIN, hash.substring(0, TOKEN_ID_LENGTH));
        }
        if (security.queryTokenHashes().contains(hash)) {
            return new Caller(Role.QUERY, hash.substring(0, TOKEN_ID_LENGTH));
        }
        return Caller.ANONYMOUS;
    }

    /** Throws unless {@code caller} has the role {@code requiredRole} or a higher one. */
    void checkAccess(Request request, Caller caller, Role requiredRole) {
        if (security == null) {
            checkSameSite(request);
        } else if (caller.role() == Role.ANONYMOUS && requiredRole != Role.ANONYMOUS) {
            String header = Objects.requireNonNullElse(request.getHeaders().get(HttpHeader.AUTHORIZATION), "");
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                            ? "the bearer token is not a token of this cluster"
                            : "this cluster requires the header 'Authorization: Bearer TOKEN'; the command line reads GNGTREE_TOKEN");
        } else if (caller.role() == Role.QUERY && requiredRole == Role.ADMIN) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "%s %s requires an admin token, but the request has a query token"
                            .formatted(request.getMethod(), request.getHttpURI().getPath()));
        }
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
        ADMIN
    }

    /**
     * The sender of a request.
     *
     * @param tokenId the start of the token's hash in the configuration; null without a valid token
     */
    record Caller(Role role, @Nullable String tokenId) {
        static final Caller ANONYMOUS = new Caller(Role.ANONYMOUS, null);

        /** Any caller of a cluster without tokens. */
        static final Caller LOCAL = new Caller(Role.ADMIN, null);
    }
}
