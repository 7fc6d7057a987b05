package org.gngtree.server.http;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.gngtree.api.ApiHeaders;

/**
 * Tells a client whether this node still serves its request, which separates a long operation from a lost reply. It says nothing
 * about an unknown request, which another node behind the same load balancer may be serving. Thread-safe.
 */
final class ActiveRequests {
    /** A client probes about twice a second, so the first probe after a request's end comes before this many others have ended. */
    private static final int MAX_FINISHED_COUNT = 16_384;

    /** A longer id is invalid. */
    private static final int MAX_ID_LENGTH = 256;

    private final long startNanos = System.nanoTime();
    private final Map<String, Integer> attemptCounts = new HashMap<>();

    /** The least recently finished or probed one comes first. */
    private final SequencedSet<String> finishedIds = new LinkedHashSet<>();

    /** Answers the probe in the headers of {@code request}, if any, and counts the request as active during {@code handler}. */
    void runTracked(Request request, Response response, Runnable handler) {
        String probedId = request.getHeaders().get(ApiHeaders.PROBED_REQUEST_ID);
        if (probedId != null) {
            findActivity(probedId)
                    .or(() -> predatesProcess(request) ? Optional.of(false) : Optional.empty())
                    .ifPresent(isActive -> response.getHeaders().put(ApiHeaders.REQUEST_ACTIVE, isActive.toString()));
        }
        String requestId = request.getHeaders().get(ApiHeaders.REQUEST_ID);
        if (requestId == null || requestId.length() > MAX_ID_LENGTH) {
            handler.run();
            return;
        }
        recordStart(requestId);
        try {
            handler.run();
        } finally {
            recordEnd(requestId);
        }
    }

    /** Returns whether the request that {@code probe} names was sent before this node started. */
    private boolean predatesProcess(Request probe) {
        String ageMillis = probe.getHeaders().get(ApiHeaders.PROBED_REQUEST_AGE);
        return ageMillis != null
                && ageMillis.matches("[0-9]{1,18}")
                && Long.parseLong(ageMillis) > TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private synchronized Optional<Boolean> findActivity(String requestId) {
        if (attemptCounts.containsKey(requestId)) {
            return Optional.of(true);
        }
        if (!finishedIds.contains(requestId)) {
            return Optional.empty();
        }
        finishedIds.addLast(requestId);
        return Optional.of(false);
    }

    private synchronized void recordStart(String requestId) {
        attemptCounts.merge(requestId, 1, Integer::sum);
    }

    private synchronized void recordEnd(String requestId) {
        attemptCounts.computeIfPresent(requestId, (_, count) -> count == 1 ? null : count - 1);
        finishedIds.addLast(requestId);
        if (finishedIds.size() > MAX_FINISHED_COUNT) {
            finishedIds.removeFirst();
        }
    }
}
