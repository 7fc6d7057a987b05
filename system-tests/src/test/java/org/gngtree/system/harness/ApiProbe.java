package org.gngtree.system.harness;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import org.gngtree.system.history.Operation;
import org.gngtree.system.workload.ClusterAccess;

/** Sends an operator's requests, which are not part of a history. */
public final class ApiProbe implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ClusterAccess access;
    private final HttpClient httpClient;

    public ApiProbe(ClusterAccess access) throws IOException {
        this.access = access;
        this.httpClient = access.createHttpClient();
    }

    /** Returns the reply, or nothing if none arrived in time. */
    public Optional<HttpResponse<String>> sendRequest(
            String endpoint, String method, String path, HttpRequest.BodyPublisher body) throws InterruptedException {
        HttpRequest request = access.createRequest(endpoint, path)
                .method(method, body)
                .timeout(TIMEOUT)
                .build();
        try {
            return Optional.of(httpClient.send(request, HttpResponse.BodyHandlers.ofString()));
        } catch (IOException noReply) {
            return Optional.empty();
        }
    }

    /** Sends a request without a body, and returns the body of the reply if the request succeeded. */
    public Optional<String> tryRequest(String endpoint, String method, String path) throws InterruptedException {
        return sendRequest(endpoint, method, path, HttpRequest.BodyPublishers.noBody())
                .filter(response -> response.statusCode() / 100 == 2)
                .map(HttpResponse::body);
    }

    public <T> Optional<T> tryGet(String endpoint, String path, Class<T> type) throws InterruptedException {
        return tryRequest(endpoint, "GET", path).map(body -> Operation.MAPPER.readValue(body, type));
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
