package org.gngtree.system.workload;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Sends single HTTP requests and passes each exchange to a listener. Thread-safe. */
public final class Recorder implements AutoCloseable {
    private final ClusterAccess access;
    private final HttpClient httpClient;
    private final int dimension;
    private final boolean avoidsSilentEndpoints;
    private final Consumer<Operation> listener;
    private final Set<String> unresponsiveEndpoints = ConcurrentHashMap.newKeySet();
    private final long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final long startNanos = System.nanoTime();
    private final AtomicLong callCount = new AtomicLong();

    Recorder(ClusterAccess access, int dimension, boolean avoidsSilentEndpoints, Consumer<Operation> listener)
            throws IOException {
        this.avoidsSilentEndpoints = avoidsSilentEndpoints;
        this.access = access;
        this.httpClient = access.createHttpClient();
        this.dimension = dimension;
        this.listener = listener;
    }

    public List<String> getEndpoints() {
        return access.endpoints();
    }

    /**
     * Returns {@code candidates}. If this recorder avoids unresponsive endpoints, it omits those whose last exchange had no
     * reply, so that waiting for machines that are gone for good does not lower the load. The result is never empty.
     */
    List<String> selectEndpoints(List<String> candidates) {
        List<String> selected = candidates.stream()
                .filter(endpoint -> !unresponsiveEndpoints.contains(endpoint))
                .toList();
        return selected.isEmpty() ? candidates : selected;
    }

    /** Returns the time on the history's clock. */
    public long getMicros() {
        return startMicros + (System.nanoTime() - startNanos) / 1000;
    }

    public long createCallId() {
        return callCount.incrementAndGet();
    }

    /** Sends {@code request} once. A failure of the connection or a timeout is part of the result. */
    public Operation sendRequest(String client, long callId, String endpoint, Request request, Duration timeout)
            throws InterruptedException {
        HttpRequest httpRequest = createHttpRequest(endpoint, request);
        int status = Operation.NO_REPLY;
        JsonNode reply = null;
        String transportError = null;
        long invokedMicros = getMicros();
        // HttpRequest.timeout ends at the reply headers, and a node can be paused in the middle of the body.
        CompletableFuture<HttpResponse<byte[]>> future =
                httpClient.sendAsync(httpRequest, HttpResponse.BodyHandlers.ofByteArray());
        try {
            HttpResponse<byte[]> response = future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            status = response.statusCode();
            reply = status == 200 && request.type() == OperationType.DOWNLOAD_EXPORT_FILE
                    ? Operation.MAPPER.getNodeFactory().binaryNode(response.body())
                    : parseReply(new String(response.body(), StandardCharsets.UTF_8));
        } catch (ExecutionException exception) {
            transportError = String.valueOf(exception.getCause());
        } catch (TimeoutException exception) {
            transportError = "timeout after " + timeout.toMillis() + " ms";
        } finally {
            future.cancel(true);
        }
        Operation operation = new Operation(
                client, callId, endpoint, invokedMicros, getMicros(), request, status, reply, transportError);
        if (status != Operation.NO_REPLY) {
            unresponsiveEndpoints.remove(endpoint);
        } else if (avoidsSilentEndpoints) {
            unresponsiveEndpoints.add(endpoint);
        }
        listener.accept(operation);
        return operation;
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private HttpRequest createHttpRequest(String endpoint, Request request) {
        HttpRequest.Builder builder = access.createRequest(endpoint, request.path());
        if (request.idempotencyKey() != null) {
            builder.header("Idempotency-Key", request.idempotencyKey());
        }
        HttpRequest.BodyPublisher body = HttpRequest.BodyPublishers.noBody();
        if (request.body() != null && request.body().isBinary()) {
            builder.header("Content-Type", "application/octet-stream");
            body = HttpRequest.BodyPublishers.ofByteArray(request.body().binaryValue());
        } else if (request.body() != null) {
            builder.header("Content-Type", "application/json");
            body = HttpRequest.BodyPublishers.ofString(request.body().toString());
        } else if (request.type() == OperationType.UPLOAD_CHUNK) {
            builder.header("Content-Type", "application/octet-stream");
            body = HttpRequest.BodyPublishers.ofByteArray(encodeRows(Objects.requireNonNull(request.rows())));
        }
        return builder.method(request.method(), body).build();
    }

    private byte[] encodeRows(RowBatch rows) {
        float[] values = rows.generateValues(dimension);
        ByteBuffer buffer = ByteBuffer.allocate(values.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        buffer.asFloatBuffer().put(values);
        return buffer.array();
    }

    private static @Nullable JsonNode parseReply(String body) {
        try {
            return body.isEmpty() ? null : Operation.MAPPER.readTree(body);
        } catch (JacksonException exception) {
            return Operation.MAPPER.getNodeFactory().stringNode(body);
        }
    }
}
