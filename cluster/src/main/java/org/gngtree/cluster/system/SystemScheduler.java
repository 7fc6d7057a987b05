package org.gngtree.cluster.system;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * The production scheduler: the system clock, virtual threads and one platform thread pool per work class. An exception
 * that ends a thread goes to the default uncaught exception handler of the process.
 *
 * <p>Searches run ahead of builds, and wait between their slices while the {@link BackgroundReservation} requires it.
 */
public final class SystemScheduler implements Scheduler, AutoCloseable {
    /** More threads than cores overlap reads of rows that are not cached. */
    private static final int EXTRA_QUERY_THREAD_COUNT = 7;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final int coreCount;
    private final SecureRandom random = new SecureRandom();
    private final ThreadFactory virtualThreads =
            Thread.ofVirtual().name("task-", 0).factory();
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, createThreadFactory("timer"));
    private final BackgroundReservation backgroundReservation;
    private final ExecutorService queryPool;
    private final ExecutorService expensiveQueryPool;
    private final ExecutorService batchQueryPool;
    private final ExecutorService mergePool;
    private final ExecutorService urgentPool = Executors.newCachedThreadPool(createThreadFactory("urgent"));
    private final ExecutorService diskPool =
            Executors.newFixedThreadPool(DISK_THREAD_COUNT, createThreadFactory("disk"));
    private final ExecutorService sourcePool =
            Executors.newCachedThreadPool(createLowPriorityFactory("source", ThreadPriority::lowerToBackground));
    private final ExecutorService catalogPool = Executors.newCachedThreadPool(createThreadFactory("catalog"));
    private final ExecutorService backgroundPool;
    private long usageNanoTime = System.nanoTime();
    private double idleSeconds;

    public SystemScheduler() {
        this(Runtime.getRuntime().availableProcessors());
    }

    SystemScheduler(int coreCount) {
        this.coreCount = coreCount;
        BackgroundThreads backgroundThreads = ThreadPriority.getBackgroundThreads();
        QueryThreads queryThreads = new QueryThreads();
        backgroundReservation = new BackgroundReservation(
                coreCount,
                System::nanoTime,
                () -> new BackgroundReservation.Usage(backgroundThreads.sampleUsage(), queryThreads.sampleUsage()),
                backgroundThreads::isStillRunnable);
        int threadCount = coreCount + EXTRA_QUERY_THREAD_COUNT;
        queryPool = Executors.newFixedThreadPool(threadCount, createThreadFactory(SearchClass.CHEAP.threadName));
        expensiveQueryPool =
                Executors.newFixedThreadPool(threadCount, createThreadFactory(SearchClass.EXPENSIVE.threadName));
        batchQueryPool = Executors.newFixedThreadPool(
                threadCount, createLowPriorityFactory(SearchClass.BATCH.threadName, ThreadPriority::lowerToBatchQuery));
        mergePool = Executors.newFixedThreadPool(
                threadCount, createThreadFactory(SearchClass.EXPENSIVE.threadName + "-merge"));
        // The extra thread computes while another waits for a direct read or write.
        backgroundPool = Executors.newFixedThreadPool(
                coreCount + 1, createLowPriorityFactory("background", ThreadPriority::lowerToBackground));
        timer.setRemoveOnCancelPolicy(true);
        timer.prestartCoreThread();
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getRandomLong() {
        return random.nextLong();
    }

    @Override
    public int getCoreCount() {
        return coreCount;
    }

    @Override
    public synchronized ProcessorUsage getProcessorUsage() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long nanoTime = System.nanoTime();
        // The load is the mean since the previous call, or negative if it is unknown.
        double load = system.getCpuLoad();
        idleSeconds += load >= 0 ? (1 - load) * (nanoTime - usageNanoTime) / 1e9 : 0;
        usageNanoTime = nanoTime;
        return new ProcessorUsage(system.getProcessCpuTime() / 1e9, idleSeconds);
    }

    @Override
    public long getThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public void startThread(Runnable task) {
        virtualThreads.newThread(task).start();
    }

    @Override
    public void startUrgentThread(Runnable task) {
        urgentPool.execute(task);
    }

    @Override
    public CompletableFuture<Void> startTimer(Duration delay) {
        CompletableFuture<Void> expiry = new CompletableFuture<>();
        Future<?> scheduled =
                timer.schedule(() -> expiry.complete(null), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
        expiry.whenComplete((_, _) -> scheduled.cancel(false));
        return expiry;
    }

    @Override
    public <T> T runWork(WorkClass workClass, Work<T> work) {
        return submitWork(workClass, work).join().getOrThrow();
    }

    @Override
    public <T> CompletableFuture<T> startWork(WorkClass workClass, Work<T> work) {
        return submitWork(workClass, work).thenApply(Outcome::getOrThrow);
    }

    private <T> CompletableFuture<Outcome<T>> submitWork(WorkClass workClass, Work<T> work) {
        return switch (workClass) {
            case QUERY -> submitSlice(queryPool, SearchClass.CHEAP, work);
            case EXPENSIVE_QUERY -> submitSlice(expensiveQueryPool, SearchClass.EXPENSIVE, work);
            case BATCH_QUERY -> leaveLowPriority(submitSlice(batchQueryPool, SearchClass.BATCH, work));
            case MERGE -> submitSlice(mergePool, SearchClass.EXPENSIVE, work);
            case DISK -> CompletableFuture.supplyAsync(() -> Outcome.capture(work), diskPool);
            case CATALOG, MANIFEST, UPLOAD -> CompletableFuture.supplyAsync(() -> Outcome.capture(work), catalogPool);
            case BACKGROUND -> submitAtLowPriority(backgroundPool, work);
            case SOURCE, SCRUB -> submitAtLowPriority(sourcePool, work);
        };
    }

    private <T> CompletableFuture<Outcome<T>> submitSlice(ExecutorService pool, SearchClass searchClass, Work<T> work) {
        return CompletableFuture.supplyAsync(
                () -> backgroundReservation.runSlice(searchClass, () -> Outcome.capture(work)), pool);
    }

    private <T> CompletableFuture<Outcome<T>> submitAtLowPriority(ExecutorService pool, Work<T> work) {
        return leaveLowPriority(CompletableFuture.supplyAsync(() -> Outcome.capture(work), pool));
    }

    /** A dependent action can start a thread, which inherits the priority of its creator, so the timer thread runs those actions. */
    private <T> CompletableFuture<T> leaveLowPriority(CompletableFuture<T> future) {
        return future.thenApplyAsync(Function.identity(), timer);
    }

    /** Stops the pools after their queued work, and discards the timers. */
    @Override
    public void close() {
        queryPool.close();
        expensiveQueryPool.close();
        batchQueryPool.close();
        mergePool.close();
        urgentPool.shutdownNow();
        diskPool.close();
        catalogPool.close();
        backgroundPool.close();
        sourcePool.shutdownNow();
        timer.shutdownNow();
    }

    private static ThreadFactory createThreadFactory(String name) {
        return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    }

    private static ThreadFactory createLowPriorityFactory(String name, Runnable priorityChange) {
        ThreadFactory factory = createThreadFactory(name);
        return task -> factory.newThread(() -> {
            priorityChange.run();
            task.run();
        });
    }

    /** Carries a failure as a value, because a future would wrap or unwrap some exception types. */
    @FunctionalInterface
    private interface Outcome<T> {
        T getOrThrow();

        static <T> Outcome<T> capture(Work<T> work) {
            try {
                T result = work.run();
                return () -> result;
            } catch (IOException exception) {
                return () -> {
                    throw new UncheckedIOException(exception);
                };
            } catch (RuntimeException | Error failure) {
                return () -> {
                    throw failure;
                };
            }
        }
    }
}
