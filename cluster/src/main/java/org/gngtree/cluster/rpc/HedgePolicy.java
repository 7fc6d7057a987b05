package org.gngtree.cluster.rpc;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Decides when a call counts as a straggler: after {@code medianFactor} times the median duration of its siblings,
 * within the given bounds, or after {@code maxDelay} while fewer than half of the siblings have finished.
 */
public record HedgePolicy(Duration minDelay, double medianFactor, Duration maxDelay) {
    /** For build steps. A duplicate repeats the work on whole partitions, so it must be rare. */
    public static final HedgePolicy BUILD = new HedgePolicy(Duration.ofSeconds(4), 4, Duration.ofMinutes(2));

    /** For build calls whose receiver forwards them. It gives the receiver's own hedging time to succeed. */
    public static final HedgePolicy FORWARDED_BUILD = new HedgePolicy(Duration.ofSeconds(10), 8, Duration.ofMinutes(5));

    /** For calls that queue behind builds and each other, where a duplicate would repeat seconds of work. */
    public static final HedgePolicy LARGE_QUERY = new HedgePolicy(Duration.ofSeconds(5), 4, Duration.ofSeconds(10));

    /** For {@link StragglerMonitor#reportOverdueCall}. A report costs one small probe, so it can precede a hedge. */
    public static final HedgePolicy OVERDUE = new HedgePolicy(Duration.ofSeconds(1), 4, RpcMethod.LONG_TIMEOUT);

    /** Returns the delay in nanoseconds, given the durations of the finished ones among {@code callCount} calls. */
    public long getDelayNanos(CallDurations finished, int callCount) {
        if (finished.getCount() < Math.max(1, callCount / 2)) {
            return maxDelay.toNanos();
        }
        return Math.clamp((long) (finished.getMedianNanos() * medianFactor), minDelay.toNanos(), maxDelay.toNanos());
    }

    /** Returns how often running calls are compared with the delay. */
    public Duration getCheckInterval() {
        return Collections.min(List.of(minDelay, OVERDUE.minDelay)).dividedBy(4);
    }
}
