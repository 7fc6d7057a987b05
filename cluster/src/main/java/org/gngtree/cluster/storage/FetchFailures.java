package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.gngtree.cluster.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The missing replicas that this worker fails to fetch because it does not reach a live source. A source that is down or lacks the file
 * does not count, since it would fail for any other worker too. Thread-safe.
 */
final class FetchFailures {
    private static final Logger LOG = LoggerFactory.getLogger(FetchFailures.class);
    /** Exceeds the time until the leader reports a source as down. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final Scheduler scheduler;
    private final Map<String, Long> firstFailureNanoTimes = new HashMap<>();
    private long successNanoTime;
    private boolean isLogged;

    FetchFailures(Scheduler scheduler) {
        this.scheduler = scheduler;
        successNanoTime = scheduler.getNanoTime();
    }

    synchronized void recordAttempt(String name, boolean isFetched, boolean hasUnreachableSource) {
        if (isFetched) {
            successNanoTime = scheduler.getNanoTime();
        }
        if (!isFetched && hasUnreachableSource) {
            firstFailureNanoTimes.putIfAbsent(name, scheduler.getNanoTime());
        } else {
            firstFailureNanoTimes.remove(name);
        }
    }

    /**
     * Returns those of {@code missingNames} whose attempts have failed for the timeout. If no other fetch has succeeded meanwhile, that
     * is all of them, because an isolated worker would need a connection timeout for each file of its queue.
     */
    synchronized Set<String> selectFailedNames(Set<String> missingNames) {
        firstFailureNanoTimes.keySet().retainAll(missingNames);
        Set<String> failedNames = firstFailureNanoTimes.entrySet().stream()
                .filter(entry -> hasTimedOut(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
        if (!failedNames.isEmpty() && !isLogged) {
            LOG.warn(
                    "Fetching {} has failed for {} s; check the connections to the other workers",
                    Collections.min(failedNames),
                    TIMEOUT.toSeconds());
        }
        isLogged = !failedNames.isEmpty();
        return !failedNames.isEmpty() && hasTimedOut(successNanoTime) ? missingNames : failedNames;
    }

    private boolean hasTimedOut(long startNanoTime) {
        return scheduler.getNanoTime() - startNanoTime >= TIMEOUT.toNanos();
    }
}
