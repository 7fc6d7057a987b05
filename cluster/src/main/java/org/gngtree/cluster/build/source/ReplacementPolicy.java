package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import org.gngtree.core.shuffle.MoveCosts;
import org.jspecify.annotations.Nullable;

/**
 * Selects the live holders that delay the build by more than chance and a scan of the chunks together, both measured on the median worker.
 * The delay of a holder that makes progress is predicted from that. The delay of a silent one is the time for which its callers have
 * waited. See journal/holder-replacement.md. Thread-safe.
 */
final class ReplacementPolicy {
    /** No shorter delay counts. It exceeds a connection timeout and the start of the retry. */
    static final Duration MIN_DELAY = Duration.ofSeconds(8);

    /** The duration of the phase {@code shards}, as a multiple of that of the pass. */
    private static final double SHARDS_DURATION_RATIO = 5;

    /** A healthy holder can cause a delay of this multiple of the median holder's pass, or of the usual wait. */
    private static final int TOLERANCE_FACTOR = 4;

    /** In an overload, a holder with many searches builds at a third of its speed. See journal/build-floor.md. */
    private static final int OVERLOAD_SLOWDOWN = 3;

    /** The usual wait is the one that a quarter of the holders have exceeded. A delay that they share has a cause that a scan would worsen. */
    private static final int HOLDERS_PER_OUTLIER = 4;

    /** A partition makes the calls to most holders fail, so the usual wait excuses a failing one for at most this long. */
    private static final Duration MAX_USUAL_FAILURE = Duration.ofSeconds(30);

    /** A wait that has not been reported again for this long has ended. */
    private static final Duration WAIT_EXPIRY = Duration.ofSeconds(8);

    private final long estimatedScanNanos;
    private final Map<String, Map<String, ReportedWait>> waitsByHolderAndSender = new TreeMap<>();
    private final Map<String, Long> longestWaitsByHolder = new TreeMap<>();
    private Set<String> backloggedHolders = Set.of();

    /** The duration of the median holder's pass, or a lower bound while it runs. */
    private long passNanos;

    private long scanNanos;
    private boolean hasScannedInPass;
    private @Nullable Long scanEndNanoTime;

    ReplacementPolicy(Duration estimatedScanDuration) {
        estimatedScanNanos = estimatedScanDuration.toNanos();
    }

    synchronized void addWaits(String sender, List<HolderReport.Wait> waits, long nanoTime) {
        for (HolderReport.Wait wait : waits) {
            // The last scan may have caused any delay before its end.
            long delayNanos = Math.min(wait.delayNanos(), measureNanosSinceScan(nanoTime));
            Map<String, ReportedWait> bySender =
                    waitsByHolderAndSender.computeIfAbsent(wait.holder(), _ -> new TreeMap<>());
            bySender.values().removeIf(old -> old.hasExpired(nanoTime));
            bySender.put(sender, new ReportedWait(delayNanos, wait.hasFailed(), nanoTime));
            // Hundreds of callers can wait for a holder, and only the two longest waits count.
            if (bySender.size() > 2) {
                bySender.values()
                        .remove(Collections.min(bySender.values(), Comparator.comparingLong(ReportedWait::delayNanos)));
            }
            longestWaitsByHolder.merge(wait.holder(), delayNanos, Math::max);
        }
    }

    /**
     * Records the progress of the pass, which {@code holderCount} holders have run for {@code elapsed}. A holder that is slow in it must later build or send its rows
     * too. Returns whether one should be replaced.
     */
    synchronized boolean recordPassProgress(
            Map<String, HolderProgress> progressByHolder, int holderCount, Duration elapsed) {
        List<HolderProgress> finished = progressByHolder.values().stream()
                .filter(HolderProgress::hasFinished)
                .toList();
        if (finished.isEmpty() || 2 * finished.size() < holderCount) {
            passNanos = elapsed.toNanos();
            return false;
        }
        passNanos = (long) computeMedian(finished.stream().mapToDouble(HolderProgress::elapsedNanos), holderCount);
        double usualReadNanos = computeMedian(finished.stream().mapToDouble(HolderProgress::readNanos), holderCount);
        // An earlier scan has slowed the unfinished holders.
        double usualNanos = (double) passNanos + (hasScannedInPass ? scanNanos : 0);
        Set<String> laggards = new TreeSet<>();
        boolean isDue = false;
        for (Map.Entry<String, HolderProgress> entry : progressByHolder.entrySet()) {
            HolderProgress progress = entry.getValue();
            boolean isMeasured = usualReadNanos > 0 && progress.readNanos() > 0;
            double steadyNanos = isMeasured
                    ? passNanos * (progress.readNanos() / usualReadNanos)
                    : (double) progress.elapsedNanos() * progress.sliceCount() / (progress.finishedCount() + 1);
            double passDelayNanos =
                    steadyNanos * (progress.sliceCount() - progress.finishedCount()) / progress.sliceCount();
            // A pause raises the second estimate, and work other than reading distorts the first.
            double nanos = Math.min(steadyNanos, progress.elapsedNanos() + passDelayNanos);
            double delayNanos = passDelayNanos + SHARDS_DURATION_RATIO * (MoveCosts.EXPORT_COST * nanos - usualNanos);
            // A holder can recover before the shards, so the rest of its pass must justify the scan too.
            boolean justifiesScan = isMeasured
                    && passDelayNanos > MIN_DELAY.toNanos()
                    && delayNanos > computeToleranceNanos(usualNanos, MIN_DELAY);
            // Another holder reads on during that scan, so its replacement saves only what remains afterwards.
            double gainNanos = delayNanos - Math.min(passDelayNanos, (double) computeCostNanos());
            if (!progress.hasFinished() && (justifiesScan || gainNanos > MIN_DELAY.toNanos())) {
                laggards.add(entry.getKey());
                isDue |= justifiesScan;
            }
        }
        // One scan serves all, so it also replaces the holders that would not justify it.
        backloggedHolders = isDue ? laggards : Set.of();
        return isDue;
    }

