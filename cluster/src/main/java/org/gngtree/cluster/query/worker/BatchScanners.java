package org.gngtree.cluster.query.worker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.gngtree.core.search.PassQueue;
import org.gngtree.core.search.SubtreePass;

/**
 * Runs the passes of all large batches on a worker, in one {@link PassQueue} per core. A batch alone has too few probes per subtree to
 * repay reading its codes from memory; see journal/prints-at-scale.md. Thread-safe.
 */
final class BatchScanners {
    private final List<Scanner> scanners;

    BatchScanners(SearchScheduler scheduler, int coreCount) {
        scanners = Stream.generate(() -> new Scanner(scheduler.createSharedJob()))
                .limit(coreCount)
                .toList();
    }

    /** Runs the {@code passes} of a scan of {@code taskCount} tasks, during which {@code job} progresses if their scanner does. */
    synchronized CompletableFuture<Boolean> startPasses(
            List<SubtreePass> passes, int taskCount, SearchScheduler.Job job) {
        Scanner scanner = scanners.stream()
                .min(Comparator.comparingInt(candidate -> candidate.taskCount))
                .orElseThrow();
        Arrival arrival = new Arrival(passes, new CompletableFuture<>());
        job.expectProgressWhile(scanner.job::isProgressing, arrival.completion);
        scanner.taskCount += taskCount;
        scanner.arrivals.add(arrival);
        CompletableFuture<Boolean> end = arrival.completion.whenComplete((_, _) -> removeTasks(scanner, taskCount));
        if (!scanner.isRunning) {
            scanner.isRunning = true;
            scanner.job.startSteps(scanner::runStep);
        }
        return end;
    }

    /** Returns whether any scanner has passes, and advances. */
    synchronized boolean isProgressing() {
        return scanners.stream().anyMatch(scanner -> scanner.isRunning && scanner.job.isProgressing());
    }

    private synchronized void removeTasks(Scanner scanner, int taskCount) {
        scanner.taskCount -= taskCount;
    }

    private record Arrival(List<SubtreePass> passes, CompletableFuture<Boolean> completion) {}

    /** Only the steps of {@link #job} use {@link #queue}. The enclosing monitor guards the other fields. */
    private final class Scanner {
        private final SearchScheduler.Job job;
        private final PassQueue queue = new PassQueue();
        private final List<Arrival> arrivals = new ArrayList<>();
        private int taskCount;
        private boolean isRunning;

        Scanner(SearchScheduler.Job job) {
            this.job = job;
        }

        boolean runStep() {
            synchronized (BatchScanners.this) {
                arrivals.forEach(arrival -> queue.addPasses(arrival.passes, arrival.completion));
                arrivals.clear();
                isRunning = !queue.isEmpty();
                if (!isRunning) {
                    return false;
                }
            }
            queue.scanNextSpan();
            return true;
        }
    }
}
