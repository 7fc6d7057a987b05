package org.gngtree.core.local;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Runs batches of independent tasks on an executor, which it owns. */
final class TaskPool implements AutoCloseable {
    private final ExecutorService executor;

    TaskPool(ExecutorService executor) {
        this.executor = executor;
    }

    /** Returns the results in the order of {@code inputs}. After a failure, tasks that have not started are cancelled. */
    <T, R> List<R> mapAll(List<T> inputs, Task<T, R> task) throws IOException {
        return awaitAll(
                inputs.stream().map(input -> startTask(() -> task.apply(input))).toList());
    }

    <R> Future<R> startTask(Callable<R> task) {
        return executor.submit(task);
    }

    /** Like {@link #mapAll}, for the results of {@link #startTask}. */
    static <R> List<R> awaitAll(List<Future<R>> futures) throws IOException {
        try {
            List<R> results = new ArrayList<>();
            for (Future<R> future : futures) {
                results.add(future.get());
            }
            return results;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for a task");
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof IOException cause) {
                throw cause;
            }
            if (exception.getCause() instanceof Error cause) {
                throw cause;
            }
            throw new IllegalStateException("a task failed: " + exception.getCause(), exception);
        } finally {
            futures.forEach(future -> future.cancel(false));
        }
    }

    /** Waits for the running tasks. */
    @Override
    public void close() {
        executor.close();
    }

    /** A function that may read or write files. */
    @FunctionalInterface
    interface Task<T, R> {
        R apply(T input) throws IOException;
    }
}
