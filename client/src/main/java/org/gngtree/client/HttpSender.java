package org.gngtree.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiHeaders;
import org.gngtree.api.ErrorCode;

/**
 * Makes one attempt of a call at one endpoint.
 *
 * <p>The kernel of a paused or overloaded node still accepts connections, and a healthy node may need minutes for a
 * call. To tell the two apart, the sender probes {@code GET /v1/node} while it waits, and gives up if that goes
 * unanswered. A probe also asks whether the node still serves a long-running call, whose request timeout counts from the
 * last time that it did. A call whose request or reply is lost on an open connection therefore ends too.
 */
final class HttpSender implements AutoCloseable {
    private static final ApiCall LIVENESS_PROBE = ApiCall.create("GET", "/v1/node");

    /** The share of the failover timeout that passes before each probe is 1 / this value. */
    private static final int PROBE_DELAY_DIVISOR = 4;

    /** A long-running call waits for so many request timeouts while the probes say nothing about it. */
    private static final int MAX_UNCONFIRMED_TIMEOUT_COUNT = 30;

    private final ClientOptions options;
    private final HttpClient httpClient;
    private final Set<CompletableFuture<?>> pendingExchanges = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    private static final class AttemptClock {
        private final long startNanos = System.nanoTime();
        private volatile long confirmationNanos = startNanos;
        private volatile long timeoutStartNanos = startNanos;

        /** A reply without {@code activity}, such as that of another node behind a load balancer, says nothing about the call. */
        void recordProbe(List<String> activity, Duration requestTimeout) {
            long nowNanos = System.nanoTime();
            if (activity.contains("true")) {
                confirmationNanos = nowNanos;
            }
            if (!activity.contains("false")
                    && (nowNanos - confirmationNanos) / MAX_UNCONFIRMED_TIMEOUT_COUNT < requestTimeout.toNanos()) {
                timeoutStartNanos = nowNanos;
            }
        }
    }

    HttpSender(ClientOptions options) {
        this.options = options;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (options.caCertificate() != null) {
            builder.sslContext(TlsContexts.createTrusting(options.caCertificate()));
        }
        httpClient = builder.build();
    }

    /** Waits up to the request timeout for the complete response. */
    HttpResponse<byte[]> sendOnce(URI endpoint, ApiCall call) throws IOException, InterruptedException {
        // HttpRequest.timeout stops counting once the headers have arrived, so it would miss a stalled body.
        CompletableFuture<HttpResponse<byte[]>> response =
                startExchange(createRequest(endpoint, call, new BodyTransfer(call.body())));
        try {
            if (!awaitCompletion(response, options.requestTimeout())) {
                throw createTimeoutException(options.requestTimeout());
            }
            return getResponse(response);
        } finally {
            response.cancel(true);
        }
    }

    /** Waits for the complete response for as long as the node accepts more of the body or answers probes within {@code failoverTimeout}. */
    HttpResponse<byte[]> sendWithProbes(URI endpoint, ApiCall call, Duration failoverTimeout)
            throws IOException, InterruptedException {
        Duration probeDelay = failoverTimeout.dividedBy(PROBE_DELAY_DIVISOR);
        AttemptClock clock = new AttemptClock();
        BodyTransfer transfer = new BodyTransfer(call.body());
        CompletableFuture<HttpResponse<byte[]>> response = startExchange(createRequest(endpoint, call, transfer));
        try {
            while (!awaitCompletion(response, probeDelay)) {

                // Uploads can saturate the link and delay a probe, so progress before or during the probe counts as an
                // answer.
                if (!transfer.pollProgress()
                        && !probeEndpoint(endpoint, call, clock, response, failoverTimeout.minus(probeDelay))
                        && !transfer.pollProgress()) {
                    throw createTimeoutException(failoverTimeout);
                }
                if (!response.isDone()
                        && System.nanoTime() - clock.timeoutStartNanos
                                > options.requestTimeout().toNanos()) {
                    throw createTimeoutException(options.requestTimeout());
                }
            }
            return getResponse(response);
        } finally {
            response.cancel(true);
        }
    }

