package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.gngtree.cluster.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds, on the leader, the replicas that a live worker fails to fetch, as when it cannot reach its peers. Each finished
 * fetch restarts the timeout of the worker's other fetches, so a long queue is not a stall.
 */
public final class FetchStallDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FetchStallDetector.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Scheduler scheduler;
    private Map<String, Map<String, Long>> startNanoTimesByWorker = Map.of();
    private volatile Map<String, Set<String>> stalledBlobsByWorker = Map.of();

    FetchStallDetector(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Records the blobs that each worker has to fetch. {@code isFetched} takes a worker and a blob name. Used by one thread. */
    public void recordPendingFetches(
            Map<String, List<String>> blobNamesByWorker, BiPredicate<String, String> isFetched) {
        long nanoTime = scheduler.getNanoTime();
        Map<String, Map<String, Long>> startNanoTimes = new HashMap<>();
        Map<String, Set<String>> stalledBlobs = new HashMap<>();
        blobNamesByWorker.forEach((worker, blobNames) -> {
            Map<String, Long> previous = startNanoTimesByWorker.getOrDefault(worker, Map.of());
            boolean hasProgress = previous.keySet().stream().anyMatch(name -> isFetched.test(worker, name));
            for (String name : blobNames) {
                long startNanoTime = hasProgress ? nanoTime : previous.getOrDefault(name, nanoTime);
                startNanoTimes.computeIfAbsent(worker, _ -> new HashMap<>()).put(name, startNanoTime);
                if (nanoTime - startNanoTime >= TIMEOUT.toNanos()) {
                    stalledBlobs.computeIfAbsent(worker, _ -> new HashSet<>()).add(name);
                }
            }
            if (stalledBlobs.containsKey(worker) && !stalledBlobsByWorker.containsKey(worker)) {
                LOG.warn(
                        "{} has fetched none of its {} missing files in {} s; check its connections to the other workers",
                        worker,
                        blobNames.size(),
                        TIMEOUT.toSeconds());
            }
        });
        startNanoTimesByWorker = startNanoTimes;
        stalledBlobsByWorker = stalledBlobs;
    }

    /** Returns the names of the blobs whose fetch by {@code worker} had exceeded the timeout at the last recording. */
    public Set<String> getStalledBlobs(String worker) {
        return stalledBlobsByWorker.getOrDefault(worker, Set.of());
    }
}
