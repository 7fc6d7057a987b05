package org.gngtree.cluster.system;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Reserves a fraction of the processor time of searches for some threads below their priority, while one of those is runnable. The
 * reservation is relative to searches, because messages, the kernel and other processes take an unknown part of each core.
 * Thread-safe.
 */
final class BackgroundReservation {
    /** With a half, the transfers of a build took so much of a slow worker that a normal query load overloaded it. */
    static final double BACKGROUND_RATIO = 0.25;

    /** For the threads of builds alone, because the compiler or the transfers can take all of {@link #BACKGROUND_RATIO}. */
    static final double BUILD_RATIO = 1.0 / 3;

    /** The background threads are sampled after this much search time per core. */
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(40);

    /** The unused search time per core that accumulates, which covers a burst of requests. */
    private static final Duration MAX_CREDIT = Duration.ofSeconds(2);

    private static final Duration MAX_DEBT = Duration.ofMillis(200);

    private final int coreCount;
    private final double reservedRatio;
    private final Supplier<Usage> usageSampler;
    private double creditNanos;
    private long unsampledNanos;

    BackgroundReservation(int coreCount, double reservedRatio, Supplier<Usage> usageSampler) {
        this.reservedRatio = reservedRatio;
        this.coreCount = coreCount;
        this.usageSampler = usageSampler;
        creditNanos = (double) coreCount * MAX_CREDIT.toNanos();
    }

    /** Returns whether the background threads have had their reservation, so that searches may run ahead of them. */
    synchronized boolean isSatisfied() {
        return creditNanos > 0;
    }

    /** Records processor time that searches have used, at either priority. */
    synchronized void chargeSearchNanos(long cpuNanos) {
        unsampledNanos += cpuNanos;
        if (unsampledNanos < coreCount * SAMPLE_INTERVAL.toNanos()) {
            return;
        }
        Usage usage = usageSampler.get();
        creditNanos = Math.clamp(
                creditNanos + usage.cpuNanos / reservedRatio + (usage.isRunnable ? -unsampledNanos : unsampledNanos),
                (double) -coreCount * MAX_DEBT.toNanos(),
                (double) coreCount * MAX_CREDIT.toNanos());
        unsampledNanos = 0;
    }

    /** The processor time of the background threads since the previous sample, and whether one runs or waits for a core. */
    record Usage(long cpuNanos, boolean isRunnable) {}
}
