package org.gngtree.client;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link GngTreeClient}. Start from {@link #create} and apply the {@code with} methods.
 *
 * @param endpoints base URLs of nodes, in order of preference
 * @param token the bearer token, if the cluster requires one
 * @param caCertificate a PEM file with the certificates to trust instead of the JDK's
 * @param requestTimeout the limit for one attempt. That of a load, digest, generation,
 *     verification or scan counts from when the node last confirmed that it is serving the call.
 * @param failoverTimeout how long a node may answer neither a request nor a liveness probe before the next is tried
 * @param retryTimeout how long after its first failure a call is still retried; zero turns retries off. For a refused
 *     batch or candidate list it is five times as long
 */
public record ClientOptions(
        List<URI> endpoints,
        @Nullable String token,
        @Nullable Path caCertificate,
        Duration requestTimeout,
        Duration failoverTimeout,
        Duration retryTimeout) {
    private static final int MAX_PORT = 65_535;

    public ClientOptions {
        if (endpoints.isEmpty()) {
            throw new IllegalArgumentException("at least one endpoint is required");
        }
        if (token != null && !token.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException("the token must consist of printable ASCII characters without spaces");
        }
        endpoints = List.copyOf(endpoints);
    }

    /** Returns the default options for base URLs such as {@code http://127.0.0.1:7400}. */
    public static ClientOptions create(List<String> endpoints) {
        return new ClientOptions(
                endpoints.stream().map(ClientOptions::parseEndpoint).toList(),
                null,
                null,
                Duration.ofMinutes(2),
                Duration.ofSeconds(2),
                Duration.ofMinutes(1));
    }

    public ClientOptions withToken(@Nullable String newToken) {
        return new ClientOptions(endpoints, newToken, caCertificate, requestTimeout, failoverTimeout, retryTimeout);
    }

    public ClientOptions withCaCertificate(@Nullable Path newCaCertificate) {
        return new ClientOptions(endpoints, token, newCaCertificate, requestTimeout, failoverTimeout, retryTimeout);
    }

    public ClientOptions withRequestTimeout(Duration newRequestTimeout) {
        return new ClientOptions(endpoints, token, caCertificate, newRequestTimeout, failoverTimeout, retryTimeout);
    }

    public ClientOptions withFailoverTimeout(Duration newFailoverTimeout) {
        return new ClientOptions(endpoints, token, caCertificate, requestTimeout, newFailoverTimeout, retryTimeout);
    }

    public ClientOptions withRetryTimeout(Duration newRetryTimeout) {
        return new ClientOptions(endpoints, token, caCertificate, requestTimeout, failoverTimeout, newRetryTimeout);
    }

    /**
     * Makes every call a single request that ends after {@code timeout}, without liveness probes. After a retryable
     * failure the next call goes to the next endpoint. A missing reply is reported as {@code UNAVAILABLE} with an
     * {@link java.io.IOException} as its cause; an error that a node sent has no cause.
     */
    public ClientOptions withSingleAttempt(Duration timeout) {
        return withRequestTimeout(timeout).withFailoverTimeout(Duration.ZERO).withRetryTimeout(Duration.ZERO);
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "ClientOptions" + endpoints;
    }

    private static URI parseEndpoint(String text) {
        String problem = "an endpoint must be a URL such as http://HOST:PORT or https://HOST:PORT, got '" + text + "'";
        try {
            URI uri = new URI(text.strip().replaceFirst("/+$", ""));
            boolean http = "http".equalsIgnoreCase(uri.getScheme()) || "https".equalsIgnoreCase(uri.getScheme());
            if (!http
                    || uri.getHost() == null
                    || uri.getPort() > MAX_PORT
                    || uri.getQuery() != null
                    || uri.getFragment() != null) {
                throw new IllegalArgumentException(problem);
            }
            return uri;
        } catch (URISyntaxException exception) {
            throw new IllegalArgumentException(problem, exception);
        }
    }
}
