package org.gngtree.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Gives queries to the endpoints in turn, and skips those that have failed recently. Thread-safe. */
final class EndpointRotation {
    /** A silent endpoint costs a query the failover timeout, so it is seldom tried again. */
    private static final long SKIP_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final int endpointCount;
    private final Map<Integer, Long> failureNanoTimes = new HashMap<>();
    private boolean hasSentQuery;

    /** Random, so that clients with the same list of endpoints do not move in step. */
    private int position;

    EndpointRotation(int endpointCount) {
        this.endpointCount = endpointCount;
        position = ThreadLocalRandom.current().nextInt(endpointCount);
    }

    /** Returns {@code defaultIndex}, whose connection is likely open, for the first query and while all endpoints are skipped. */
    synchronized int selectEndpoint(int defaultIndex) {
        for (int step = 0; hasSentQuery && step < endpointCount; step++) {
            position = (position + 1) % endpointCount;
            Long failureNanoTime = failureNanoTimes.get(position);
            if (failureNanoTime == null || System.nanoTime() - failureNanoTime > SKIP_NANOS) {
                return position;
            }
        }
        hasSentQuery = true;
        return defaultIndex;
    }

    synchronized void recordFailure(int endpointIndex) {
        failureNanoTimes.put(endpointIndex, System.nanoTime());
    }
}
