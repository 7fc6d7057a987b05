package org.gngtree.cluster.system;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Reserves processor time for the threads below the priority of searches: while one of them is runnable, queries and their messages may
 * use {@link #QUERY_RATIO} times as much as they do. Beyond that, a search waits before its next slice, unless a core is free or its
 * class has used less than an equal part. The reservation is relative, because the kernel, a network tunnel and the host take an
 * unknown part of each core. Thread-safe. See journal/build-floor.md.
 */
final class BackgroundReservation {
    static final double QUERY_RATIO = 2;

    /**
     * The ratio for the optimizing compiler, which is that of their scheduling weights. A restarted worker compiles for seconds while it may
     * already substitute for the next one. See journal/K951-rolling-restart-regression.md.
     */
    static final double COMPILER_QUERY_RATIO = 5;

    /** Queries earn the unused part of this share of the cores in any case, because other processes can starve the background threads. */
    static final double MIN_QUERY_SHARE = 0.25;

    /** The unused query time per core that accumulates, which covers a burst of requests. */
    static final Duration MAX_CREDIT = Duration.ofSeconds(2);

    /** Per core. It bounds the wait of a search. */
    private static final Duration MAX_DEBT = Duration.ofMillis(120);

    static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(20);

    /** A core is idle for up to this long if the background threads run out of work while searches wait. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final int coreCount;
    private final LongSupplier clock;
    private final Supplier<Usage> usageSampler;

    /** Cheaper than a sample: whether any of the threads that the last one found runnable still is. */
    private final BooleanSupplier isStillRunnable;

    /** The slices of a class start in arrival order, and only the first one polls. */
    private final Map<SearchClass, Semaphore> startPermits = new EnumMap<>(SearchClass.class);

    /** Only search threads take it. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Condition sliceEnd = lock.newCondition();
    private final Map<SearchClass, Double> classCreditNanos = new EnumMap<>(SearchClass.class);
    private double creditNanos;
    private long sampleNanoTime;
    private int runnableCount;
    private int sliceCount;

    BackgroundReservation(
            int coreCount, LongSupplier clock, Supplier<Usage> usageSampler, BooleanSupplier isStillRunnable) {
        this.coreCount = coreCount;
        this.clock = clock;
        this.usageSampler = usageSampler;
        this.isStillRunnable = isStillRunnable;
        sampleNanoTime = clock.getAsLong();
        creditNanos = (double) coreCount * MAX_CREDIT.toNanos();
        for (SearchClass searchClass : SearchClass.values()) {
            classCreditNanos.put(searchClass, creditNanos);
            startPermits.put(searchClass, new Semaphore(1, /* fair= */ true));
        }
    }

    /** Runs {@code slice} on the calling thread as soon as the reservation allows. */
    <T> T runSlice(SearchClass searchClass, Supplier<T> slice) {
        awaitStart(searchClass);
        try {
            return slice.get();
        } finally {
            lock.lock();
            try {
                sliceCount--;
                sliceEnd.signalAll();
            } finally {
                lock.unlock();
            }
        }
    }

    private void awaitStart(SearchClass searchClass) {
        Semaphore permit = Objects.requireNonNull(startPermits.get(searchClass));
        permit.acquireUninterruptibly();
        lock.lock();
        try {
            while (!canStartSlice(searchClass)) {
                var _ = sliceEnd.awaitNanos(POLL_INTERVAL.toNanos());
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        } finally {
            sliceCount++;
            lock.unlock();
            permit.release();
        }
    }

    /** Requires {@link #lock}, unless only one thread uses this object. */
    boolean canStartSlice(SearchClass searchClass) {
        // No sample is needed before queries can have used up the credit.
        if (clock.getAsLong() - sampleNanoTime
                        >= Math.max((double) MIN_SAMPLE_INTERVAL.toNanos(), creditNanos / coreCount)
                || (!isAllowed(searchClass) && !isStillRunnable.getAsBoolean())) {
            updateCredits();
        }
        return isAllowed(searchClass);
    }

    private boolean isAllowed(SearchClass searchClass) {
        return creditNanos > 0
                || runnableCount == 0
                || sliceCount + runnableCount < coreCount
                || Objects.requireNonNull(classCreditNanos.get(searchClass)) > 0;
    }

    private void updateCredits() {
        long elapsedNanos = clock.getAsLong() - sampleNanoTime;
        sampleNanoTime += elapsedNanos;
        Usage usage = usageSampler.get();
        runnableCount = usage.background.runnableCount();
        creditNanos = addCredit(creditNanos, 1, usage, usage.queries.totalNanos(), elapsedNanos);
        classCreditNanos.replaceAll((searchClass, credit) -> addCredit(
                credit, classCreditNanos.size(), usage, usage.queries.getClassNanos(searchClass), elapsedNanos));
    }

    /** Returns the new credit of one of {@code partCount} equal parts of the queries' entitlement. */
    private double addCredit(double credit, int partCount, Usage usage, long usedNanos, long elapsedNanos) {
        long chargedNanos = runnableCount > 0 ? usedNanos : 0;
        double minNanos = MIN_QUERY_SHARE * coreCount * elapsedNanos / partCount;
        double entitledNanos =
                QUERY_RATIO * usage.background.cpuNanos() + COMPILER_QUERY_RATIO * usage.background.compilerNanos();
        double earnedNanos = Math.max(entitledNanos / partCount, chargedNanos < minNanos ? minNanos : 0);
        return Math.clamp(
                credit + earnedNanos - chargedNanos,
                (double) -coreCount * MAX_DEBT.toNanos(),
                (double) coreCount * MAX_CREDIT.toNanos());
    }

    /** The use of the processors since the previous sample. */
    record Usage(BackgroundThreads.Usage background, QueryThreads.Usage queries) {}
}
