package org.gngtree.server.http;

import java.time.Duration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Callback;

/**
 * Limits the rate of refusals for overload. Clients that repeat a refused request at once would otherwise keep the HTTP threads
 * busy, which run ahead of searches and builds. The refusal itself is not delayed, but the next request of its connection is, and
 * never beyond {@link ProblemResponses#RETRY_AFTER}. Thread-safe. See journal/K18-build-starvation.md.
 */
final class RefusalThrottle {
    /** A refusal takes about 0.2 ms, so this rate takes 2% of one core. */
    static final Duration REFUSAL_INTERVAL = Duration.ofMillis(10);

    /** The unused intervals of this period accumulate, so that occasional refusals pause no connection. */
    static final Duration SAVING_PERIOD = Duration.ofSeconds(1);

    /** When the intervals of all previous refusals end. */
    private long endNanoTime;

    RefusalThrottle(long startNanoTime) {
        endNanoTime = startNanoTime - SAVING_PERIOD.toNanos();
    }

    /** Returns a callback that completes the refused {@code request} after its pause, and holds no thread meanwhile. */
    Callback delayCompletion(Request request, Callback completion) {
        Duration pause = reservePause(System.nanoTime());
        return pause.isZero()
                ? completion
                : Callback.from(
                        () -> request.getComponents().getScheduler().schedule(completion::succeeded, pause),
                        completion::failed);
    }

    /** Counts a refusal at {@code nanoTime}, and returns for how long its connection is not read. */
    synchronized Duration reservePause(long nanoTime) {
        long pauseNanos = Math.min(
                Math.max(endNanoTime - nanoTime, -SAVING_PERIOD.toNanos()) + REFUSAL_INTERVAL.toNanos(),
                ProblemResponses.RETRY_AFTER.toNanos());
        endNanoTime = nanoTime + pauseNanos;
        return Duration.ofNanos(Math.max(0, pauseNanos));
    }
}
