package org.gngtree.api;

import java.util.List;

/**
 * The query requests that each node has received over HTTP since it started.
 *
 * @param bucketUpperBoundsSeconds the inclusive upper bounds of all latency buckets but the last, which has none
 */
public record QueryStatistics(List<Double> bucketUpperBoundsSeconds, List<Node> nodes) {
    /**
     * The counters of one node.
     *
     * @param bucketCounts the answered requests in each latency bucket; not cumulative
     * @param totalSeconds the sum of the latencies of the answered requests
     * @param failureCount the requests that ended with a status of 500 or above
     */
    public record Node(String name, List<Long> bucketCounts, double totalSeconds, long failureCount) {}
}
