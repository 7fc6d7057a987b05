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

    /** The cores are saturated if this process leaves less than this share of them unused, or the machine has less idle time. */
    private static final double MAX_SATURATED_IDLE_SHARE = 0.1;

    /** A process that gets less waits for a device or is starved by others. The kernel and a tunnel can take most of a core during a shuffle. */
    private static final double MIN_WORKING_SHARE = 0.25;

    private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(500);

    /** A search that has shown no progress for this long is probably blocked, whatever the other threads do. */
    private static final Duration MAX_BUSY_DELAY = Duration.ofSeconds(4);

    private final Scheduler scheduler;
    private long sampleNanoTime;
    private Scheduler.ProcessorUsage sample;
    private double usedShare;
    private double idleShare;

    public ProcessorLoad(Scheduler scheduler) {
        this.scheduler = scheduler;
        sampleNanoTime = scheduler.getNanoTime();
        sample = scheduler.getProcessorUsage();
    }

    /** Returns whether this process used most of its cores between the last two samples, and takes a sample if one is due. */
    public synchronized boolean isBusy() {
        updateSample();
        return usedShare > BUSY_SHARE;
    }

    /** Returns whether this process did enough work between the last two samples to delay its other threads at times. */
    public synchronized boolean isWorking() {
        updateSample();
        return usedShare > MIN_WORKING_SHARE;
    }

    /** Returns whether the cores limited this process between the last two samples, in which case its disk and link did not. */
    public synchronized boolean isSaturated() {
        return isWorking() && Math.min(1 - usedShare, idleShare) < MAX_SATURATED_IDLE_SHARE;
    }

    private void updateSample() {
        long elapsedNanos = scheduler.getNanoTime() - sampleNanoTime;
        if (elapsedNanos >= MIN_SAMPLE_INTERVAL.toNanos()) {
            Scheduler.ProcessorUsage usage = scheduler.getProcessorUsage();
            double elapsedSeconds = elapsedNanos / 1e9;
            usedShare = (usage.cpuSeconds() - sample.cpuSeconds()) / elapsedSeconds / scheduler.getCoreCount();
            idleShare = (usage.idleSeconds() - sample.idleSeconds()) / elapsedSeconds;
            sampleNanoTime += elapsedNanos;
            sample = usage;
        }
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