    /** Records the holders whose shards are predicted to end too late, and returns whether there is one. */
    synchronized boolean recordBacklogs(Function<Duration, List<String>> holdersByMinDelay) {
        backloggedHolders = Set.copyOf(holdersByMinDelay.apply(
                Duration.ofNanos(computeCostNanos() + (long) computeToleranceNanos(0, MIN_DELAY))));
        return !backloggedHolders.isEmpty();
    }

    /** Forgets the evidence of a pass, whose waits are not comparable with those of pulls. */
    synchronized void clearEvidence() {
        waitsByHolderAndSender.clear();
        longestWaitsByHolder.clear();
        hasScannedInPass = false;
        backloggedHolders = Set.of();
    }

    /** Records that half of the workers have finished a scan at {@code nanoTime}, after {@code duration}. */
    synchronized void recordScan(Duration duration, long nanoTime) {
        scanNanos = duration.toNanos();
        scanEndNanoTime = nanoTime;
        hasScannedInPass = true;
        waitsByHolderAndSender.clear();
        backloggedHolders = Set.of();
    }

    synchronized long measureNanosSinceScan(long nanoTime) {
        return scanEndNanoTime == null ? Long.MAX_VALUE : nanoTime - scanEndNanoTime;
    }

    /** Returns those of {@code holders} whose progress is too slow. */
    synchronized Set<String> listBackloggedHolders(Set<String> holders) {
        Set<String> selected = new TreeSet<>(backloggedHolders);
        selected.retainAll(holders);
        return selected;
    }

    /** Returns those of {@code holders} for which callers have waited too long. {@code isSlow} tells the leader's slow marks. */
    synchronized Set<String> listLateHolders(
            Set<String> holders, Predicate<String> isSlow, boolean isOverloaded, long nanoTime) {
        waitsByHolderAndSender.values().forEach(waits -> waits.values().removeIf(wait -> wait.hasExpired(nanoTime)));
        waitsByHolderAndSender.values().removeIf(Map::isEmpty);
        waitsByHolderAndSender.keySet().retainAll(holders);
        longestWaitsByHolder.keySet().retainAll(holders);
        long usualNanos = longestWaitsByHolder.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(Math.ceilDiv(holders.size(), HOLDERS_PER_OUTLIER))
                .findFirst()
                .orElse(0L);
        Set<String> selected = new TreeSet<>();
        waitsByHolderAndSender.forEach((holder, waits) -> {
            if (isLate(waits.values(), isSlow.test(holder), isOverloaded, usualNanos)) {
                selected.add(holder);
            }
        });
        return selected;
    }

    private boolean isLate(Collection<ReportedWait> waits, boolean isSlow, boolean isOverloaded, long usualNanos) {
        List<Long> delays = waits.stream()
                .map(ReportedWait::delayNanos)
                .sorted(Comparator.reverseOrder())
                .toList();
        // A single caller may itself be at fault, so it waits twice as long. A slow mark excludes that, and a
        // connection timeout.
        long confirmedNanos =
                isSlow ? delays.getFirst() : Math.max(delays.getFirst() / 2, delays.size() > 1 ? delays.get(1) : 0);
        boolean hasFailed = waits.stream().anyMatch(ReportedWait::hasFailed);
        int slowdown = isOverloaded && !hasFailed ? OVERLOAD_SLOWDOWN : 1;
        double limitNanos = Math.max(
                computeCostNanos() + slowdown * computeToleranceNanos(0, isSlow ? Duration.ZERO : MIN_DELAY),
                (double) TOLERANCE_FACTOR * usualNanos);
        return confirmedNanos > limitNanos
                || (hasFailed && confirmedNanos > computeCostNanos() + MAX_USUAL_FAILURE.toNanos());
    }

    /** Returns the delay that chance can cause. */
    private double computeToleranceNanos(double usualNanos, Duration minimum) {
        return Math.max((double) minimum.toNanos(), TOLERANCE_FACTOR * Math.max(usualNanos, (double) passNanos));
    }

    /** Describes the evidence against {@code holders} for the log. */
    synchronized String describeEvidence(Set<String> holders) {
        Map<String, Long> waitMillis = new TreeMap<>(longestWaitsByHolder);
        waitMillis.keySet().retainAll(holders);
        waitMillis.replaceAll((_, nanos) -> nanos / 1_000_000);
        return "median pass %d ms, expected scan %d ms, longest waits in ms %s"
                .formatted(passNanos / 1_000_000, computeCostNanos() / 1_000_000, waitMillis);
    }

    /** Returns the duration of a scan beside other work. */
    private long computeCostNanos() {
        return Math.max(estimatedScanNanos, scanNanos);
    }

    /** Returns the lower median of {@code count} values, of which {@code values} are the smallest ones, and at least half. */
    private static double computeMedian(DoubleStream values, int count) {
        return values.sorted().toArray()[(count - 1) / 2];
    }

    private record ReportedWait(long delayNanos, boolean hasFailed, long nanoTime) {
        boolean hasExpired(long currentNanoTime) {
            return currentNanoTime - nanoTime > WAIT_EXPIRY.toNanos();
        }
    }
}
