package org.gngtree.cluster.runtime;

import java.time.Duration;

/** A delay between attempts that doubles with each one. Not thread-safe. */
public final class Backoff {
    private static final Duration FIRST_DELAY = Duration.ofSeconds(2);

    private final Scheduler scheduler;
    private final Duration maxDelay;
    private long delayNanos;
    private long startNanoTime;

    /** Creates a backoff that has expired, so that the first attempt is not delayed. */
    public Backoff(Scheduler scheduler, Duration maxDelay) {
        this.scheduler = scheduler;
        this.maxDelay = maxDelay;
        this.startNanoTime = scheduler.getNanoTime();
    }

    public boolean hasExpired() {
        return scheduler.getNanoTime() - startNanoTime >= delayNanos;
    }

    public void startDelay() {
        delayNanos = Math.clamp(2 * delayNanos, FIRST_DELAY.toNanos(), maxDelay.toNanos());
        startNanoTime = scheduler.getNanoTime();
    }
}
