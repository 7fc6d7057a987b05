package org.gngtree.cluster.speed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Counts the recent reports about each node. Adding and expiring a report take constant time in the number of reports. Not thread-safe. */
final class ReportWindow {
    private final long windowNanos;

    /** From the oldest on. */
    private final Queue<Report> reports = new ArrayDeque<>();

    private final Map<String, Integer> counts = new TreeMap<>();

    ReportWindow(Duration window) {
        windowNanos = window.toNanos();
    }

    void addReports(Set<String> nodes, long nanoTime) {
        for (String node : nodes) {
            reports.add(new Report(node, nanoTime));
            counts.merge(node, 1, Integer::sum);
        }
    }

    void removeExpiredReports(long nanoTime) {
        while (!reports.isEmpty() && nanoTime - reports.element().nanoTime > windowNanos) {
            counts.computeIfPresent(reports.remove().node, (_, count) -> count > 1 ? count - 1 : null);
        }
    }

    void removeNodes(Predicate<String> filter) {
        if (counts.keySet().removeIf(filter)) {
            reports.removeIf(report -> !counts.containsKey(report.node));
        }
    }

    /** Returns the number of reports about each node that has any, in name order. */
    Map<String, Integer> getCounts() {
        return Collections.unmodifiableMap(counts);
    }

    private record Report(String node, long nanoTime) {}
}
