package org.gngtree.server;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds carrier threads while no virtual thread can start. A virtual thread that initializes a class keeps its carrier while it waits for a
 * lock. If all carriers are in that state, and the lock depends on another virtual thread, the process is deadlocked. See
 * journal/K950-pinned-carriers.md.
 */
final class CarrierWatchdog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CarrierWatchdog.class);

    /** The scheduler refuses a parallelism above its pool size, which is at least this. */
    private static final int MAX_PARALLELISM = 256;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final int normalParallelism = scheduler.getParallelism();
    private final Duration timeout;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("carrier-watchdog").unstarted(this::runProbes);

    private CarrierWatchdog(Duration timeout) {
        this.timeout = timeout;
    }

    /** Starts a watchdog that adds one carrier for each {@code timeout} in which a new virtual thread has not run. */
    static CarrierWatchdog startWatchdog(Duration timeout) {
        CarrierWatchdog watchdog = new CarrierWatchdog(timeout);
        watchdog.thread.start();
        return watchdog;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void runProbes() {
        try {
            while (true) {
                // The submission of the next probe starts an added carrier.
                if (!Thread.startVirtualThread(() -> {}).join(timeout)) {
                    scheduler.setParallelism(
                            Math.min(scheduler.getParallelism() + 1, Math.max(normalParallelism, MAX_PARALLELISM)));
                    continue;
                }
                Thread.sleep(timeout);
                if (scheduler.getParallelism() > normalParallelism) {
                    scheduler.setParallelism(normalParallelism);
                    // Logging can load a class, so it must not precede the end of the deadlock.
                    LOG.warn(
                            "No virtual thread could start for {} ms, so carrier threads were added",
                            timeout.toMillis());
                }
            }
        } catch (InterruptedException _) {
            scheduler.setParallelism(normalParallelism);
        }
    }
}
