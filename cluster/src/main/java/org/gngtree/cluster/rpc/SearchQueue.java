package org.gngtree.cluster.rpc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * Admits the searches of one class on a worker. It refuses at once while an earlier search has waited too long for a
 * thread, which measures the queued work whatever the data and the queries are. Thread-safe.
 */
public final class SearchQueue {
    private final Scheduler scheduler;
    private final Scheduler.WorkClass workClass;
    private final Duration maxWait;

    /** The arrival times of the searches that have not started, by ascending ticket. */
    private final SortedMap<Long, Long> arrivalNanoTimes = new TreeMap<>();

    private long nextTicket;

    private final Queue<CompletableFuture<Boolean>> threadWaiters = new ArrayDeque<>();
    private int freeThreadCount;

    public SearchQueue(Scheduler scheduler, Scheduler.WorkClass workClass, Duration maxWait, int maxThreadCount) {
        this.freeThreadCount = maxThreadCount;
        this.scheduler = scheduler;
        this.workClass = workClass;
        this.maxWait = maxWait;
    }

    /** Starts {@code search} as {@link Scheduler#startWork} does. */
    public <T> CompletableFuture<T> startSearch(Scheduler.Work<T> search) {
        long ticket = issueTicket();
        return acquireThread()
                .thenCompose(_ -> scheduler.startWork(workClass, () -> {
                    removeTicket(ticket);
                    return search.run();
                }))
                .whenComplete((_, _) -> releaseThread());
    }

    /** Throws {@link ErrorCode#OVERLOADED} if a new request must be refused. */
    public synchronized void checkAdmission() {
        long nanoTime = scheduler.getNanoTime();
        if (!arrivalNanoTimes.isEmpty()
                && nanoTime - arrivalNanoTimes.firstEntry().getValue() > maxWait.toNanos()) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "a worker has searches that have waited over " + maxWait.toSeconds() + " s; retry later");
        }
    }

    private synchronized CompletableFuture<Boolean> acquireThread() {
        CompletableFuture<Boolean> grant = new CompletableFuture<>();
        if (freeThreadCount > 0) {
            freeThreadCount--;
            grant.complete(true);
        } else {
            threadWaiters.add(grant);
        }
        return grant;
    }

    private void releaseThread() {
        CompletableFuture<Boolean> next;
        synchronized (this) {
            next = threadWaiters.poll();
            freeThreadCount += next == null ? 1 : 0;
        }
        if (next != null) {
            next.complete(true);
        }
    }

    private synchronized long issueTicket() {
        arrivalNanoTimes.put(nextTicket, scheduler.getNanoTime());
        return nextTicket++;
    }

    private synchronized void removeTicket(long ticket) {
        arrivalNanoTimes.remove(ticket);
    }
}
