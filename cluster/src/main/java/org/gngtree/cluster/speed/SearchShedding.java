package org.gngtree.cluster.speed;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides how many quarters of each worker's shards are searched on other replicas. A worker sheds one more quarter in each late period while
 * most recent ones were late, and takes them back one by one after a long time without that, so its substitutes keep their indexes. A worker that counts as slow and has
 * late searches sheds all. See journal/search-shedding.md. Not thread-safe.
 */
final class SearchShedding {
    static final int QUARTER_COUNT = 4;

    /** A worker is late in a period if it has this multiple of the mean worker's reports, which no worker has in a general overload. */
    private static final int LATE_REPORT_FACTOR = 3;

    /** By this many the late periods must exceed the others. The reports of a single pause span fewer. */
    private static final int MIN_LATE_PERIOD_COUNT = 4;

    private static final long RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

    /** The periods between the returns of two quarters, which suffice to show that the first was too early. */
    private static final int RETURN_PERIOD_COUNT = MIN_LATE_PERIOD_COUNT + 2;

    /**
     * A search on a substitute costs more, and its index takes memory, so at most one in this many workers sheds, or one.
     * Down and starting workers count too, because their shards already load the substitutes; they only give way to a worker that counts as
     * slow. Beyond the limit, quarters return without a delay.
     */
    private static final int WORKERS_PER_SHEDDING_WORKER = 10;

    private final Map<String, Integer> reportCounts = new HashMap<>();
    private final Map<String, Worker> workers = new TreeMap<>();
    private Map<String, Integer> shedQuarterCounts = Map.of();
    private long periodStartNanoTime;

    SearchShedding(long nanoTime) {
        periodStartNanoTime = nanoTime;
    }

    /** Counts one sender's report that searches on {@code lateNodes} were late. */
    void addReport(Set<String> lateNodes) {
        lateNodes.forEach(name -> reportCounts.merge(name, 1, Integer::sum));
    }

    boolean hasPeriodElapsed(Duration period, long nanoTime) {
        return nanoTime - periodStartNanoTime >= period.toNanos();
    }

    /** Evaluates the reports since the last call. The absent workers are down or starting, and not among {@code liveWorkers}. */
    void endPeriod(Set<String> liveWorkers, int absentWorkerCount, Set<String> slowNodes, long nanoTime) {
        reportCounts.keySet().retainAll(liveWorkers);
        int totalCount =
                reportCounts.values().stream().mapToInt(Integer::intValue).sum();
        Set<String> lateWorkers = new HashSet<>(reportCounts.keySet());
        lateWorkers.removeIf(name -> !slowNodes.contains(name)
                && (long) reportCounts.getOrDefault(name, 0) * liveWorkers.size()
                        < (long) LATE_REPORT_FACTOR * totalCount);
        lateWorkers.forEach(name -> workers.computeIfAbsent(name, _ -> new Worker(nanoTime)));
        workers.keySet().retainAll(liveWorkers);
        int maxSheddingCount = Math.max(1, liveWorkers.size() / WORKERS_PER_SHEDDING_WORKER);
        long sheddingCount = workers.values().stream()
                .filter(worker -> worker.shedQuarterCount > 0)
                .count();
        Map<String, Integer> newCounts = new TreeMap<>();
        for (Map.Entry<String, Worker> entry : workers.entrySet()) {
            Worker worker = entry.getValue();
            boolean isSlow = slowNodes.contains(entry.getKey());
            int step = worker.computeStep(lateWorkers.contains(entry.getKey()), isSlow, nanoTime);
            long otherCount = sheddingCount - Integer.signum(worker.shedQuarterCount);
            if (step < 0 || otherCount + (isSlow ? 0 : absentWorkerCount) < maxSheddingCount) {
                worker.shedQuarterCount = Math.min(QUARTER_COUNT, worker.shedQuarterCount + step);
            } else if (!isSlow && worker.shedQuarterCount > 0) {
                worker.shedQuarterCount--;
            }
            sheddingCount = otherCount + (worker.shedQuarterCount > 0 ? 1 : 0);
            if (worker.shedQuarterCount > 0) {
                newCounts.put(entry.getKey(), worker.shedQuarterCount);
            }
        }
        workers.values().removeIf(worker -> worker.shedQuarterCount < 0);
        shedQuarterCounts = newCounts;
        reportCounts.clear();
        periodStartNanoTime = nanoTime;
    }

    /** Returns the workers that shed any quarter, with their number. The map does not change. */
    Map<String, Integer> getShedQuarterCounts() {
        return shedQuarterCounts;
    }

    /** A worker that was late recently. It is forgotten when it recovers from no quarter. */
    private static final class Worker {
        private int shedQuarterCount;
        private int latePeriodCount;
        private long recoveryStartNanoTime;
        private int periodsUntilReturn;

        Worker(long nanoTime) {
            recoveryStartNanoTime = nanoTime;
        }

        /** Returns the change of {@link #shedQuarterCount} that the last period calls for. */
        int computeStep(boolean isLate, boolean isSlow, long nanoTime) {
            latePeriodCount = Math.clamp(latePeriodCount + (isLate ? 1 : -1), 0, MIN_LATE_PERIOD_COUNT);
            periodsUntilReturn--;
            if (isSlow || latePeriodCount == MIN_LATE_PERIOD_COUNT) {
                recoveryStartNanoTime = nanoTime;
                return isSlow ? QUARTER_COUNT : 1;
            }
            if (isLate || periodsUntilReturn > 0 || nanoTime - recoveryStartNanoTime < RECOVERY_NANOS) {
                return 0;
            }
            periodsUntilReturn = RETURN_PERIOD_COUNT;
            return -1;
        }
    }
}
