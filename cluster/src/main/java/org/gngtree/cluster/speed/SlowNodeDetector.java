package org.gngtree.cluster.speed;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which workers all nodes should avoid. Not thread-safe.
 *
 * <p>Avoiding a healthy worker is costly, because its peers must serve its partitions. An overdue call therefore only selects a worker
 * for a {@link ThroughputProbe}, and it counts as slow while it fails the probes. A slow processor passes them, so several lost races
 * suffice too, but only in a cluster that loses little capacity by a mistake. See journal/K256-slow-worker.md.
 */
final class SlowNodeDetector {
    private static final int MIN_LOST_RACE_COUNT = 3;
    private static final Duration LOST_RACE_WINDOW = Duration.ofSeconds(30);
    private static final long STRAGGLER_NANOS = Duration.ofMinutes(2).toNanos();
    private static final Duration OVERDUE_WINDOW = Duration.ofSeconds(4);
    private static final long HEALTHY_PROBE_INTERVAL_NANOS =
            Duration.ofSeconds(1).toNanos();
    private static final long SLOW_PROBE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** Beyond the first, at most one in this many nodes counts as slow, so that mistakes cannot cascade. */
    private static final int NODES_PER_SLOW_NODE = 12;

    private final ReportWindow lostRaces = new ReportWindow(LOST_RACE_WINDOW);
    private final ReportWindow overdueCalls = new ReportWindow(OVERDUE_WINDOW);
    private final Map<String, Long> stragglerNanoTimes = new TreeMap<>();
    private final Map<String, Long> passedProbeNanoTimes = new TreeMap<>();

    /** The time of each slow worker's last probe, in the order of their first ones. */
    private final Map<String, Long> failedProbeNanoTimes = new LinkedHashMap<>();

    /** Records {@code report}, and returns the slow nodes. */
    Set<String> addReport(SpeedReport report, long nanoTime, int liveNodeCount) {
        // Behind a slow link, all peers seem slow.
        if (!failedProbeNanoTimes.containsKey(report.sender())) {
            lostRaces.addReports(report.stragglers(), nanoTime);
            overdueCalls.addReports(report.overdueNodes(), nanoTime);
        }
        lostRaces.removeExpiredReports(nanoTime);
        overdueCalls.removeExpiredReports(nanoTime);
        passedProbeNanoTimes
                .values()
                .removeIf(probeNanoTime -> nanoTime - probeNanoTime > HEALTHY_PROBE_INTERVAL_NANOS);
        int maxSlowCount = liveNodeCount / NODES_PER_SLOW_NODE;
        stragglerNanoTimes.values().removeIf(start -> maxSlowCount == 0 || nanoTime - start > STRAGGLER_NANOS);
        lostRaces.getCounts().forEach((name, count) -> {
            if (count >= MIN_LOST_RACE_COUNT && stragglerNanoTimes.size() < maxSlowCount) {
                stragglerNanoTimes.putIfAbsent(name, nanoTime);
            }
        });
        return Stream.concat(failedProbeNanoTimes.keySet().stream(), stragglerNanoTimes.keySet().stream())
                .distinct()
                .limit(Math.max(1, maxSlowCount))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Forgets the nodes for which {@code isDown} holds, so that they do not count against the limit. */
    void removeNodes(Predicate<String> isDown) {
        lostRaces.removeNodes(isDown);
        overdueCalls.removeNodes(isDown);
        stragglerNanoTimes.keySet().removeIf(isDown);
        failedProbeNanoTimes.keySet().removeIf(isDown);
    }

    /** Returns a slow worker whose next probe is due, or else the most reported one without a recent probe. */
    Optional<String> selectProbeTarget(long nanoTime) {
        return failedProbeNanoTimes.entrySet().stream()
                .filter(probe -> nanoTime - probe.getValue() > SLOW_PROBE_INTERVAL_NANOS * failedProbeNanoTimes.size())
                .map(Map.Entry::getKey)
                .findFirst()
                .or(() ->
                        findMostOverdueNode(name -> !hasFailedProbe(name) && !passedProbeNanoTimes.containsKey(name)));
    }

    /** Returns the node with the most recent reports of overdue calls, among those that match {@code filter}. */
    Optional<String> findMostOverdueNode(Predicate<String> filter) {
        return overdueCalls.getCounts().entrySet().stream()
                .filter(reports -> filter.test(reports.getKey()))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    boolean hasFailedProbe(String name) {
        return failedProbeNanoTimes.containsKey(name);
    }

    void recordProbe(String name, boolean isSlow, long nanoTime) {
        if (isSlow) {
            failedProbeNanoTimes.put(name, nanoTime);
        } else {
            failedProbeNanoTimes.remove(name);
            passedProbeNanoTimes.put(name, nanoTime);
        }
    }
}
