package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/**
 * Divides the heap of one node among the {@link MemoryPool}s. Code reserves bytes before it allocates them. Thread-safe.
 *
 * <p>A reservation fits if its pool stays within its limit and all pools stay within the total, in which each pool counts
 * with at least its guarantee. The only reservation of a pool that is not a cache may exceed both, so every kind of work makes
 * progress. It then takes what the other pools do not use, and the bytes that they hold together never exceed the total. For that rule, a heap
 * below the supported 1 GiB counts as 1 GiB. See journal/K960-total-of-reservations.md.
 *
 * <p>The waiters of a pool are served in order, so small reservations cannot starve a large one. Only a reservation that
 * already holds bytes grows ahead of them.
 *
 * <p>Only a part of the shard cache counts towards the total. It borrows the rest from what the other pools do not use, and returns it
 * as they grow.
 */
public final class MemoryBudget {
    /** The pause between the two checks after which a waiter without a timeout is refused, if only the total excludes it. */
    private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(15);

    private final Scheduler scheduler;
    private final long heapBytes;
    private final Map<MemoryPool, PoolState> pools = new EnumMap<>(MemoryPool.class);

    /** The part of the total that is neither reserved nor guaranteed. Like all state, it is guarded by this object. */
    private long sharedBytes;

    private int waiterCount;

    /** The reservations of {@link #reserveTaskBytes} that hold bytes. */
    private final SequencedSet<Reservation> taskReservations = new LinkedHashSet<>();

    /** The sum of the reservations that count towards the total. */
    private long totalReservedBytes;

    private long buildAndSearchBytes;

    private volatile Runnable reclaimer = () -> {};

    public MemoryBudget(Scheduler scheduler, long heapBytes) {
        this.scheduler = scheduler;
        this.heapBytes = heapBytes;
        sharedBytes = getFractionBytes(MemoryPool.TOTAL_FRACTION);
        for (MemoryPool pool : MemoryPool.values()) {
            PoolState state = new PoolState(pool, heapBytes);
            pools.put(pool, state);
            sharedBytes -= state.guaranteedBytes;
        }
    }

    /** Converts one of the fractions of {@link MemoryPool} to bytes. */
    public long getFractionBytes(double heapFraction) {
        return (long) (heapBytes * heapFraction);
    }

    public long getLimitBytes(MemoryPool pool) {
        return getState(pool).limitBytes;
    }

    public synchronized long getReservedBytes(MemoryPool pool) {
        return getState(pool).reservedBytes;
    }

    /** Returns how many bytes {@link MemoryPool#SHARD_CACHE} may hold now. */
    public long getShardCacheCapacity() {
        return getShardCacheCapacity(MemoryPool.BORROWING_FRACTION);
    }

    /** The same for {@link MemoryPool#SERVING_FRACTION}. */
    public synchronized long getShardCacheCapacity(double heapFraction) {
        PoolState cache = getState(MemoryPool.SHARD_CACHE);
        long manifestBytes = getState(MemoryPool.MANIFEST_CACHE).reservedBytes
                - getFractionBytes(MemoryPool.UNCHARGED_MANIFEST_FRACTION);
        long otherBytes = totalReservedBytes - cache.reservedBytes + Math.max(0, manifestBytes);
        long maxTotalBytes = getFractionBytes(MemoryPool.BORROWING_FRACTION) + buildAndSearchBytes;
        long unusedBytes = Math.min(maxTotalBytes, getFractionBytes(heapFraction)) - otherBytes;
        long ownBytes = Math.clamp(getFreeBytes(MemoryPool.TOTAL_FRACTION), 0, cache.maxChargedBytes);
        return Math.clamp(unusedBytes, ownBytes, cache.limitBytes);
    }

    /** Returns what the pools other than the shard cache leave of {@code heapFraction}. */
    private long getFreeBytes(double heapFraction) {
        return (long) (getSupportedHeapBytes() * heapFraction)
                - totalReservedBytes
                + getState(MemoryPool.SHARD_CACHE).reservedBytes;
    }

    private long getSupportedHeapBytes() {
        return Math.max(heapBytes, MemoryPool.FULL_GUARANTEE_HEAP_BYTES);
    }

    /** Sets the action that shrinks the shard cache to its capacity. It runs before another pool's growth is used, and must not block. */
    public void setReclaimer(Runnable action) {
        reclaimer = action;
    }

    /** Returns a reservation of 0 bytes, for {@link Reservation#tryResize}. */
    public Reservation openReservation(MemoryPool pool) {
        return new Reservation(getState(pool), 0);
    }