    /** Before Java 21 an HTTP client cannot be shut down, and its idle connections close when it is collected. */
    @Override
    public void close() {
        isClosed = true;
        pendingExchanges.forEach(exchange -> exchange.cancel(true));
        if (Runtime.version().feature() >= 21) {
            try {
                HttpClient.class.getMethod("shutdownNow").invoke(httpClient);
            } catch (ReflectiveOperationException exception) {
                throw new LinkageError("cannot call HttpClient.shutdownNow", exception);
            }
        }
    }

    /** Returns whether the pending response or a new probe completes within {@code timeout}. */
    private boolean probeEndpoint(
            URI endpoint, ApiCall call, AttemptClock clock, CompletableFuture<?> response, Duration timeout)
            throws InterruptedException {
        HttpRequest.Builder request = createRequest(endpoint, LIVENESS_PROBE, new BodyTransfer(null));
        if (call.longRunning()) {
            request.header(ApiHeaders.PROBED_REQUEST_ID, Objects.requireNonNull(call.requestId()));
            request.header(
                    ApiHeaders.PROBED_REQUEST_AGE,
                    Long.toString(Duration.ofNanos(System.nanoTime() - clock.startNanos)
                            .toMillis()));
        }
        CompletableFuture<HttpResponse<byte[]>> probe = startExchange(request);
        CompletableFuture<Boolean> probeAnswered = new CompletableFuture<>();
        probe.thenAccept(reply -> {
            if (call.longRunning()) {
                clock.recordProbe(reply.headers().allValues(ApiHeaders.REQUEST_ACTIVE), options.requestTimeout());
            }
            probeAnswered.complete(true);
        });
        CompletableFuture<?> either = CompletableFuture.anyOf(probeAnswered, response);
        try {
            return awaitCompletion(either, timeout);
        } finally {
            either.cancel(true);
            probe.cancel(true);
        }
    }

    private HttpRequest.Builder createRequest(URI endpoint, ApiCall call, BodyTransfer transfer) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(endpoint + call.path()))
                .method(call.method(), transfer.createPublisher());
        ApiCall.Body body = call.body();
        if (body != null) {
            request.header("Content-Type", body.contentType());
        }
        if (options.token() != null) {
            request.header("Authorization", "Bearer " + options.token());
        }
        if (call.idempotencyKey() != null) {
            request.header(ApiHeaders.IDEMPOTENCY_KEY, call.idempotencyKey());
        }
        if (call.requestId() != null) {
            request.header(ApiHeaders.REQUEST_ID, call.requestId());
        }
        return request;
    }

    @SuppressWarnings("UndefinedEquals") // A CompletableFuture has identity equality.
    private CompletableFuture<HttpResponse<byte[]>> startExchange(HttpRequest.Builder request) {
        checkOpen();
        CompletableFuture<HttpResponse<byte[]>> exchange =
                httpClient.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        pendingExchanges.add(exchange);
        exchange.whenComplete((response, error) -> pendingExchanges.remove(exchange));
        if (isClosed) {
            exchange.cancel(true);
        }
        return exchange;
    }

    private void checkOpen() {
        if (isClosed) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "the client is closed");
        }
    }

    private static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) throws InterruptedException {
        try {
            future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (CancellationException | ExecutionException | TimeoutException exception) {
            return future.isDone();
        }
    }

    private HttpResponse<byte[]> getResponse(CompletableFuture<HttpResponse<byte[]>> response)
            throws IOException, InterruptedException {
        checkOpen();
        try {
            return response.get();
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception.getCause());
        }
    }

    private static HttpTimeoutException createTimeoutException(Duration timeout) {
        return new HttpTimeoutException("no reply within " + timeout.toMillis() + " ms");
    }
}
