package org.gngtree.server.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.SecurityConfiguration;
import org.jspecify.annotations.Nullable;

/** Determines the role of a request. */
final class AccessControl {
    private static final Pattern BEARER = Pattern.compile("(?i)Bearer +(\\S+)");

    private final @Nullable SecurityConfiguration security;

    AccessControl(@Nullable SecurityConfiguration security) {
        this.security = security;
    }

    /** Throws unless the request has the role {@code requiredRole} or a higher one. */
    void checkAccess(Context request, Role requiredRole) {
        if (security == null) {
            checkSameSite(request);
        } else if (authenticateRequest(request, security) == Role.QUERY && requiredRole == Role.ADMIN) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "%s %s requires an admin token, but the request has a query token"
                            .formatted(request.req().getMethod(), request.path()));
        }
    }

    /** The comparison need not take constant time, because it can reveal only the hash of a random token. */
    private static Role authenticateRequest(Context request, SecurityConfiguration security) {
        Matcher bearer = BEARER.matcher(Objects.requireNonNullElse(request.header(Header.AUTHORIZATION), ""));
        if (!bearer.matches()) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    "this cluster requires the header 'Authorization: Bearer TOKEN'; the command line reads GNGTREE_TOKEN");
        }
        String hash = SecurityConfiguration.hashToken(bearer.group(1));
        if (security.adminTokenHashes().contains(hash)) {
            return Role.ADMIN;
        }
        if (security.queryTokenHashes().contains(hash)) {
            return Role.QUERY;
        }
        throw new ApiException(ErrorCode.UNAUTHENTICATED, "the bearer token is not a token of this cluster");
    }

    /**
     * A cluster without tokens trusts local programs, but not the web pages in a local browser. A browser names another
     * site in Origin, and a page that rebinds its own DNS name to loopback leaves that name in Host.
     */
    private static void checkSameSite(Context request) {
        String hostName = request.req().getServerName();
        if (!NodeAddress.isLoopbackHost(hostName)) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "a cluster without tokens accepts only a loopback Host header, not '%s'".formatted(hostName));
        }
        String origin = request.header(Header.ORIGIN);
        if (origin != null && !origin.equalsIgnoreCase("http://" + request.header(Header.HOST))) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "a cluster without tokens refuses cross-site requests; the Origin header is '%s'"
                            .formatted(origin));
        }
    }

    /** The admin role includes the query role. */
    enum Role {
        QUERY,
        ADMIN
    }
}
