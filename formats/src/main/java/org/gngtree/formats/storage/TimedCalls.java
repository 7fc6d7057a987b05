package org.gngtree.formats.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the system calls of one directory on its own threads while the caller waits with a timeout, because a call on a hung
 * mount cannot be interrupted. If all threads are blocked, a probe on one further thread tells whether the directory has
 * recovered, and new threads then replace the blocked ones. See journal/K30-hung-import-directory.md.
 */
final class TimedCalls {
    private static final int THREAD_COUNT = 16;
    private static final int PROBE_TIMEOUT_DIVISOR = 4;
    private static final ThreadFactory THREAD_FACTORY =
            Thread.ofPlatform().daemon().name("shared-directory-", 0).factory();

    private final Duration timeout;
    private final AtomicInteger runningCount = new AtomicInteger();
    private volatile ThreadPoolExecutor executor = createExecutor();
    private long nextProbeNanos = System.nanoTime();

    TimedCalls(Duration timeout) {
        this.timeout = timeout;
    }

    /** {@code probe} must block if {@code operation} would, and must hold no large buffer. */
    <T> T call(Path path, Callable<T> operation, Callable<?> probe) throws IOException {
        try {
            while (true) {
                ThreadPoolExecutor usedExecutor = executor;
                FutureTask<T> task = createTask(operation);
                usedExecutor.execute(task);
                try {
                    return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException exception) {
                    boolean wasQueued = usedExecutor.remove(task);
                    if (!wasQueued || !replaceExecutor(usedExecutor, probe)) {
                        throw new SourceException(
                                path + ": the file system did not respond within " + timeout.toSeconds() + " s");
                    }
                }
            }
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(path + ": the read was interrupted");
        }
    }

    /** Returns whether {@code blockedExecutor} has been replaced. Its threads end if their calls ever return. */
    private synchronized boolean replaceExecutor(ThreadPoolExecutor blockedExecutor, Callable<?> probe)
            throws InterruptedException {
        if (executor.equals(blockedExecutor) && System.nanoTime() - nextProbeNanos >= 0) {
            // The interval grows with the blocked threads, so their number grows only with the square root of the time.
            nextProbeNanos =
                    System.nanoTime() + timeout.toNanos() * Math.max(1, runningCount.get() / (2 * THREAD_COUNT));
            Thread thread = THREAD_FACTORY.newThread(createTask(probe));
            thread.start();
            if (thread.join(timeout.dividedBy(PROBE_TIMEOUT_DIVISOR))) {
                executor = createExecutor();
            }
        }
        return !executor.equals(blockedExecutor);
    }

    private <T> FutureTask<T> createTask(Callable<T> operation) {
        return new FutureTask<>(() -> {
            runningCount.incrementAndGet();
            try {
                return operation.call();
            } finally {
                runningCount.decrementAndGet();
            }
        });
    }

    private static ThreadPoolExecutor createExecutor() {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                THREAD_COUNT, THREAD_COUNT, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), THREAD_FACTORY);
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
