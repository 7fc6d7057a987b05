package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.Optional;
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

    /** A request that is alone in a smaller pool can grow to this size, which covers the largest answer. */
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
     * the request holds nothing in the required pool. Reserving the expected cost first refuses a request before its work.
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
                if (totalBytes > Math.max(budget.getLimitBytes(newPool), MAX_OVERSIZED_BYTES)
                        || !grown.tryResize(totalBytes)) {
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
