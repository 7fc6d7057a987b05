package org.gngtree.cluster.query.receiver;

import java.time.Duration;

/**
 * The concurrent requests that a node may run while the workers are overloaded. Like the congestion window of TCP, it is halved at most
 * once per round trip, and grows by one per round trip. Hundreds of nodes thus share the capacity of the slowest worker without any message.
 * Not thread-safe. See journal/overload-admission.md.
 */
final class OverloadWindow {
    /** The window applies for this long after a sign of overload. */
    static final Duration DURATION = Duration.ofSeconds(10);

    /** A search uses one core of each worker, so fewer requests than cores could leave the workers idle. */
    private final int minSize;

    private double size;
    private long decreaseNanoTime;

    OverloadWindow(int coreCount, long nanoTime) {
        minSize = coreCount;
        decreaseNanoTime = nanoTime - DURATION.toNanos();
    }

    boolean isActive(long nanoTime) {
        return nanoTime - decreaseNanoTime < DURATION.toNanos();
    }

    /** Returns {@code limit}, or the size of the window if that is active and smaller. */
    int applyToLimit(int limit, long nanoTime) {
        return isActive(nanoTime) ? Math.min(limit, (int) size) : limit;
    }

    /** Records that a request that started at {@code startNanoTime} has met an overload, while the node's limit was {@code limit}. */
    void recordOverload(int limit, long startNanoTime, long nanoTime) {
        if (!isActive(nanoTime) || startNanoTime - decreaseNanoTime >= 0) {
            size = Math.max(minSize, applyToLimit(limit, nanoTime) / 2.0);
            decreaseNanoTime = nanoTime;
        }
    }

    void recordTimelyAnswer() {
        size += 1 / Math.max(1, size);
    }
}
