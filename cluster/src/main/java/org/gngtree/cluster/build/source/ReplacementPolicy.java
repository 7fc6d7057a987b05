package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the live holders for which waiting costs more than a replacement of their row files: the wait is longer than the scan of the
 * chunks, and far longer than for other holders. A delay that many holders share has a cause that a scan would only worsen. See
 * journal/K400-replacement-cascade.md. Thread-safe.
 */
final class ReplacementPolicy {
    /** Added to the duration of a scan, unless the holder is marked as slow. It exceeds a connection timeout and the start of the retry. */
    static final Duration MIN_DELAY = Duration.ofSeconds(8);

    /** The usual delay is the one that a quarter of the holders have recently exceeded. */
    private static final int HOLDERS_PER_OUTLIER = 4;

    /** An outlier exceeds the usual delay by this factor or by the next duration. A scan is slow while many holders are late. */
    private static final int OUTLIER_FACTOR = 8;

    private static final Duration OUTLIER_MARGIN = Duration.ofMinutes(2);
    private static final Duration MIN_RECENT_DURATION = Duration.ofMinutes(1);

    /** Beyond the duration of a scan plus these delays, a holder need not be an outlier. A partition can cut off a whole zone. */
    private static final Duration MAX_FAILED_DELAY = Duration.ofSeconds(30);

    private static final Duration MAX_LATE_DELAY = Duration.ofMinutes(10);

    /** A wait that has not been reported again for this long has ended. */
    private static final Duration WAIT_EXPIRY = Duration.ofSeconds(8);

    private final long scanNanos;
    private final Map<String, Map<String, ReportedWait>> waitsByHolderAndSender = new TreeMap<>();
    private final Map<String, ReportedWait> longestWaitsByHolder = new TreeMap<>();
    private @Nullable Long scanEndNanoTime;

    ReplacementPolicy(Duration scanDuration) {
        scanNanos = scanDuration.toNanos();
    }

    synchronized void addWaits(String sender, List<HolderReport.Wait> waits, long nanoTime) {
        for (HolderReport.Wait wait : waits) {
            ReportedWait reported = new ReportedWait(wait.delayNanos(), wait.hasFailed(), nanoTime);
            Map<String, ReportedWait> bySender =
                    waitsByHolderAndSender.computeIfAbsent(wait.holder(), _ -> new TreeMap<>());
            bySender.values().removeIf(old -> old.hasExpired(nanoTime));
            bySender.put(sender, reported);
            // Hundreds of callers can wait for a holder, and only the two longest waits count.
            if (bySender.size() > 2) {
                bySender.values()
                        .remove(Collections.min(bySender.values(), Comparator.comparingLong(ReportedWait::delayNanos)));
            }
            longestWaitsByHolder.merge(
                    wait.holder(),
                    reported,
                    (old, _) -> old.delayNanos > reported.delayNanos && old.isRecent(nanoTime) ? old : reported);
        }
    }

    synchronized void recordReplacement(long nanoTime) {
        scanEndNanoTime = nanoTime + scanNanos;
    }

    /** Returns the time since the expected end of the last scan, which is negative during it. */
    synchronized long measureNanosSinceScan(long nanoTime) {
        return scanEndNanoTime == null ? Long.MAX_VALUE : nanoTime - scanEndNanoTime;
    }

    /** Returns those of {@code holders} whose row files should be replaced. {@code isSlow} tells the leader's slow marks. */
    synchronized Set<String> selectHolders(Set<String> holders, Predicate<String> isSlow, long nanoTime) {
        waitsByHolderAndSender.values().forEach(waits -> waits.values().removeIf(wait -> wait.hasExpired(nanoTime)));
        waitsByHolderAndSender.values().removeIf(Map::isEmpty);
        waitsByHolderAndSender.keySet().retainAll(holders);
        longestWaitsByHolder.values().removeIf(wait -> !wait.isRecent(nanoTime));
        longestWaitsByHolder.keySet().retainAll(holders);
        long usualNanos = longestWaitsByHolder.values().stream()
                .map(ReportedWait::delayNanos)
                .sorted(Comparator.reverseOrder())
                .skip(Math.ceilDiv(holders.size(), HOLDERS_PER_OUTLIER))
                .findFirst()
                .orElse(0L);
        Set<String> selected = new TreeSet<>();
        waitsByHolderAndSender.forEach((holder, waits) -> {
            if (isOverdue(List.copyOf(waits.values()), isSlow.test(holder), usualNanos)) {
                selected.add(holder);
            }
        });
        return selected;
    }

    private boolean isOverdue(List<ReportedWait> waits, boolean isSlow, long usualNanos) {
        // The last scan may have caused any delay before its end.
        List<Long> delays = waits.stream()
                .map(wait -> Math.min(wait.delayNanos, measureNanosSinceScan(wait.nanoTime)))
                .sorted(Comparator.reverseOrder())
                .toList();
        long longestNanos = delays.getFirst();
        // A single caller may itself be at fault, so it waits twice as long.
        long confirmedNanos = Math.max(longestNanos / 2, delays.size() > 1 ? delays.get(1) : 0);
        Duration maxDelay = waits.stream().anyMatch(ReportedWait::hasFailed) ? MAX_FAILED_DELAY : MAX_LATE_DELAY;
        return (isSlow && longestNanos > Math.max(scanNanos, usualNanos))
                || (confirmedNanos > scanNanos + MIN_DELAY.toNanos() && longestNanos > computeOutlierNanos(usualNanos))
                || confirmedNanos > scanNanos + maxDelay.toNanos();
    }

    private static long computeOutlierNanos(long usualNanos) {
        return Math.min(OUTLIER_FACTOR * usualNanos, usualNanos + OUTLIER_MARGIN.toNanos());
    }

    private record ReportedWait(long delayNanos, boolean hasFailed, long nanoTime) {
        boolean hasExpired(long currentNanoTime) {
            return currentNanoTime - nanoTime > WAIT_EXPIRY.toNanos();
        }

        /** A usual delay must count for as long as it takes another one to become an outlier. */
        boolean isRecent(long currentNanoTime) {
            return currentNanoTime - nanoTime < MIN_RECENT_DURATION.toNanos() + computeOutlierNanos(delayNanos);
        }
    }
}