    /**
     * Waits until the bytes are reserved. The caller must respect the order of {@link MemoryPool}. That order does not cover a wait for the
     * total, which earlier pools may hold, so a lasting one throws {@link ErrorCode#OVERLOADED}.
     */
    public Reservation reserveBytes(MemoryPool pool, long byteCount) {
        return reserveTaskBytes(pool, byteCount, 0);
    }

    /**
     * Like {@link #reserveBytes(MemoryPool, long)}, for the first reservation of a task that will wait for up to {@code nestedBytes} more in
     * later pools of this node. Beside other such tasks, it is admitted only if the total keeps room for the largest {@code nestedBytes}, so
     * that one of them can always finish. It holds nothing while it waits for them, and that wait has no limit.
     */
    public Reservation reserveTaskBytes(MemoryPool pool, long byteCount, long nestedBytes) {
        Waiter waiter = addWaiter(new Reservation(getState(pool), nestedBytes), byteCount);
        boolean wasStalled = false;
        while (!waiter.grant.isDone() && !new Tasks(scheduler).awaitDone(waiter.grant, STALL_CHECK_INTERVAL)) {
            boolean isStalled = isWaitingForTotal(waiter);
            if (wasStalled && isStalled) {
                refuseWaiter(pool, waiter);
            }
            wasStalled = isStalled;
        }
        return Tasks.joinUnwrapped(waiter.grant);
    }

    private synchronized boolean isWaitingForTotal(Waiter waiter) {
        return !waiter.reservation.hasOtherTasks()
                && waiter.reservation.fitsPool(waiter.byteCount)
                && !waiter.reservation.fitsTotal(waiter.byteCount);
    }

    private void refuseWaiter(MemoryPool pool, Waiter waiter) {
        if (removeWaiter(waiter)) {
            waiter.grant.completeExceptionally(recordRefusal(pool, waiter.byteCount));
            admitWaiters().forEach(Waiter::completeGrant);
        }
    }

