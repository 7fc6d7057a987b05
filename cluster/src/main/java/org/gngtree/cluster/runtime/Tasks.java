package org.gngtree.cluster.runtime;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking concurrency primitives on top of a {@link Scheduler}. */
public final class Tasks {
    private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);

    private final Scheduler scheduler;

    public Tasks(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void sleep(Duration duration) {
        scheduler.startTimer(duration).join();
    }

    /** Returns the monotonic time since {@code startNanoTime}. */
    public Duration getElapsed(long startNanoTime) {
        return Duration.ofNanos(scheduler.getNanoTime() - startNanoTime);
    }

    /** Returns whether more than {@code duration} has passed since {@code startNanoTime}. */
    public boolean hasElapsed(long startNanoTime, Duration duration) {
        return scheduler.getNanoTime() - startNanoTime > duration.toNanos();
    }

    /** Like {@link #forkTask}, with {@link Scheduler#startUrgentThread}. */
    public <T> CompletableFuture<T> forkUrgentTask(Supplier<T> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        scheduler.startUrgentThread(() -> completeFrom(future, task));
        return future;
    }

    /** Runs {@code task} on a new thread. */
    public <T> CompletableFuture<T> forkTask(Supplier<T> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        scheduler.startThread(() -> completeFrom(future, task));
        return future;
    }

    /** Waits until {@code future} is done or {@code timeout} has passed, and returns whether it is done. */
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        if (!future.isDone()) {
            CompletableFuture<Void> timer = scheduler.startTimer(timeout);
            CompletableFuture.anyOf(future, timer).exceptionally(error -> true).join();
            timer.cancel(false);
        }
        return future.isDone();
    }

    /** Applies {@code function} to all inputs on up to {@code concurrency} threads, and stops at the first failure. */
    public <I, R> List<R> mapParallel(List<I> inputs, int concurrency, Function<I, R> function) {
        List<R> results = new ArrayList<>(Collections.nCopies(inputs.size(), null));
        AtomicInteger nextIndex = new AtomicInteger();
        CompletableFuture<?>[] threads = new CompletableFuture<?>[Math.min(concurrency, inputs.size())];
        Arrays.setAll(
                threads,
                threadIndex -> forkTask(() -> {
                    try {
                        for (int index; (index = nextIndex.getAndIncrement()) < inputs.size(); ) {
                            results.set(index, function.apply(inputs.get(index)));
                        }
                        return true;
                    } finally {
                        nextIndex.set(inputs.size());
                    }
                }));
        joinUnwrapped(CompletableFuture.allOf(threads));
        return results;
    }

    /** Runs {@code action} on a new thread while {@code condition} holds, pausing for {@code interval} between runs. */
    public void repeatWhile(String description, BooleanSupplier condition, Duration interval, Runnable action) {
        scheduler.startThread(() -> {
            while (condition.getAsBoolean()) {
                tryAction(description, action);
                sleep(interval);
            }
        });
    }

    /** Runs an action whose failure the caller tolerates, logs a failure, and returns whether it succeeded. */
    public static boolean tryAction(String description, Runnable action) {
        try {
            action.run();
            return true;
        } catch (RuntimeException error) {
            LOG.debug("{} failed: {}", description, toApiException(error).getMessage());
            return false;
        }
    }

    /** Classifies a failure: I/O errors are retryable, and any other exception is a defect, which is logged. */
    public static ApiException toApiException(Throwable error) {
        return switch (error) {
            case ApiException apiError -> apiError;
            case CompletionException wrapper when wrapper.getCause() != null -> toApiException(wrapper.getCause());
            case UncheckedIOException ioError ->
                new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(ioError.getCause()));
            default -> {
                LOG.error("Unexpected exception", error);
                yield new ApiException(ErrorCode.INTERNAL, error.toString());
            }
        };
    }

    /** Waits for {@code future} and rethrows the unchecked exception with which it failed. */
    public static <T> T joinUnwrapped(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException error) {
            throw error.getCause() instanceof RuntimeException cause ? cause : error;
        }
    }

    /** Runs {@code task} while holding one of {@code permits}. */
    public static <T> T runWithPermit(Semaphore permits, Supplier<T> task) {
        permits.acquireUninterruptibly();
        try {
            return task.get();
        } finally {
            permits.release();
        }
    }

    static <T> void completeFrom(CompletableFuture<T> future, Supplier<T> task) {
        try {
            future.complete(task.get());
        } catch (RuntimeException | Error error) {
            future.completeExceptionally(error);
        }
    }
}
