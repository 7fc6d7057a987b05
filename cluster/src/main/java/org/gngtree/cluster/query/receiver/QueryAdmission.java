package org.gngtree.cluster.query.receiver;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Admits the searches of the requests that this node receives. Thread-safe.
 *
 * <p>Only this node sees all of a request's waiting. On a saturated machine much of it is in the kernel's run queue and
 * in socket buffers, which a worker's search scheduler does not measure. By Little's law, a node that runs as many
 * requests as it completes in {@link #TARGET_LATENCY} has that latency, so that count is the limit. See
 * journal/query-speed.md.
 *
 * <p>A node that receives few requests has a minimum limit instead, and the sum of those can exceed the capacity of the slowest worker. An
 * {@link OverloadWindow} therefore lowers it after a request was refused by workers, or as soon as single kNN queries are slow. The excess
 * is then refused here, before any worker has searched for it.
 *
 * <p>A fault or a restart lowers the capacity for longer than a burst lasts. Requests above the limit therefore wait in a queue,
 * where they use no processor, until the backlog has proved to be permanent. See journal/K19-worker-loss-under-load.md.
 *
 * <p>The queue is served in arrival order until a client disconnects. The oldest request is then the closest to its client's timeout, and
 * would be cancelled during its search, so the newest one is served first. After many disconnects, no further request of the backlog is queued.
 * See journal/K257-retry-storm.md.
 */
final class QueryAdmission {
    /** The lowest limit in a small cluster, because a node that receives few requests also completes few. */
    static final int MIN_REQUEST_LIMIT = 16;

    /** In a large cluster the nodes divide this many requests instead, because each one reaches most workers. */
    private static final int MIN_CLUSTER_REQUEST_LIMIT = 160;

    private static final int MIN_DIVIDED_REQUEST_LIMIT = 4;

    /** The longest wait in the queue. */
    static final Duration MAX_WAIT = Duration.ofSeconds(10);

    /** In an older backlog no request is queued, because a queue that never drains only adds latency. */
    static final Duration MAX_QUEUEING_DURATION = Duration.ofMinutes(2);

    private static final Duration TARGET_LATENCY = Duration.ofSeconds(1);

    /** The limit applies only to a backlog older than this, and thus neither to a burst nor during a failover. */
    private static final Duration MAX_BACKLOG_DURATION = Duration.ofSeconds(2);

    private final Scheduler scheduler;
    private final IntSupplier nodeCounter;
    private final int maxRunningCount;
    private final int maxRequestCount;

    /** The requests that run or wait here and in the siblings. */
    private final AtomicInteger requestCount;

    private final Deque<Waiter> waiters = new ArrayDeque<>();

    /** When the searches of the last {@link #TARGET_LATENCY} succeeded, in ascending order. */
    private final Deque<Long> completionNanoTimes = new ArrayDeque<>();

    private final OverloadWindow overloadWindow;

    /** A slower kNN search is a sign of overload. */
    private long maxKnnNanos = Long.MAX_VALUE;

    private int runningCount;
    private int runningKnnCount;

    /** When a request last found at most half of the limit in use. Refusals alone do not reach that level. */
    private long backlogStartNanoTime;

    /** The refusals since the last pause of {@link #MAX_BACKLOG_DURATION} between two. */
    private long refusalCount;

    private long refusalNanoTime;

    /** Until when the newest request is served first. */
    private long newestFirstEndNanoTime;

    /** The requests that were cancelled since {@link #backlogStartNanoTime}. */
    private long cancellationCount;

    /** Creates an admission in which no request waits once {@code maxRequestCount} run or wait. */
    QueryAdmission(Scheduler scheduler, IntSupplier nodeCounter, int maxRequestCount) {
        this(scheduler, nodeCounter, maxRequestCount, Integer.MAX_VALUE, new AtomicInteger());
    }

    private QueryAdmission(
            Scheduler scheduler,
            IntSupplier nodeCounter,
            int maxRequestCount,
            int maxRunningCount,
            AtomicInteger requestCount) {
        this.maxRunningCount = maxRunningCount;
        this.requestCount = requestCount;
        this.nodeCounter = nodeCounter;
        this.scheduler = scheduler;
        this.maxRequestCount = maxRequestCount;
        newestFirstEndNanoTime = scheduler.getNanoTime();
        overloadWindow = new OverloadWindow(scheduler.getCoreCount(), scheduler.getNanoTime());
    }

    /** Declares that the requests are single queries, whose kNN searches are slow only in a backlog. Returns this admission. */
    synchronized QueryAdmission limitKnnLatency() {
        maxKnnNanos = MAX_BACKLOG_DURATION.toNanos();
        return this;
    }

    /** Returns an admission with its own adaptive limit, which shares {@code maxRequestCount} with this one. Even in a burst, at most {@code runningLimit} run in it. */
    QueryAdmission createSibling(int runningLimit) {
        return new QueryAdmission(scheduler, nodeCounter, maxRequestCount, runningLimit, requestCount);
    }

    /**
     * Runs the steps of a request that use the interactive connections, or throws {@link ErrorCode#OVERLOADED}.
     *
     * @param maxWait how long the request may wait for its admission
     * @param deadline ends the wait if the request is cancelled
     */
    void runInteractiveSearch(Duration maxWait, Deadline deadline, Runnable search) {
        runSearch(maxWait, deadline, search, /* isKnn= */ false);
    }

    /** The same for kNN queries, which may use a quarter of the limit even while slow range queries fill it. */
    void runKnnSearch(Duration maxWait, Deadline deadline, Runnable search) {
        runSearch(maxWait, deadline, search, /* isKnn= */ true);
    }

    /** Returns whether requests arrive faster than they are answered, so that some wait or have just been refused. */
    synchronized boolean isOverloaded() {
        return !waiters.isEmpty() || isRefusingRequests();
    }

    synchronized boolean isRefusingRequests() {
        return countRecentRefusals() > 0;
    }

    private long countRecentRefusals() {
        return scheduler.getNanoTime() - refusalNanoTime > MAX_BACKLOG_DURATION.toNanos() ? 0 : refusalCount;
    }

    private void runSearch(Duration maxWait, Deadline deadline, Runnable search, boolean isKnn) {
        Waiter waiter = admitOrEnqueue(maxWait, isKnn);
        deadline.getCancellation().thenRun(this::recordCancellation);
        if (waiter != null) {
            new Tasks(scheduler)
                    .awaitDone(CompletableFuture.anyOf(waiter.admission, deadline.getCancellation()), maxWait);
            refuseIfQueued(waiter);
        }
        long startNanoTime = scheduler.getNanoTime();
        Outcome outcome = Outcome.FAILED;
        try {
            search.run();
            outcome = Outcome.ANSWERED;
        } catch (ApiException error) {
            // A client retries an unavailable query sooner than a refused one, which would add to the backlog.
            boolean hasExpiredInBacklog = error.getCode() == ErrorCode.UNAVAILABLE
                    && deadline.getRemainingNanos() <= 0
                    && (waiter != null || isOverloaded());
            ApiException failure = hasExpiredInBacklog
                    ? new ApiException(
                            ErrorCode.OVERLOADED, error.getMessage() + " in a backlog of queries; retry later", error)
                    : error;
            outcome = failure.getCode() == ErrorCode.OVERLOADED ? Outcome.REFUSED : Outcome.FAILED;
            throw failure;
        } finally {
            finishRequest(isKnn, outcome, startNanoTime).forEach(admitted -> admitted.admission.complete(true));
        }
    }

    /** Returns null if the request is admitted at once. */
    private synchronized @Nullable Waiter admitOrEnqueue(Duration maxWait, boolean isKnn) {
        long nanoTime = scheduler.getNanoTime();
        int limit = computeLimit();
        refusalCount = countRecentRefusals();
        // While many clients retry, a new burst would admit all of them at once.
        if (runningCount <= limit / 2 && refusalCount < computeMinLimit()) {
            backlogStartNanoTime = nanoTime;
            cancellationCount = 0;
        }
        long backlogNanos = nanoTime - backlogStartNanoTime;
        if (runningCount >= maxRunningCount) {
            throw recordRefusal();
        }
        boolean isBurst = backlogNanos <= MAX_BACKLOG_DURATION.toNanos() && !overloadWindow.isActive(nanoTime);
        if (isBurst || isWithinLimit(limit, isKnn)) {
            requestCount.incrementAndGet();
            countStart(isKnn);
            return null;
        }
        // The overload window moves requests from the workers' queues to this one, and does not lower the rate.
        long expectedWaitNanos = (waiters.size() + 1) * TARGET_LATENCY.toNanos() / Math.max(limit, computeMinLimit());
        if (backlogNanos > MAX_QUEUEING_DURATION.toNanos()
                || cancellationCount >= computeMinLimit()
                || expectedWaitNanos > maxWait.toNanos()
                || requestCount.get() >= maxRequestCount) {
            throw recordRefusal();
        }
        Waiter waiter = new Waiter(isKnn, new CompletableFuture<>());
        waiters.addLast(waiter);
        requestCount.incrementAndGet();
        return waiter;
    }

    private synchronized void recordCancellation() {
        cancellationCount++;
        newestFirstEndNanoTime = scheduler.getNanoTime() + MAX_BACKLOG_DURATION.toNanos();
    }

    /** Does nothing if {@code waiter} has been admitted. */
    private synchronized void refuseIfQueued(Waiter waiter) {
        if (waiters.remove(waiter)) {
            requestCount.decrementAndGet();
            throw recordRefusal();
        }
    }

    /** Returns the waiters that are admitted instead, which the caller wakes outside the monitor. */
    private synchronized List<Waiter> finishRequest(boolean isKnn, Outcome outcome, long startNanoTime) {
        runningCount--;
        requestCount.decrementAndGet();
        runningKnnCount -= isKnn ? 1 : 0;
        long nanoTime = scheduler.getNanoTime();
        if (outcome == Outcome.ANSWERED) {
            completionNanoTimes.addLast(nanoTime);
        }
        if (outcome == Outcome.REFUSED || (isKnn && nanoTime - startNanoTime > maxKnnNanos)) {
            overloadWindow.recordOverload(computeMinLimit(), startNanoTime, nanoTime);
        } else if (outcome == Outcome.ANSWERED) {
            overloadWindow.recordTimelyAnswer();
        }
        int limit = computeLimit();
        List<Waiter> admitted = new ArrayList<>();
        Iterator<Waiter> iterator =
                nanoTime - newestFirstEndNanoTime < 0 ? waiters.descendingIterator() : waiters.iterator();
        while (iterator.hasNext()) {
            Waiter waiter = iterator.next();
            if (isWithinLimit(limit, waiter.isKnn)) {
                iterator.remove();
                countStart(waiter.isKnn);
                admitted.add(waiter);
            }
        }
        return admitted;
    }

    private int computeLimit() {
        long nanoTime = scheduler.getNanoTime();
        while (!completionNanoTimes.isEmpty() && nanoTime - completionNanoTimes.getFirst() > TARGET_LATENCY.toNanos()) {
            completionNanoTimes.removeFirst();
        }
        return Math.max(overloadWindow.applyToLimit(computeMinLimit(), nanoTime), completionNanoTimes.size());
    }

    private int computeMinLimit() {
        return Math.clamp(
                MIN_CLUSTER_REQUEST_LIMIT / nodeCounter.getAsInt(), MIN_DIVIDED_REQUEST_LIMIT, MIN_REQUEST_LIMIT);
    }

    private boolean isWithinLimit(int limit, boolean isKnn) {
        return runningCount < limit || (isKnn && runningKnnCount < Math.max(1, limit / 4));
    }

    private void countStart(boolean isKnn) {
        runningCount++;
        runningKnnCount += isKnn ? 1 : 0;
    }

    private ApiException recordRefusal() {
        refusalCount++;
        refusalNanoTime = scheduler.getNanoTime();
        return new ApiException(
                ErrorCode.OVERLOADED,
                "queries arrive faster than the cluster answers them: this node runs " + runningCount + ", queues "
                        + waiters.size() + " and completed " + completionNanoTimes.size() + " in the last "
                        + TARGET_LATENCY.toSeconds() + " s; retry later");
    }

    private enum Outcome {
        ANSWERED,
        REFUSED,
        FAILED
    }

    /** A queued request. {@code admission} completes once it counts as running. */
    private record Waiter(boolean isKnn, CompletableFuture<Boolean> admission) {}
}
