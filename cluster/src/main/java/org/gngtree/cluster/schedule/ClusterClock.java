package org.gngtree.cluster.schedule;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.jspecify.annotations.Nullable;

/**
 * The time of schedules and token expiries: the median of the live nodes' wall clocks, which a minority of wrong ones cannot move. If
 * they are split evenly, it continues its last reading, or else follows this node's clock.
 */
public final class ClusterClock {
    static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    private static final RpcMethod<Boolean, Long> READ =
            RpcMethod.define("clock.read", RpcMethod.Purpose.CONTROL, POLL_TIMEOUT, Boolean.class, Long.class);

    private static final int MAX_POLLED_NODE_COUNT = 15;

    private final NodeContext node;

    /** The lead of the last result over the monotonic clock. */
    private volatile @Nullable Long lastOffsetMillis;

    public ClusterClock(NodeContext node) {
        this.node = node;
    }

    public static void registerHandler(NodeContext node) {
        node.rpc().registerHandler(READ, _ -> node.scheduler().getEpochMillis());
    }

    /**
     * Polls the live coordinators and the first live workers, or throws unless most of them reply. The result lags by at most
     * the duration of this call.
     */
    public Reading readTime(Leadership leadership) {
        return readTime(leadership.getCatalog(), leadership::hasHeartbeatTimedOut, polledCount -> polledCount / 2 + 1);
    }

    /** Like {@link #readTime(Leadership)}, on any node. Without a leader it is unknown which nodes are live, so the reply of one peer suffices. */
    Reading readReachableTime() {
        Catalog catalog = node.getCatalog();
        return readTime(
                catalog,
                node.peers()::isSuspected,
                _ -> Math.min(2, catalog.members().size()));
    }

    private Reading readTime(Catalog catalog, Predicate<String> isDown, IntUnaryOperator quorumFunction) {
        long monotonicMillis = Duration.ofNanos(node.scheduler().getNanoTime()).toMillis();
        List<CompletableFuture<Long>> calls = catalog.members().values().stream()
                .map(Member::descriptor)
                .filter(peer -> !peer.name().equals(node.getName()) && !isDown.test(peer.name()))
                .sorted(Comparator.comparing((NodeDescriptor peer) -> peer.role() != NodeRole.COORDINATOR))
                .limit(MAX_POLLED_NODE_COUNT - 1)
                .map(peer -> node.rpc().startCall(peer, READ, true))
                .toList();
        long ownReading = node.scheduler().getEpochMillis();
        node.tasks().awaitDone(CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)), POLL_TIMEOUT);
        List<Long> readings = Stream.concat(
                        Stream.of(ownReading),
                        calls.stream()
                                .filter(call -> call.state() == CompletableFuture.State.SUCCESS)
                                .map(CompletableFuture::resultNow))
                .sorted()
                .toList();
        if (readings.size() < quorumFunction.applyAsInt(calls.size() + 1)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "most of the live nodes did not report their clocks");
        }
        Long offsetMillis = lastOffsetMillis;
        long median = selectMedian(readings, offsetMillis == null ? ownReading : monotonicMillis + offsetMillis);
        lastOffsetMillis = median - monotonicMillis;
        return new Reading(median, median - monotonicMillis);
    }

    /** Of the two middle elements of the ascending {@code readings}, returns the one that is nearer to {@code expected}. */
    static long selectMedian(List<Long> readings, long expected) {
        long lower = readings.get((readings.size() - 1) / 2);
        long upper = readings.get(readings.size() / 2);
        return expected - lower <= upper - expected ? lower : upper;
    }

    /** A time, and its lead over the monotonic clock, which changes only when the clocks are set. */
    public record Reading(long epochMillis, long offsetMillis) {}
}
