package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Tells a worker that is slow because it computes from one that waits for a faulty disk, link or host. Moving the work of a busy worker
 * costs its substitutes many times as much, and makes them busy too. See journal/busy-workers.md. Thread-safe.
 */
public final class ProcessorLoad {
    /** The kernel and a network tunnel can take the rest of a saturated core. */
    private static final double BUSY_SHARE = 0.6;

    private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(500);

    /** A search that has shown no progress for this long is probably blocked, whatever the other threads do. */
    private static final Duration MAX_BUSY_DELAY = Duration.ofSeconds(4);

    private final Scheduler scheduler;
    private long sampleNanoTime;
    private double sampleCpuSeconds;
    private boolean isBusy;

    public ProcessorLoad(Scheduler scheduler) {
        this.scheduler = scheduler;
        sampleNanoTime = scheduler.getNanoTime();
        sampleCpuSeconds = scheduler.getProcessorUsage().cpuSeconds();
    }

    /** Returns whether this process used most of its cores between the last two samples, and takes a sample if one is due. */
    public synchronized boolean isBusy() {
        long elapsedNanos = scheduler.getNanoTime() - sampleNanoTime;
        if (elapsedNanos >= MIN_SAMPLE_INTERVAL.toNanos()) {
            double cpuSeconds = scheduler.getProcessorUsage().cpuSeconds();
            isBusy = cpuSeconds - sampleCpuSeconds > BUSY_SHARE * scheduler.getCoreCount() * elapsedNanos / 1e9;
            sampleNanoTime += elapsedNanos;
            sampleCpuSeconds = cpuSeconds;
        }
        return isBusy;
    }

    /** Returns {@code isProgressing} for a search that starts now, extended by the time in which it may be waiting for a busy core. */
    public BooleanSupplier tolerateBusyDelay(BooleanSupplier isProgressing) {
        long startNanoTime = scheduler.getNanoTime();
        // Keeps the samples recent, since progress checks are rare.
        var _ = isBusy();
        return () -> isProgressing.getAsBoolean()
                || (isBusy() && scheduler.getNanoTime() - startNanoTime < MAX_BUSY_DELAY.toNanos());
    }
}
