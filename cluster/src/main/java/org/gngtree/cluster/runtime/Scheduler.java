package org.gngtree.cluster.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The only source of time, threads and randomness for cluster logic, so that a simulator can replace all three.
 *
 * <p>Cluster logic is blocking code on virtual threads. It may block on {@link CompletableFuture#join}, on untimed
 * {@code java.util.concurrent} locks and on this interface, but never while it holds a monitor.
 */
public interface Scheduler {
    /** The number of threads of {@link WorkClass#DISK}. */
    int DISK_THREAD_COUNT = 16;

    /** Returns monotonic time. All timeouts use it, so a wall clock jump has no effect on them. */
    long getNanoTime();

    /** Returns wall clock time, which is used only for reporting and for cron schedules. */
    long getEpochMillis();

    /** Outside a simulation the value is cryptographically strong, since tokens are made of it. */
    long getRandomLong();

    /** Returns how many tasks of one {@link WorkClass} can use a processor at the same time. */
    int getCoreCount();

    /** Returns cumulative figures. */
    ProcessorUsage getProcessorUsage();

    /** Returns the processor time of the calling thread, which must run a unit of work. Only differences are meaningful. */
    default long getThreadCpuNanos() {
        return getNanoTime();
    }

    /** Runs {@code task} on a new virtual thread. */
    void startThread(Runnable task);

    /** Like {@link #startThread}, for one of few tasks that must not wait behind virtual threads, which are not preempted. */
    default void startUrgentThread(Runnable task) {
        startThread(task);
    }

    /** Returns a future that completes after {@code delay}. Cancelling it releases the timer. */
    CompletableFuture<Void> startTimer(Duration delay);

    /**
     * Runs processor-bound or disk-bound work off the virtual thread scheduler and waits for it. The work must not
     * call this method or, except as {@link WorkClass#SOURCE}, wait for the network.
     * Its unchecked exceptions are rethrown unchanged.
     *
     * @throws UncheckedIOException if the work throws {@link IOException}
     */
    <T> T runWork(WorkClass workClass, Work<T> work);

    /** Like {@link #runWork}, without waiting. Dependent actions of the future must not block. */
    default <T> CompletableFuture<T> startWork(WorkClass workClass, Work<T> work) {
        return new Tasks(this).forkTask(() -> runWork(workClass, work));
    }

    /** Selects the thread pool of a unit of work, and its share of the processors. Control traffic needs none and precedes all. */
    enum WorkClass {
        /** Cheap searches and the reads that they need. */
        QUERY,
        /** Searches that have proved expensive, and the loading of shards for searches. */
        EXPENSIVE_QUERY,
        /** The searches of large batches: a share of their own, at a priority between that of other searches and that of builds. */
        BATCH_QUERY,
        /** Decoding manifests: normal priority, one thread per call, so that hung reads cannot block it. */
        MANIFEST,
        /** Validating uploaded rows and encoding uploaded labels: like {@link #MANIFEST}. */
        UPLOAD,
        /** Merging large answers: the share of {@link #EXPENSIVE_QUERY}, on threads that never read the disk. */
        MERGE,
        /** Building, importing and verifying: one thread more than cores. */
        BACKGROUND,
        /** File reads, writes and fsync that mostly wait for the device: many threads. */
        DISK,
        /** Reading and parsing import sources, which may stall: the priority of {@link #BACKGROUND}, one thread per call. */
        SOURCE,
        /** Scrubbing: like {@link #SOURCE}, so that hung reads of other work cannot block it. */
        SCRUB,
        /** Encoding and decoding catalog snapshots, for which heartbeats wait: normal priority, one thread per call. */
        CATALOG
    }

    /** The processor time of this process, and the idle time of the machine averaged over its processors. */
    record ProcessorUsage(double cpuSeconds, double idleSeconds) {}

    /** A unit of work. */
    @FunctionalInterface
    interface Work<T> {
        T run() throws IOException;
    }
}
