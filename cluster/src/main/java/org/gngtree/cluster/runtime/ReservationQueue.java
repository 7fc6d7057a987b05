package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes reservations to a pool in arrival order, one at a time. However long this queue is, another user of the pool waits behind only
 * one of them. Thread-safe.
 */
public final class ReservationQueue {
    private final MemoryBudget budget;
    private final MemoryPool pool;
    private final Queue<Request> requests = new ArrayDeque<>();
    private boolean isReserving;

    public ReservationQueue(MemoryBudget budget, MemoryPool pool) {
        this.budget = budget;
        this.pool = pool;
    }

    /** Like {@link MemoryBudget#startReservation}. The {@code timeout} starts once all earlier requests have left the queue. */
    public CompletableFuture<MemoryBudget.Reservation> startReservation(long byteCount, Duration timeout) {
        Request request = new Request(byteCount, timeout, new CompletableFuture<>());
        if (addRequest(request)) {
            serveRequests();
        }
        return request.grant;
    }

    /** Returns whether the caller must serve the queue. */
    private synchronized boolean addRequest(Request request) {
        requests.add(request);
        boolean wasIdle = !isReserving;
        isReserving = true;
        return wasIdle;
    }

    private synchronized @Nullable Request takeRequest() {
        isReserving = !requests.isEmpty();
        return requests.poll();
    }

    /** Loops over the requests that need not wait, because recursion could overflow the stack. */
    private void serveRequests() {
        for (Request request = takeRequest(); request != null; request = takeRequest()) {
            CompletableFuture<?> end = budget.startReservation(pool, request.byteCount, request.timeout)
                    .whenComplete(request::complete);
            if (!end.isDone()) {
                end.whenComplete((_, _) -> serveRequests());
                return;
            }
        }
    }

    private record Request(long byteCount, Duration timeout, CompletableFuture<MemoryBudget.Reservation> grant) {
        void complete(MemoryBudget.@Nullable Reservation reservation, @Nullable Throwable error) {
            if (error == null) {
                grant.complete(reservation);
            } else {
                grant.completeExceptionally(error);
            }
        }
    }
}
