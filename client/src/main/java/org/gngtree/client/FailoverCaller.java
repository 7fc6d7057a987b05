package org.gngtree.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Retries a call across the endpoints. Queries start at the endpoints in turn, and other calls stay with one until it fails. A retryable failure moves on to
 * the next one, and a pause with exponential backoff follows each round over the endpoints and each {@code overloaded} reply. Thread-safe.
 */
final class FailoverCaller {
    private static final long INITIAL_BACKOFF_MILLIS = 50;

    /** Limits the backoff to 1.6 s. */
    private static final int MAX_BACKOFF_DOUBLINGS = 5;

    /** The same after {@code overloaded}: 12.8 s. Frequent retries of a backlog of calls would keep a cluster overloaded. */
    private static final int MAX_OVERLOAD_BACKOFF_DOUBLINGS = 8;

    /** The failover timeout doubles each round, up to this often, so that a call completes when all nodes are slow. */
    private static final int MAX_TIMEOUT_DOUBLINGS = 3;

    private static final int MAX_REPORTED_ENDPOINT_COUNT = 5;

    /** A refused batch is retried for this many retry timeouts, because many prints at once take minutes. See journal/K614-failed-prints.md. */
    private static final int BATCH_TIMEOUT_COUNT = 5;

    private final ClientOptions options;
    private final HttpSender sender;
    private final AtomicInteger currentEndpointIndex;

    /** Until a node has accepted a connection, refusals by all endpoints mean wrong settings rather than a restart. */
    private final AtomicBoolean clusterReached;

    /** Null for a view, and for a client that would not retry a query at another endpoint. */
    private final @Nullable EndpointRotation rotation;

    FailoverCaller(ClientOptions options, HttpSender sender) {
        this(
                options,
                sender,
                0,
                new AtomicBoolean(),
                options.retryTimeout().isZero()
                        ? null
                        : new EndpointRotation(options.endpoints().size()));
    }

    private FailoverCaller(
            ClientOptions options,
            HttpSender sender,
            int endpointIndex,
            AtomicBoolean clusterReached,
            @Nullable EndpointRotation rotation) {
        this.rotation = rotation;
        this.options = options;
        this.sender = sender;
        this.currentEndpointIndex = new AtomicInteger(endpointIndex);
        this.clusterReached = clusterReached;
    }

    List<URI> getEndpoints() {
        return options.endpoints();
    }

    FailoverCaller withFirstEndpoint(int endpointIndex) {
        return new FailoverCaller(
                options,
                sender,
                Math.floorMod(endpointIndex, options.endpoints().size()),
                clusterReached,
                null);
    }

    /** Returns the first successful response. */
    HttpResponse<byte[]> executeCall(ApiCall call) {
        return executeCall(call, currentEndpointIndex.get());
    }

    /** Like {@link #executeCall(ApiCall)}, starting at the endpoint whose turn it is. */
    HttpResponse<byte[]> executeQuery(ApiCall call) {
        int currentIndex = currentEndpointIndex.get();
        return executeCall(call, rotation == null ? currentIndex : rotation.selectEndpoint(currentIndex));
    }

    private HttpResponse<byte[]> executeCall(ApiCall call, int firstIndex) {
        try {
            return retryCall(call, firstIndex);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new ApiException(ErrorCode.UNAVAILABLE, "the calling thread was interrupted", exception);
        }
    }

