package org.gngtree.cluster.query.worker;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.jspecify.annotations.Nullable;

/**
 * Starts the calls of large batches on a worker in arrival order, within a memory limit, and measures their backlog. The {@link
 * SearchScheduler} cannot, because their shared scan is a single job. See journal/prints-at-scale.md. Thread-safe.
 */
final class BatchQueue {
    /** The calls of one print. So few running ones are no backlog, however long they take. */
    static final int FEW_CALL_COUNT = 12;

    private final Scheduler scheduler;
    private final Duration maxBacklog;
    private final long maxRunningBytes;
    private final SequencedSet<Call> waitingCalls = new LinkedHashSet<>();
    private final SequencedSet<Call> runningCalls = new LinkedHashSet<>();
    private long runningBytes;
    private long runningQueryCount;
    private long waitingQueryCount;
    private boolean isStartingCalls;

    /** The recent time with any running call, up to {@link #updateNanoTime}, and the queries that were completed in it. */
    private double busyNanos;

    private double completedQueryCount;
    private long updateNanoTime;

    BatchQueue(Scheduler scheduler, Duration maxBacklog, long maxRunningBytes) {
        this.scheduler = scheduler;
        this.maxBacklog = maxBacklog;
        this.maxRunningBytes = maxRunningBytes;
    }

    /**
     * Throws {@link ErrorCode#OVERLOADED} if the backlog exceeds its limit. The backlog is the age of the oldest call or, if longer, the time
     * that all calls need at the recent rate. That rate includes the running queries, so that it is defined before the first completion.
     */
    synchronized void checkBacklog() {
        if (getCallCount() <= FEW_CALL_COUNT || runningCalls.isEmpty()) {
            return;
        }
        updateBusyTime();
        double remainingNanos =
                (runningQueryCount + waitingQueryCount) * busyNanos / (completedQueryCount + runningQueryCount);
        long ageNanos = updateNanoTime - runningCalls.getFirst().arrivalNanoTime;
        if (Math.max((long) remainingNanos, ageNanos) > maxBacklog.toNanos()) {
            throw SearchScheduler.createBacklogError(maxBacklog);
        }
    }

    synchronized int getCallCount() {
        return waitingCalls.size() + runningCalls.size();
    }

    /**
     * Starts {@code search} once {@code byteCount} fits the limit, or no other call runs.
     *
     * @param turn is completed by this queue: normally at the start, or with a refusal after the maximum backlog. Failing it earlier removes the call
     */
    <R> CompletableFuture<R> startCall(
            int queryCount, long byteCount, CompletableFuture<Boolean> turn, Supplier<CompletableFuture<R>> search) {
        Call call = new Call(queryCount, byteCount, scheduler.getNanoTime(), turn);
        synchronized (this) {
            waitingCalls.add(call);
            waitingQueryCount += queryCount;
        }
        CompletableFuture<R> end = turn.thenCompose(_ -> search.get()).whenComplete((_, error) -> {
            removeCall(call, error == null);
            startWaitingCalls();
        });
        startWaitingCalls();
        if (!turn.isDone()) {
            CompletableFuture<Void> timer = scheduler.startTimer(maxBacklog);
            timer.thenRun(() -> turn.completeExceptionally(SearchScheduler.createBacklogError(maxBacklog)));
            turn.whenComplete((_, _) -> timer.cancel(false));
        }
        return end;
    }

    /** One thread at a time loops, because calls that end at once would otherwise overflow the stack. */
    private void startWaitingCalls() {
        synchronized (this) {
            if (isStartingCalls) {
                return;
            }
            isStartingCalls = true;
        }
        for (Call call = takeNextCall(); call != null; call = takeNextCall()) {
            call.turn.complete(true);
        }
    }

    private synchronized @Nullable Call takeNextCall() {
        isStartingCalls = !waitingCalls.isEmpty()
                && (runningCalls.isEmpty() || runningBytes + waitingCalls.getFirst().byteCount <= maxRunningBytes);
        if (!isStartingCalls) {
            return null;
        }
        updateBusyTime();
        Call call = waitingCalls.removeFirst();
        waitingQueryCount -= call.queryCount;
        runningCalls.add(call);
        runningQueryCount += call.queryCount;
        runningBytes += call.byteCount;
        return call;
    }

    private synchronized void removeCall(Call call, boolean hasSucceeded) {
        if (waitingCalls.remove(call)) {
            waitingQueryCount -= call.queryCount;
            return;
        }
        updateBusyTime();
        runningCalls.remove(call);
        runningQueryCount -= call.queryCount;
        runningBytes -= call.byteCount;
        completedQueryCount += hasSucceeded ? call.queryCount : 0;
        double retainedShare = Math.min(1, 2 * maxBacklog.toNanos() / busyNanos);
        busyNanos *= retainedShare;
        completedQueryCount *= retainedShare;
    }

    private void updateBusyTime() {
        long nanoTime = scheduler.getNanoTime();
        busyNanos += runningCalls.isEmpty() ? 0 : nanoTime - updateNanoTime;
        updateNanoTime = nanoTime;
    }

    /** The identity of {@code turn} distinguishes calls. */
    private record Call(int queryCount, long byteCount, long arrivalNanoTime, CompletableFuture<Boolean> turn) {}
}
