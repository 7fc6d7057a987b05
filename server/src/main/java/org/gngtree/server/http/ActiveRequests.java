package org.gngtree.server.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.gngtree.api.ApiHeaders;

/** Tells a client whether this node still serves its request, which separates a long operation from a lost reply. Thread-safe. */
final class ActiveRequests {
    private final Map<String, Integer> attemptCounts = new ConcurrentHashMap<>();

    /** Answers the probe in the headers of {@code request}, if any, and counts the request as active during {@code handler}. */
    void runTracked(Request request, Response response, Runnable handler) {
        String probedId = request.getHeaders().get(ApiHeaders.PROBED_REQUEST_ID);
        if (probedId != null) {
            response.getHeaders().put(ApiHeaders.REQUEST_ACTIVE, String.valueOf(attemptCounts.containsKey(probedId)));
        }
        String requestId = request.getHeaders().get(ApiHeaders.REQUEST_ID);
        if (requestId == null) {
            handler.run();
            return;
        }
        attemptCounts.merge(requestId, 1, Integer::sum);
        try {
            handler.run();
        } finally {
            attemptCounts.computeIfPresent(requestId, (_, count) -> count == 1 ? null : count - 1);
        }
    }
}
