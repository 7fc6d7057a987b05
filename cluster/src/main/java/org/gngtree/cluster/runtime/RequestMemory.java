package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/**
 * Counts the heap that one request holds, in a single reservation that keeps its largest size until {@link #retainBytes}.
 * A request of {@link MemoryPool#SMALL_REQUESTS} that outgrows its share of that pool moves to
 * {@link MemoryPool#BATCH_REQUESTS}, and from there to {@link MemoryPool#LARGE_REQUESTS}, so requests compete only with
 * those of a similar size. Thread-safe.
 */
public final class RequestMemory implements AutoCloseable {
    /** How long a request waits for memory before it is refused. */
    public static final Duration MAX_WAIT = Duration.ofSeconds(1);

    private static final int MIN_SMALL_REQUEST_COUNT = 128;

    /** With this divisor, the HTTP server's limit of 256 concurrent queries takes at most about 4/5 of the pool if their sizes are equal. */
    private static final int FREE_BYTES_DIVISOR = 64;

    private static final long MAX_BATCH_BYTES = 48 << 20;

    /** So many requests with the largest messages can have all their calls in flight at the same time. */
    private static final int MIN_LARGE_REQUEST_COUNT = 4;

    private static final int MIN_CONCURRENT_CALL_COUNT = 8;

    /** A request that is alone in its pool can grow to this size in any heap, which covers the largest answer. */
    private static final long MAX_OVERSIZED_BYTES = 192 << 20;

    /** Covers most requests with one reservation. */
    private static final long MIN_RESERVED_BYTES = 32 << 10;

    private static final ScopedValue<RequestMemory> CURRENT = ScopedValue.newInstance();

    private final MemoryBudget budget;
    private MemoryPool pool;
    private MemoryBudget.Reservation reservation;
    private long reservedBytes;
    private long usedBytes;
    private boolean isClosed;

    public RequestMemory(MemoryBudget budget, MemoryPool pool) {
        this.budget = budget;
        this.pool = pool;
        this.reservation = budget.openReservation(pool);
    }

    /** Returns the memory within whose {@link #runAsCurrent} the calling thread runs. */
    public static Optional<RequestMemory> findCurrent() {
        return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
    }

    /** Applies {@code action} to the current memory, or to a new one for the duration of the call if the thread has none. */
    public static <R> R callWithCurrent(MemoryBudget budget, Function<RequestMemory, R> action) {
        if (CURRENT.isBound()) {
            return action.apply(CURRENT.get());
        }
        try (RequestMemory memory = new RequestMemory(budget, MemoryPool.SMALL_REQUESTS)) {
            return ScopedValue.where(CURRENT, memory).call(() -> action.apply(memory));
        }
    }

    /** Returns {@code result} after counting its size in the current memory, if any, because a client can take long to read it. */
    public static <R> R holdResult(R result, ToLongFunction<R> sizeFunction) {
        findCurrent().ifPresent(memory -> memory.acquireBytes(sizeFunction.applyAsLong(result)));
        return result;
    }

    /** Runs {@code handler}, which calls the cluster's API and sends the result, so that both use this memory. */
    public void runAsCurrent(Runnable handler) {
        ScopedValue.where(CURRENT, this).run(handler);
    }

    /** Counts {@code byteCount} more bytes without waiting, or throws {@link ErrorCode#OVERLOADED}. */
    public void addBytes(long byteCount) {
        if (!tryGrow(byteCount, byteCount)) {
            throw budget.recordRefusal(selectPool(byteCount), byteCount);
        }
    }

    /**
     * Ensures that {@code byteCount} more bytes can be added, or throws {@link ErrorCode#OVERLOADED}. It waits only if
     * the request holds nothing in the required pool. Reserving the expected cost first refuses a request before its work,
     * and one that can never fit with {@link ErrorCode#REQUEST_TOO_LARGE}.
     */
    public void reserveAhead(long byteCount, Duration timeout) {
        if (tryGrow(byteCount, 0)) {
            return;
        }
        MemoryPool newPool;
        long totalBytes;
        synchronized (this) {
            newPool = selectPool(byteCount);
            totalBytes = usedBytes + byteCount;
            if (totalBytes > getMaxBytes()) {
                throw new ApiException(
                        ErrorCode.REQUEST_TOO_LARGE,
                        "the request needs " + totalBytes + " bytes of memory, and this node's limit is "
                                + getMaxBytes() + "; send less at a time, or give the node a larger heap");
            }
            if (newPool == pool && reservedBytes > 0) {
                throw budget.recordRefusal(pool, byteCount);
            }
        }

        MemoryBudget.Reservation unused = budget.reserveBytes(newPool, totalBytes, timeout);
        synchronized (this) {
            if (!isClosed && totalBytes > reservedBytes) {
                unused = replaceReservation(newPool, unused, totalBytes);
            }
        }
        unused.close();
    }

