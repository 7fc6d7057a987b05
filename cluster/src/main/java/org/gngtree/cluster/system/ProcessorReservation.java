package org.gngtree.cluster.system;

import java.time.Duration;
import java.util.function.LongSupplier;

/** A token bucket of processor time: the share of all cores that a work class may use ahead of builds. Thread-safe. */
final class ProcessorReservation {
    /** Unused time accumulates for this long, which covers a burst of requests. */
    private static final Duration SAVING_PERIOD = Duration.ofSeconds(10);

    /** The debt is limited, so that the time used while no other class needed it does not count later. */
    private static final Duration DEBT_PERIOD = Duration.ofMillis(200);

    private final LongSupplier clock;
    private final double reservedCores;
    private double creditNanos;
    private long updateNanoTime;

    ProcessorReservation(double reservedCores, LongSupplier clock) {
        this.reservedCores = reservedCores;
        this.clock = clock;
        updateNanoTime = clock.getAsLong() - SAVING_PERIOD.toNanos();
    }

    synchronized boolean hasCredit() {
        chargeNanos(0);
        return creditNanos > 0;
    }

    /** Records processor time that the class has used, at either priority. */
    synchronized void chargeNanos(long cpuNanos) {
        long nanoTime = clock.getAsLong();
        creditNanos = Math.clamp(
                creditNanos + reservedCores * (nanoTime - updateNanoTime) - cpuNanos,
                -reservedCores * DEBT_PERIOD.toNanos(),
                reservedCores * SAVING_PERIOD.toNanos());
        updateNanoTime = nanoTime;
    }
}
