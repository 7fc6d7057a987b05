package org.gngtree.cluster.query.receiver;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntSupplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * Admits the searches of the requests that this node receives. Thread-safe.
 *
 * <p>Only this node sees all of a request's waiting. On a saturated machine much of it is in the kernel's run queue and
 * in socket buffers, which a worker's search scheduler does not measure. By Little's law, a node that runs as many
 * requests as it completes in {@link #TARGET_LATENCY} has that latency, so that count is the limit. See
 * journal/query-speed.md.
 */
final class QueryAdmission {
    /** The lowest limit in a small cluster, because a node that receives few requests also completes few. */
    static final int MIN_REQUEST_LIMIT = 16;

    /** In a large cluster the nodes divide this many requests instead, because each one reaches most workers. */
    private static final int MIN_CLUSTER_REQUEST_LIMIT = 160;

    private static final int MIN_DIVIDED_REQUEST_LIMIT = 4;

    private static final Duration TARGET_LATENCY = Duration.ofSeconds(1);

    /** The limit applies only to a backlog older than this, and thus neither to a burst nor during a failover. */
    private static final Duration MAX_BACKLOG_DURATION = Duration.ofSeconds(2);

    private final Scheduler scheduler;
    private final IntSupplier nodeCounter;

    /** When the searches of the last {@link #TARGET_LATENCY} succeeded, in ascending order. */
    private final Deque<Long> completionNanoTimes = new ArrayDeque<>();

    private int runningCount;
    private int runningKnnCount;

    /** When a request last found at most half of the limit in use. Refusals alone do not reach that level. */
    private long backlogStartNanoTime;

    /** The refusals since the last pause of {@link #MAX_BACKLOG_DURATION} between two. */
    private long refusalCount;

    private long refusalNanoTime;

    QueryAdmission(Scheduler scheduler, IntSupplier nodeCounter) {
        this.nodeCounter = nodeCounter;
        this.scheduler = scheduler;
    }

    /** Runs the steps of a request that use the interactive connections, or throws {@link ErrorCode#OVERLOADED}. */
    void runInteractiveSearch(Runnable search) {
        runSearch(search, /* isKnn= */ false);
    }

    /** The same for kNN queries, which may use a quarter of the limit even while slow range queries fill it. */
    void runKnnSearch(Runnable search) {
        runSearch(search, /* isKnn= */ true);
    }

    private void runSearch(Runnable search, boolean isKnn) {
        admitRequest(isKnn);
        boolean hasSucceeded = false;
        try {
            search.run();
            hasSucceeded = true;
        } finally {
            finishRequest(isKnn, hasSucceeded);
        }
    }

    private synchronized void admitRequest(boolean isKnn) {
        long nanoTime = scheduler.getNanoTime();
        while (!completionNanoTimes.isEmpty() && nanoTime - completionNanoTimes.getFirst() > TARGET_LATENCY.toNanos()) {
            completionNanoTimes.removeFirst();
        }
        int minLimit = Math.clamp(
                MIN_CLUSTER_REQUEST_LIMIT / nodeCounter.getAsInt(), MIN_DIVIDED_REQUEST_LIMIT, MIN_REQUEST_LIMIT);
        int limit = Math.max(minLimit, completionNanoTimes.size());
        if (nanoTime - refusalNanoTime > MAX_BACKLOG_DURATION.toNanos()) {
            refusalCount = 0;
        }
        // While many clients retry, a new burst would admit all of them at once.
        if (runningCount <= limit / 2 && refusalCount < minLimit) {
            backlogStartNanoTime = nanoTime;
        } else if (runningCount >= limit
                && !(isKnn && runningKnnCount < limit / 4)
                && nanoTime - backlogStartNanoTime > MAX_BACKLOG_DURATION.toNanos()) {
            refusalCount++;
            refusalNanoTime = nanoTime;
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "queries arrive faster than the cluster answers them: this node runs " + runningCount
                            + " and completed " + completionNanoTimes.size() + " in the last "
                            + TARGET_LATENCY.toSeconds() + " s; retry later");
        }
        runningCount++;
        runningKnnCount += isKnn ? 1 : 0;
    }

    private synchronized void finishRequest(boolean isKnn, boolean hasSucceeded) {
        runningCount--;
        runningKnnCount -= isKnn ? 1 : 0;
        if (hasSucceeded) {
            completionNanoTimes.addLast(scheduler.getNanoTime());
        }
    }
}
