package org.gngtree.cluster.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;

/**
 * Admits the searches and label reads that other nodes request, by their estimated memory. Each caller bounds only its own
 * calls, so without this the heap of a worker would grow with the number of its peers. No method blocks.
 */
public final class ReplyAdmission {
    /** Such messages and replies are bounded by the timeouts of their queues, and are never refused for their size. */
    private static final long MAX_SMALL_MESSAGE_BYTES = 64 << 10;

    private static final int MIN_SMALL_SEARCH_COUNT = 16;

    private final MemoryBudget budget;
    private final Rpc rpc;

    public ReplyAdmission(MemoryBudget budget, Rpc rpc) {
        this.budget = budget;
        this.rpc = rpc;
    }

    /**
     * Returns the backlog of searches that refuses a call with {@code purpose}. It exceeds the wait of the requests that the receiving nodes admit
     * in an overload, because a refused search costs far more on the next replica.
     */
    public static Duration getMaxBacklog(RpcMethod.Purpose purpose) {
        return Duration.ofSeconds(purpose == RpcMethod.Purpose.QUERY ? 4 : 10);
    }

    /** Returns how long a call with {@code purpose} may wait for memory. */
    public static Duration getMaxWait(RpcMethod.Purpose purpose) {
        return Duration.ofSeconds(purpose == RpcMethod.Purpose.QUERY ? 2 : 10);
    }

    /**
     * Counts each request of {@code method}, whose handler is registered, from before it is decoded until its reply, or refuses it at once.
     *
     * @param copyCount the heap that the handler holds per byte of the request
     */
    public void holdRequests(RpcMethod<?, ?> method, int copyCount) {
        MemoryPool pool = method.purpose() == RpcMethod.Purpose.QUERY
                ? MemoryPool.QUERY_MESSAGES
                : MemoryPool.BACKGROUND_MESSAGES;
        holdRequests(method, pool, copyCount);
    }

    /** The same for a method that the handler of another one calls. {@code pool} must follow the pools that the caller holds. */
    public void holdRequests(RpcMethod<?, ?> method, MemoryPool pool, int copyCount) {
        rpc.wrapHandler(
                method,
                handler ->
                        request -> holdMessage(pool, (long) copyCount * request.length, () -> handler.apply(request)));
    }

    /** Counts a received message until the future of {@code handler} completes, or refuses it at once. */
    public <R> CompletableFuture<R> holdMessage(long byteCount, Supplier<CompletableFuture<R>> handler) {
        return holdMessage(MemoryPool.QUERY_MESSAGES, byteCount, handler);
    }

    private <R> CompletableFuture<R> holdMessage(
            MemoryPool pool, long byteCount, Supplier<CompletableFuture<R>> handler) {
        MemoryBudget.Reservation reservation = budget.openReservation(pool);
        if (byteCount <= MAX_SMALL_MESSAGE_BYTES) {
            reservation.forceResize(byteCount);
        } else if (!reservation.tryResize(byteCount)) {
            throw budget.recordRefusal(pool, byteCount);
        }
        return startWithReservation(reservation, CompletableFuture.completedFuture(null), handler);
    }

    /** Starts {@code producer} once its memory is reserved and the send queues have room for its reply. */
    public <R> CompletableFuture<R> startReply(
            RpcMethod.Purpose purpose, Cost cost, Supplier<CompletableFuture<R>> producer) {
        return startReply(purpose, selectPool(purpose, cost), cost, producer);
    }

    /** Like {@link #startReply}, for a part of a large batch, which never takes the memory of small searches. */
    public <R> CompletableFuture<R> startBatchReply(Cost cost, Supplier<CompletableFuture<R>> producer) {
        return startReply(RpcMethod.Purpose.QUERY, MemoryPool.BATCH_SEARCHES, cost, producer);
    }

    private <R> CompletableFuture<R> startReply(
            RpcMethod.Purpose purpose, MemoryPool pool, Cost cost, Supplier<CompletableFuture<R>> producer) {
        return budget.startReservation(pool, cost.peakBytes, getMaxWait(purpose))
                .thenCompose(reservation -> startWithReservation(
                        reservation,
                        cost.replyBytes > MAX_SMALL_MESSAGE_BYTES
                                ? rpc.watchSendQueues(purpose.trafficClass)
                                : CompletableFuture.completedFuture(null),
                        producer));
    }

    private MemoryPool selectPool(RpcMethod.Purpose purpose, Cost cost) {
        if (purpose != RpcMethod.Purpose.QUERY) {
            return MemoryPool.BACKGROUND_SEARCHES;
        }
        return cost.peakBytes <= budget.getLimitBytes(MemoryPool.SMALL_SEARCHES) / MIN_SMALL_SEARCH_COUNT
                ? MemoryPool.SMALL_SEARCHES
                : MemoryPool.BATCH_SEARCHES;
    }

    private static <R> CompletableFuture<R> startWithReservation(
            MemoryBudget.Reservation reservation, CompletableFuture<?> readiness, Supplier<CompletableFuture<R>> task) {
        return readiness.thenCompose(_ -> task.get()).whenComplete((_, _) -> reservation.close());
    }

    /** Upper estimates of the heap that producing a reply takes, and of the size of the reply. */
    public record Cost(long peakBytes, long replyBytes) {}
}