    private HttpResponse<byte[]> retryCall(ApiCall call, int firstIndex) throws InterruptedException {
        int endpointCount = options.endpoints().size();
        int endpointIndex = firstIndex;
        long firstFailureNanoTime = 0;
        ApiException reportedFailure = null;
        Map<Integer, String> failureMessages = new LinkedHashMap<>();
        int backoffCount = 0;
        boolean hasUnansweredAttempt = false;
        boolean wasRefused = false;
        for (int attemptCount = 1; ; attemptCount++) {
            int round = (attemptCount - 1) / endpointCount;
            boolean overloaded;
            try {
                HttpResponse<byte[]> response = attemptCall(options.endpoints().get(endpointIndex), call, round);
                if (attemptCount > 1) {
                    currentEndpointIndex.set(endpointIndex);
                }
                return response;
            } catch (ApiException failure) {
                if (failure.getCode() == ErrorCode.UNAUTHENTICATED
                        && hasUnansweredAttempt
                        && call.idempotencyKey() != null) {
                    // The cluster cannot record this refusal, and the silent node may accept other tokens.
                    throw new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "the outcome is unknown, because one attempt got no result and the next was refused: "
                                    + failure.getMessage());
                }
                if (!failure.getCode().isRetryable()) {
                    throw failure;
                }
                hasUnansweredAttempt |= failure.getCause() == null
                        ? failure.getCode() != ErrorCode.OVERLOADED
                        : !Responses.isConnectionFailure(failure.getCause());
                failureMessages.put(endpointIndex, failure.getMessage());
                overloaded = failure.getCode() == ErrorCode.OVERLOADED;
                wasRefused |= overloaded;
                if (reportedFailure == null) {
                    firstFailureNanoTime = System.nanoTime();
                }
                // A node's own explanation says more than another node's silence.
                if (reportedFailure == null || failure.getCause() == null || reportedFailure.getCause() != null) {
                    reportedFailure = failure;
                }
            }
            // An overload usually concerns the whole cluster, and skipping its endpoints would send all queries to one.
            if (rotation != null && !overloaded) {
                rotation.recordFailure(endpointIndex);
            }
            int nextIndex = (endpointIndex + 1) % endpointCount;
            currentEndpointIndex.compareAndSet(endpointIndex, nextIndex);
            endpointIndex = nextIndex;
            long deadlineNanos = firstFailureNanoTime + computeRetryNanos(wasRefused && call.isQueryBatch());
            boolean roundComplete = attemptCount % endpointCount == 0;
            if (System.nanoTime() - deadlineNanos >= 0 || (roundComplete && !clusterReached.get())) {
                boolean nodeReplied = reportedFailure.getCause() == null;
                throw nodeReplied || failureMessages.size() == 1
                        ? reportedFailure
                        : new ApiException(
                                ErrorCode.UNAVAILABLE,
                                summarizeFailures(failureMessages.values()),
                                reportedFailure.getCause());
            }
            // Immediate retries would multiply the load on an overloaded cluster by the number of endpoints.
            if (roundComplete || overloaded) {
                long backoffMillis = INITIAL_BACKOFF_MILLIS
                        << Math.min(
                                backoffCount++, overloaded ? MAX_OVERLOAD_BACKOFF_DOUBLINGS : MAX_BACKOFF_DOUBLINGS);
                long remainingMillis =
                        Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime())) + 1;
                Thread.sleep(Math.min(
                        remainingMillis, ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis)));
            }
        }
    }

    private long computeRetryNanos(boolean isRefusedBatch) {
        long timeoutNanos = options.retryTimeout().toNanos();
        return isRefusedBatch ? (long) ((double) BATCH_TIMEOUT_COUNT * timeoutNanos) : timeoutNanos;
    }

    /** {@code messages} has the last failure of each endpoint that was tried. */
    private String summarizeFailures(Collection<String> messages) {
        int omittedCount = messages.size() - MAX_REPORTED_ENDPOINT_COUNT;
        return "tried " + messages.size() + " of " + options.endpoints().size() + " endpoints without a reply: "
                + messages.stream().limit(MAX_REPORTED_ENDPOINT_COUNT).collect(Collectors.joining("; "))
                + (omittedCount > 0 ? "; and " + omittedCount + " more" : "");
    }

    private HttpResponse<byte[]> attemptCall(URI endpoint, ApiCall call, int round) throws InterruptedException {
        Duration failoverTimeout = options.failoverTimeout().multipliedBy(1L << Math.min(round, MAX_TIMEOUT_DOUBLINGS));
        HttpResponse<byte[]> response;
        try {
            if (!options.retryTimeout().isZero()) {
                response = sender.sendWithProbes(endpoint, call, failoverTimeout);
            } else if (call.longRunning() && !failoverTimeout.isZero()) {
                // No other attempt follows, so a silent node gets the whole request timeout.
                response = sender.sendWithProbes(endpoint, call, options.requestTimeout());
            } else {
                response = sender.sendOnce(endpoint, call);
            }
        } catch (IOException exception) {
            if (!Responses.isConnectionFailure(exception)) {
                clusterReached.set(true);
            }
            throw Responses.convertFailure(endpoint, exception);
        }
        clusterReached.set(true);
        if (response.statusCode() / 100 != 2) {
            throw Responses.convertError(response);
        }
        return response;
    }
}
