package org.gngtree.cluster.monitor;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.gngtree.api.QueryStatistics;

/** The latency histogram and the failures of the query requests of one node. Thread-safe and lock-free. */
public final class QueryCounters {
    public static final List<Double> BUCKET_UPPER_BOUNDS_SECONDS = List.of(
            0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1.0,
            2.5, 10.0, 30.0);

    private static final long[] BUCKET_UPPER_BOUNDS_NANOS = BUCKET_UPPER_BOUNDS_SECONDS.stream()
            .mapToLong(seconds -> Math.round(seconds * 1e9))
            .toArray();

    private final String nodeName;
    private final AtomicLongArray bucketCounts = new AtomicLongArray(BUCKET_UPPER_BOUNDS_NANOS.length + 1);
    private final AtomicLong totalNanos = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();

    public QueryCounters(String nodeName) {
        this.nodeName = nodeName;
    }

    public void recordAnswer(long elapsedNanos) {
        int index = Arrays.binarySearch(BUCKET_UPPER_BOUNDS_NANOS, elapsedNanos);
        bucketCounts.incrementAndGet(index >= 0 ? index : -index - 1);
        totalNanos.addAndGet(elapsedNanos);
    }

    public void recordFailure() {
        failureCount.incrementAndGet();
    }

    public QueryStatistics.Node takeSnapshot() {
        return new QueryStatistics.Node(
                nodeName,
                IntStream.range(0, bucketCounts.length())
                        .mapToObj(bucketCounts::get)
                        .toList(),
                totalNanos.get() / 1e9,
                failureCount.get());
    }
}
