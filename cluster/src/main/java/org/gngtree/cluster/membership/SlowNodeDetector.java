package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides, from reports of lost hedged races, which workers all nodes should avoid.
 *
 * <p>Avoiding a healthy worker is costly, because its peers must serve its partitions. One lost race is common, for
 * example after a page cache miss, so a worker counts as slow only after several.
 */
final class SlowNodeDetector {
    private static final int MIN_REPORT_COUNT = 3;
    private static final long REPORT_WINDOW_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long SLOW_NANOS = Duration.ofMinutes(2).toNanos();
    /** At most one in this many nodes counts as slow, so that false reports cannot cascade. */
    private static final int NODES_PER_SLOW_NODE = 12;

    private final Map<String, Queue<Long>> reportNanoTimes = new HashMap<>();
    private final Map<String, Long> slowNanoTimes = new TreeMap<>();

    /** Records one report for each of {@code stragglers}, and returns the slow nodes. */
    synchronized Set<String> addReports(Set<String> stragglers, long nanoTime, int liveNodeCount) {
        int maxSlowCount = liveNodeCount / NODES_PER_SLOW_NODE;
        slowNanoTimes.values().removeIf(start -> maxSlowCount == 0 || nanoTime - start > SLOW_NANOS);
        for (String straggler : stragglers) {
            Queue<Long> reports = reportNanoTimes.computeIfAbsent(straggler, key -> new ArrayDeque<>());
            reports.removeIf(reportNanoTime -> nanoTime - reportNanoTime > REPORT_WINDOW_NANOS);
            reports.add(nanoTime);
            if (reports.size() >= MIN_REPORT_COUNT && slowNanoTimes.size() < maxSlowCount) {
                slowNanoTimes.putIfAbsent(straggler, nanoTime);
            }
        }
        return new TreeSet<>(slowNanoTimes.keySet());
    }
}
