package org.gngtree.cluster.lease;

import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.gngtree.cluster.membership.NodeContext;

/**
 * A time on both clocks of this process. Its age is the larger of the two differences, because the monotonic clock stops while a
 * machine is suspended, and the wall clock can jump backward. A forward jump only causes an early renewal.
 *
 * @param clusterId the node's cluster at that time. Once it has adopted another one, the age is infinite
 */
record Timestamp(UUID clusterId, long nanoTime, long epochMillis) {
    static Timestamp readClocks(NodeContext node) {
        return new Timestamp(
                node.getClusterId(),
                node.scheduler().getNanoTime(),
                node.scheduler().getEpochMillis());
    }

    long getAgeNanos(NodeContext node) {
        if (!clusterId.equals(node.getClusterId())) {
            return Long.MAX_VALUE;
        }
        return Math.max(
                node.scheduler().getNanoTime() - nanoTime,
                TimeUnit.MILLISECONDS.toNanos(node.scheduler().getEpochMillis() - epochMillis));
    }

    Timestamp subtractNanos(long nanos) {
        return new Timestamp(clusterId, nanoTime - nanos, epochMillis - TimeUnit.NANOSECONDS.toMillis(nanos));
    }
}
