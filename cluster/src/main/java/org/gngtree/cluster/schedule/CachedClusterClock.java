package org.gngtree.cluster.schedule;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.SharedAction;
import org.jspecify.annotations.Nullable;

/** The {@link ClusterClock} for frequent readers on any node: it continues the last poll on the monotonic clock. Thread-safe. See journal/K763-token-expiry-clock.md. */
public final class CachedClusterClock {
    private static final Duration POLL_INTERVAL = Duration.ofMinutes(1);

    /** A larger change between the node's two clocks means that one was set, or that the monotonic one stopped during a suspension. */
    private static final Duration MAX_CLOCK_DRIFT = Duration.ofSeconds(1);

    private final NodeContext node;
    private final ClusterClock clock;
    private final SharedAction poll = new SharedAction(this::pollClocks);
    private volatile @Nullable Sample sample;

    public CachedClusterClock(NodeContext node) {
        this.node = node;
        this.clock = new ClusterClock(node);
    }

    /** Polls if the last result is outdated. Throws a retryable error if no peer has confirmed the time since the start or the last clock jump. */
    public long readEpochMillis() {
        poll.runUntil(() -> isCurrent(sample));
        return getMonotonicMillis() + Objects.requireNonNull(sample).clusterOffsetMillis;
    }

    private void pollClocks() {
        long startMillis = getMonotonicMillis();
        long wallOffsetMillis = getWallOffsetMillis();
        Sample last = sample;
        try {
            sample = new Sample(
                    startMillis, wallOffsetMillis, clock.readReachableTime().offsetMillis());
        } catch (ApiException error) {
            if (last == null || hasClockJumped(last)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        node.getName()
                                + " cannot compare its clock with another node's; send the request to another node",
                        error);
            }
            sample = new Sample(startMillis, wallOffsetMillis, last.clusterOffsetMillis);
        }
    }

    private boolean isCurrent(@Nullable Sample last) {
        return last != null
                && getMonotonicMillis() - last.monotonicMillis < POLL_INTERVAL.toMillis()
                && !hasClockJumped(last);
    }

    private boolean hasClockJumped(Sample last) {
        return Math.abs(getWallOffsetMillis() - last.wallOffsetMillis) > MAX_CLOCK_DRIFT.toMillis();
    }

    private long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(node.scheduler().getNanoTime());
    }

    private long getWallOffsetMillis() {
        return node.scheduler().getEpochMillis() - getMonotonicMillis();
    }

    /** The start of a poll, and the leads of this node's wall clock and of the cluster's time over the monotonic clock. */
    private record Sample(long monotonicMillis, long wallOffsetMillis, long clusterOffsetMillis) {}
}
