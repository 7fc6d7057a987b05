package org.gngtree.cluster.build.train;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.gngtree.cluster.build.workspace.PartitionShares;

/** Derives {@link PartitionShares} from the passes of one build, since every barrier waits for the slowest worker. */
final class ScanBalancer {
    /** A worker keeps as many partitions as it scans in this multiple of the median time. Moved ones cost more to assign. */
    private static final double MAX_TIME_RATIO = 1.15;

    /** A shorter delay per pass does not repay moving partitions. */
    private static final double MIN_DELAY_SECONDS = 0.3;

    private static final double MIN_SHARE = 0.25;

    /** Every build request carries the shares. */
    private static final int MAX_SLOW_WORKER_COUNT = 64;

    private final Map<String, Double> totalSeconds = new TreeMap<>();
    private final Map<String, Double> totalShares = new HashMap<>();
    private PartitionShares shares = PartitionShares.UNCHANGED;

    PartitionShares getShares() {
        return shares;
    }

    /** Records the time that each worker took for a pass under {@link #getShares}. */
    void recordPass(Map<String, Double> secondsByWorker) {
        Map<String, Double> fullPassSeconds = new TreeMap<>();
        secondsByWorker.forEach((worker, seconds) -> fullPassSeconds.put(
                worker,
                totalSeconds.merge(worker, seconds, Double::sum)
                        / totalShares.merge(worker, shares.findShare(worker), Double::sum)));
        double median = fullPassSeconds.values().stream().sorted().toList().get(fullPassSeconds.size() / 2);
        double maxSeconds = Math.max(median * MAX_TIME_RATIO, median + MIN_DELAY_SECONDS);
        Map<String, Double> shareByWorker = new TreeMap<>();
        fullPassSeconds.entrySet().stream()
                .filter(entry -> entry.getValue() > maxSeconds)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_SLOW_WORKER_COUNT)
                .forEach(
                        entry -> shareByWorker.put(entry.getKey(), Math.max(MIN_SHARE, maxSeconds / entry.getValue())));
        shares = new PartitionShares(shareByWorker);
    }
}