    /**
     * Throws {@link ErrorCode#REQUEST_TOO_LARGE} if {@code byteCount} bytes, which {@code work} needs, would endanger the node. A pool admits its
     * only reservation up to the total, so work whose size has no other bound calls this first.
     */
    public void checkAffordable(long byteCount, String work) {
        if (!isAffordable(byteCount)) {
            throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    work + " needs " + byteCount + " bytes of memory for its labels and attributes, and the limit is "
                            + getMaxAffordableBytes()
                            + "; run finalize-upgrade if it is pending and repeat the request, or give the nodes a larger heap");
        }
    }

    public boolean isAffordable(long byteCount) {
        return byteCount <= getMaxAffordableBytes();
    }

    private long getMaxAffordableBytes() {
        return (long) (getSupportedHeapBytes() * MemoryPool.MAX_WORK_FRACTION);
    }

    /** Like {@link #reserveBytes(MemoryPool, long)}, but throws {@link ErrorCode#OVERLOADED} after {@code timeout}. */
    public Reservation reserveBytes(MemoryPool pool, long byteCount, Duration timeout) {
        return Tasks.joinUnwrapped(startReservation(pool, byteCount, timeout));
    }

    /**
     * Like {@link #reserveBytes(MemoryPool, long, Duration)}, without blocking. The caller must not complete the future,
     * and its dependent actions must not block.
     */
    public CompletableFuture<Reservation> startReservation(MemoryPool pool, long byteCount, Duration timeout) {
        Waiter waiter = addWaiter(openReservation(pool), byteCount);
        if (!waiter.grant.isDone()) {
            CompletableFuture<Void> timer =
                    timeout.isPositive() ? scheduler.startTimer(timeout) : CompletableFuture.completedFuture(null);
            timer.thenRun(() -> refuseWaiter(pool, waiter));
            waiter.grant.thenRun(() -> timer.cancel(false));
        }
        return waiter.grant;
    }

    /** Counts that work is refused for lack of {@code byteCount} bytes in {@code pool}, and returns the error to throw. */
    public synchronized ApiException recordRefusal(MemoryPool pool, long byteCount) {
        PoolState state = getState(pool);
        state.refusalCount++;
        return new ApiException(
                ErrorCode.OVERLOADED,
                "a node cannot reserve " + byteCount + " bytes in its memory pool '" + getPoolName(pool)
                        + "', which holds " + state.reservedBytes + "; retry later or on another node");
    }

    /** Returns the current use of each pool. */
    public synchronized List<Usage> listUsage() {
        List<Usage> usage = new ArrayList<>();
        pools.forEach((pool, state) -> usage.add(new Usage(
                getPoolName(pool), state.reservedBytes, state.limitBytes, state.waiters.size(), state.refusalCount)));
        return usage;
    }

    private static String getPoolName(MemoryPool pool) {
        return pool.name().toLowerCase(Locale.ROOT);
    }

    private PoolState getState(MemoryPool pool) {
        return Objects.requireNonNull(pools.get(pool));
    }

    private Waiter addWaiter(Reservation reservation, long byteCount) {
        Waiter waiter = new Waiter(reservation, byteCount, new CompletableFuture<>());
        synchronized (this) {
            if (!waiter.reservation.canResize(byteCount)) {
                waiter.reservation.state.waiters.add(waiter);
                waiterCount++;
                return waiter;
            }
            waiter.reservation.setBytes(byteCount);
        }
        waiter.completeGrant();
        return waiter;
    }

    private synchronized boolean exceedsShardCacheCapacity(double heapFraction) {
        return getState(MemoryPool.SHARD_CACHE).reservedBytes > getShardCacheCapacity(heapFraction);
    }

    private synchronized boolean removeWaiter(Waiter waiter) {
        boolean wasWaiting = waiter.reservation.state.waiters.remove(waiter);
        waiterCount -= wasWaiting ? 1 : 0;
        return wasWaiting;
    }

    /** Reserves the bytes of the waiters that fit now. Later pools go first, because earlier ones depend on them. */
    private synchronized List<Waiter> admitWaiters() {
        if (waiterCount == 0) {
            return List.of();
        }
        List<Waiter> admitted = new ArrayList<>();
        for (PoolState state : List.copyOf(pools.values()).reversed()) {
            while (!state.waiters.isEmpty() && state.waiters.getFirst().fitsLimits()) {
                Waiter waiter = state.waiters.removeFirst();
                waiter.reservation.setBytes(waiter.byteCount);
                waiterCount--;
                admitted.add(waiter);
            }
        }
        return admitted;
    }

    /** Bytes of one pool. No method waits, so two holders that both need more cannot deadlock. Thread-safe. */
    public final class Reservation implements AutoCloseable {
        private final PoolState state;
        private final long nestedBytes;
        private long heldBytes;

        private Reservation(PoolState state, long nestedBytes) {
            this.state = state;
            this.nestedBytes = nestedBytes;
        }

        /** Returns whether {@link #tryResize} would succeed now. */
        public boolean canResize(long byteCount) {
            synchronized (MemoryBudget.this) {
                return byteCount <= heldBytes || ((heldBytes > 0 || state.waiters.isEmpty()) && fitsLimits(byteCount));
            }
        }

        /** Sets the size to {@code byteCount} if that fits, which a smaller size always does. */
        public boolean tryResize(long byteCount) {
            return updateSize(() -> canResize(byteCount) ? byteCount : heldBytes) == byteCount;
        }

        /** Grows to at least {@code byteCount} unless that exceeds the total, for work that has begun and proves larger than its estimate. */
        public boolean tryGrowWithinTotal(long byteCount) {
            return updateSize(() -> fitsTotal(byteCount) ? Math.max(heldBytes, byteCount) : heldBytes) >= byteCount;
        }

        /** Sets the size whatever the limits are, for memory that is already allocated and bounded by its owner. */
        public void forceResize(long byteCount) {
            updateSize(() -> byteCount);
        }

        /** Like {@link #forceResize}, for a size that other threads change concurrently. {@code sizeSupplier} must take no lock. */
        public void followSize(LongSupplier sizeSupplier) {
            updateSize(sizeSupplier);
        }

        /** Releases the bytes above {@code byteCount}. */
        void limitSize(long byteCount) {
            updateSize(() -> Math.min(heldBytes, byteCount));
        }

        @Override
        public void close() {
            forceResize(0);
        }

        private long updateSize(LongSupplier sizeFunction) {
            List<Waiter> admitted;
            long byteCount;
            synchronized (MemoryBudget.this) {
                byteCount = sizeFunction.getAsLong();
                boolean shrinks = byteCount < heldBytes;
                setBytes(byteCount);
                admitted = shrinks ? admitWaiters() : List.of();
            }
            reclaimBorrowedBytes();
            admitted.forEach(Waiter::completeGrant);
            return byteCount;
        }

        private void reclaimBorrowedBytes() {
            // The cache can stay above its borrowing capacity for a whole build, and the frequent reservations of
            // queries must stay cheap.
            double heapFraction = state.isPerQuery ? MemoryPool.SERVING_FRACTION : MemoryPool.BORROWING_FRACTION;
            if (!state.isBorrower && exceedsShardCacheCapacity(heapFraction)) {
                reclaimer.run();
            }
        }

        private boolean fitsLimits(long byteCount) {
            return fitsPool(byteCount) && fitsTotal(hasOtherTasks() ? byteCount + computeMaxNestedBytes() : byteCount);
        }

        private boolean hasOtherTasks() {
            return nestedBytes > 0 && taskReservations.size() > (heldBytes > 0 ? 1 : 0);
        }

        private long computeMaxNestedBytes() {
            return taskReservations.stream().mapToLong(task -> task.nestedBytes).reduce(nestedBytes, Math::max);
        }

        /** Returns whether all pools together stay within the total if this reservation has {@code byteCount} bytes. */
        public boolean fitsTotal(long byteCount) {
            synchronized (MemoryBudget.this) {
                long addedBytes = byteCount - heldBytes;
                boolean isGuaranteedQuery =
                        state.isPerQuery && state.reservedBytes + addedBytes <= state.guaranteedBytes;
                return !state.countsTowardsTotal
                        || addedBytes
                                <= Math.max(
                                        0,
                                        getFreeBytes(
                                                isGuaranteedQuery
                                                        ? MemoryPool.QUERY_TOTAL_FRACTION
                                                        : MemoryPool.TOTAL_FRACTION));
            }
        }

        private boolean fitsPool(long byteCount) {
            long otherBytes = state.reservedBytes - heldBytes;
            return (otherBytes == 0 && !state.isCache)
                    || otherBytes + byteCount <= state.unconditionalBytes
                    || (otherBytes + byteCount <= state.limitBytes
                            && (heldBytes > 0 || otherBytes <= state.admissionBytes)
                            && computeSharedIncrease(byteCount) <= Math.max(0, sharedBytes));
        }

        private long computeSharedIncrease(long byteCount) {
            return state.computeChargedBytes(state.reservedBytes - heldBytes + byteCount)
                    - state.computeChargedBytes(state.reservedBytes);
        }

        private void setBytes(long byteCount) {
            if (byteCount < 0) {
                throw new IllegalArgumentException("byteCount must not be negative, got " + byteCount);
            }
            if (state.countsTowardsTotal) {
                sharedBytes -= computeSharedIncrease(byteCount);
                totalReservedBytes += byteCount - heldBytes;
            }
            if (nestedBytes > 0 && byteCount > 0) {
                taskReservations.add(this);
            } else if (nestedBytes > 0) {
                taskReservations.remove(this);
            }
            buildAndSearchBytes += state.isBuildOrSearch ? byteCount - heldBytes : 0;
            state.reservedBytes += byteCount - heldBytes;
            heldBytes = byteCount;
        }
    }

    /** The state of one pool. {@code refusalCount} is cumulative. */
    public record Usage(String poolName, long reservedBytes, long limitBytes, int waiterCount, long refusalCount) {}

    private record Waiter(Reservation reservation, long byteCount, CompletableFuture<Reservation> grant) {
        boolean fitsLimits() {
            return reservation.fitsLimits(byteCount);
        }

        /** Runs the dependent actions, so it is called outside the monitor. */
        void completeGrant() {
            reservation.reclaimBorrowedBytes();
            grant.complete(reservation);
        }
    }

    private static final class PoolState {
        private final long limitBytes;
        private final long admissionBytes;
        private final long guaranteedBytes;
        private final long unconditionalBytes;
        private final long maxChargedBytes;
        private final boolean isCache;
        private final boolean isBorrower;
        private final boolean isPerQuery;
        private final boolean isBuildOrSearch;
        private final boolean countsTowardsTotal;
        private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();

        private long reservedBytes;
        private long refusalCount;

        PoolState(MemoryPool pool, long heapBytes) {
            limitBytes = pool.computeLimitBytes(heapBytes);
            admissionBytes = pool.computeAdmissionBytes(heapBytes);
            guaranteedBytes = pool.computeGuaranteedBytes(heapBytes);
            unconditionalBytes = pool.computeUnconditionalBytes(heapBytes);
            isCache = pool.isCache();
            isPerQuery = pool.isPerQuery();
            isBuildOrSearch = pool.isBuildOrSearch();
            countsTowardsTotal = pool != MemoryPool.MANIFEST_CACHE;
            isBorrower = pool == MemoryPool.SHARD_CACHE;
            maxChargedBytes = isBorrower ? (long) (heapBytes * MemoryPool.OWN_SHARD_CACHE_FRACTION) : Long.MAX_VALUE;
        }

        /** Returns how much of the total the pool takes if it holds {@code byteCount}. */
        long computeChargedBytes(long byteCount) {
            return Math.clamp(byteCount, guaranteedBytes, maxChargedBytes);
        }
    }
}
