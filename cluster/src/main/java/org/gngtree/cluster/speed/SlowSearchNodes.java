package org.gngtree.cluster.speed;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides which of the slow workers lose their searches: a few, and only if searches on them were late. Their substitutes lack the row
 * files, and need about 20 times the work per search. See journal/K400-replacement-cascade.md. Not thread-safe.
 */
final class SlowSearchNodes {
    private static final long LATE_SEARCH_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

    /** Beyond the first, at most one in this many nodes loses its searches, which adds under half to the work of all searches. */
    private static final int NODES_PER_AVOIDED_NODE = 50;

    private final Map<String, Long> lateSearchNanoTimes = new HashMap<>();
    private final Set<String> avoidedNodes = new TreeSet<>();

    /** Records {@code report}, and returns those of {@code slowNodes} that searches avoid. They stay so while they are slow. */
    Set<String> addReport(SpeedReport report, Set<String> slowNodes, long nanoTime, int liveNodeCount) {
        if (!slowNodes.contains(report.sender())) {
            report.lateSearchNodes().forEach(name -> lateSearchNanoTimes.put(name, nanoTime));
        }
        avoidedNodes.retainAll(slowNodes);
        for (String name : slowNodes) {
            Long lateNanoTime = lateSearchNanoTimes.get(name);
            if (lateNanoTime != null
                    && nanoTime - lateNanoTime < LATE_SEARCH_WINDOW_NANOS
                    && avoidedNodes.size() < Math.max(1, liveNodeCount / NODES_PER_AVOIDED_NODE)) {
                avoidedNodes.add(name);
            }
        }
        return new TreeSet<>(avoidedNodes);
    }
}