    /** Like {@link #addBytes}, but first calls {@link #reserveAhead}. */
    public void acquireBytes(long byteCount) {
        reserveAhead(byteCount, MAX_WAIT);
        addBytes(byteCount);
    }

    /** Counts {@code byteCount} bytes, like {@link #addBytes}, until the future of {@code sender} completes. */
    public <R> CompletableFuture<R> holdMessage(long byteCount, Supplier<CompletableFuture<R>> sender) {
        addBytes(byteCount);
        return sender.get().whenComplete((_, _) -> removeBytes(byteCount));
    }

    /** Returns how many calls of {@code callBytes} each may be in flight, so that the messages of a request do not grow with the number of workers. */
    public int computeCallLimit(long callBytes) {
        long maxBytes = budget.getLimitBytes(MemoryPool.LARGE_REQUESTS) / MIN_LARGE_REQUEST_COUNT;
        return Math.clamp(maxBytes / Math.max(1, callBytes), MIN_CONCURRENT_CALL_COUNT, Integer.MAX_VALUE);
    }

    /** Makes bytes that were added available to this request again. */
    public synchronized void removeBytes(long byteCount) {
        usedBytes = Math.max(0, usedBytes - byteCount);
    }

    /** Returns all bytes to the node, except those that the result holds and those that writing it will add. */
    public void retainBytes(long resultBytes, long writingBytes) {
        MemoryBudget.Reservation current;
        long retainedBytes;
        synchronized (this) {
            current = reservation;
            retainedBytes = Math.min(reservedBytes, resultBytes + writingBytes);
            reservedBytes = retainedBytes;
            usedBytes = Math.min(retainedBytes, resultBytes);
        }
        current.limitSize(retainedBytes);
    }

    public synchronized long getReservedBytes() {
        return reservedBytes;
    }

    /** Releases all bytes. Later additions fail, which ends the remaining work of the request. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        retainBytes(0, 0);
    }

    /**
     * Like {@link #addBytes}, for a reply that arrives on another thread, so a refusal fails {@code deadline} too. The late reply of a hedged
     * call does not, because other parts of its request can share the deadline and still run.
     */
    public void addReplyBytes(long byteCount, Deadline deadline) {
        deadline.abortOnFailure(() -> {
            try {
                addBytes(byteCount);
            } catch (ApiException error) {
                if (isOpen()) {
                    throw error;
                }
            }
        });
    }

    private synchronized boolean isOpen() {
        return !isClosed;
    }

    /** Releasing a reservation runs the actions of its waiters, so it happens outside the monitor. */
    private boolean tryGrow(long byteCount, long addedBytes) {
        MemoryBudget.Reservation replaced = null;
        synchronized (this) {
            if (isClosed) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "the request has ended");
            }
            if (usedBytes + byteCount > reservedBytes) {
                long totalBytes = Math.max(usedBytes + byteCount, MIN_RESERVED_BYTES);
                MemoryPool newPool = selectPool(byteCount);
                MemoryBudget.Reservation grown = newPool == pool ? reservation : budget.openReservation(newPool);
                if (totalBytes > getMaxBytes() || !grown.tryResize(totalBytes)) {
                    return false;
                }
                reservedBytes = totalBytes;
                replaced = newPool == pool ? null : replaceReservation(newPool, grown, totalBytes);
            }
            usedBytes += addedBytes;
        }
        if (replaced != null) {
            replaced.close();
        }
        return true;
    }

    private long getMaxBytes() {
        return Math.max(budget.getFractionBytes(MemoryPool.MAX_WORK_FRACTION), MAX_OVERSIZED_BYTES);
    }

    private MemoryBudget.Reservation replaceReservation(
            MemoryPool newPool, MemoryBudget.Reservation newReservation, long byteCount) {
        MemoryBudget.Reservation replaced = reservation;
        pool = newPool;
        reservation = newReservation;
        reservedBytes = byteCount;
        return replaced;
    }

    private synchronized MemoryPool selectPool(long additionalBytes) {
        long totalBytes = usedBytes + additionalBytes;
        boolean isSmall = pool == MemoryPool.SMALL_REQUESTS;
        if ((isSmall || pool == MemoryPool.BATCH_REQUESTS) && totalBytes > MAX_BATCH_BYTES) {
            return MemoryPool.LARGE_REQUESTS;
        }
        return isSmall && totalBytes > computeMaxSmallBytes() ? MemoryPool.BATCH_REQUESTS : pool;
    }

    /**
     * The share is proportional to the free bytes once the pool is half full. Requests of one size therefore stop entering
     * while smaller ones still fit. See journal/K196-long-vectors-in-overload.md.
     */
    private long computeMaxSmallBytes() {
        long limitBytes = budget.getLimitBytes(MemoryPool.SMALL_REQUESTS);
        long freeBytes = limitBytes - budget.getReservedBytes(MemoryPool.SMALL_REQUESTS);
        return Math.min(limitBytes / MIN_SMALL_REQUEST_COUNT, freeBytes / FREE_BYTES_DIVISOR);
    }
}
