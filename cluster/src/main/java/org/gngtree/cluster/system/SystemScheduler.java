package org.gngtree.cluster.system;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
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
 */
public final class SystemScheduler implements Scheduler, AutoCloseable {
    private static final int DISK_THREAD_COUNT = 16;

    /** More threads than cores let a short query overtake a long one and overlap reads of rows that are not cached. */
    private static final int EXTRA_QUERY_THREAD_COUNT = 7;

    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final SecureRandom random = new SecureRandom();
    private final ThreadFactory virtualThreads =
            Thread.ofVirtual().name("task-", 0).factory();
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, createThreadFactory("timer"));
    private final ExecutorService queryPool =
            Executors.newFixedThreadPool(coreCount + EXTRA_QUERY_THREAD_COUNT, createThreadFactory("query"));
    private final ExecutorService diskPool =
            Executors.newFixedThreadPool(DISK_THREAD_COUNT, createThreadFactory("disk"));
    private final ExecutorService sourcePool = Executors.newCachedThreadPool(createLowPriorityFactory("source"));
    private final ExecutorService backgroundPool;
    private long usageNanoTime = System.nanoTime();
    private double idleSeconds;

    public SystemScheduler() {
        // The extra thread computes while another waits for a direct read or write.
        backgroundPool = Executors.newFixedThreadPool(coreCount + 1, createLowPriorityFactory("background"));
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
    public void startThread(Runnable task) {
        virtualThreads.newThread(task).start();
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
            case QUERY -> CompletableFuture.supplyAsync(() -> Outcome.capture(work), queryPool);
            case DISK -> CompletableFuture.supplyAsync(() -> Outcome.capture(work), diskPool);
            // Waking a virtual thread can start a carrier thread, which inherits the priority of the waker.
            // The timer thread therefore wakes the caller.
            case BACKGROUND, SOURCE ->
                CompletableFuture.supplyAsync(
                                () -> Outcome.capture(work),
                                workClass == WorkClass.SOURCE ? sourcePool : backgroundPool)
                        .thenApplyAsync(Function.identity(), timer);
        };
    }

    /** Stops the pools after their queued work, and discards the timers. */
    @Override
    public void close() {
        queryPool.close();
        diskPool.close();
        backgroundPool.close();
        sourcePool.shutdownNow();
        timer.shutdownNow();
    }

    private static ThreadFactory createThreadFactory(String name) {
        return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    }

    private static ThreadFactory createLowPriorityFactory(String name) {
        ThreadFactory factory = createThreadFactory(name);
        return task -> factory.newThread(() -> {
            ThreadPriority.minimizePriority();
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
