package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The time at which a request is abandoned. Closing it releases its timer. */
public final class Deadline implements AutoCloseable {
    public static final Duration MAX_TIMEOUT = Duration.ofSeconds(30);

    /** A request that ends sooner makes no system call to check its connection. */
    private static final Duration CONNECTION_CHECK_INTERVAL = Duration.ofMillis(100);

    private final Scheduler scheduler;
    private final long startNanoTime;
    private final Duration timeout;
    private final ErrorCode errorCode;
    private final CompletableFuture<Void> timer;
    private final CompletableFuture<Void> expiry = new CompletableFuture<>();
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closure = new CompletableFuture<>();
    private volatile CompletableFuture<Void> connectionTimer = CompletableFuture.completedFuture(null);

    public Deadline(Scheduler scheduler, Duration timeout, ErrorCode errorCode) {
        this.scheduler = scheduler;
        this.startNanoTime = scheduler.getNanoTime();
        this.timeout = timeout;
        this.errorCode = errorCode;
        timer = scheduler.startTimer(timeout);
        // A handler, unlike thenRun, creates no exception when the timer is cancelled.
        timer.handle((_, error) -> error == null && expiry.completeExceptionally(createError()));
    }

    /**
     * Starts the timeout of a request, which is {@link #MAX_TIMEOUT} if {@code timeoutSeconds} is null. The expiry of a
     * timeout that the client chose is not retryable.
     */
    public static Deadline start(Scheduler scheduler, @Nullable Double timeoutSeconds) {
        return start(scheduler, timeoutSeconds, MAX_TIMEOUT);
    }

    /** The same for a request whose default and longest timeout is {@code maxTimeout}. */
    public static Deadline start(Scheduler scheduler, @Nullable Double timeoutSeconds, Duration maxTimeout) {
        if (timeoutSeconds == null) {
            return new Deadline(scheduler, maxTimeout, ErrorCode.UNAVAILABLE);
        }
        if (!(timeoutSeconds > 0 && timeoutSeconds <= maxTimeout.toSeconds())) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "timeout_seconds must be above 0 and at most " + maxTimeout.toSeconds() + ", got "
                            + timeoutSeconds);
        }
        return new Deadline(scheduler, Duration.ofNanos((long) (timeoutSeconds * 1e9)), ErrorCode.DEADLINE_EXCEEDED);
    }

    public long getElapsedNanos() {
        return scheduler.getNanoTime() - startNanoTime;
    }

    /** Returns a value that is not positive once the deadline has passed. */
    public long getRemainingNanos() {
        return timeout.toNanos() - getElapsedNanos();
    }

    /** Returns {@code maxWait}, or the remaining time if that is shorter. */
    public Duration limitWait(Duration maxWait) {
        return Duration.ofNanos(Math.min(maxWait.toNanos(), getRemainingNanos()));
    }

    /** Runs a step of the request on another thread than its own. An error of the step fails {@link #getExpiry} too. */
    public void abortOnFailure(Runnable step) {
        try {
            step.run();
        } catch (ApiException error) {
            expiry.completeExceptionally(error);
            throw error;
        }
    }

    /** Cancels the request once the client of {@code context} has closed its connection. Returns this deadline. */
    public Deadline cancelOnDisconnect(RequestContext context) {
        CompletableFuture<Void> nextTimer = scheduler.startTimer(CONNECTION_CHECK_INTERVAL);
        connectionTimer = nextTimer;
        nextTimer.handle((_, _) -> {
            if (!timer.isDone()) {
                checkConnection(context);
            }
            return true;
        });
        return this;
    }

    private void checkConnection(RequestContext context) {
        if (context.isClientConnected().getAsBoolean()) {
            cancelOnDisconnect(context);
        } else {
            cancelRequest();
        }
    }

    /** Fails {@link #getExpiry} because nobody waits for the answer. */
    public void cancelRequest() {
        cancellation.complete(true);
        expiry.completeExceptionally(RequestContext.createDisconnectError());
    }

    /** Returns a future that {@link #cancelRequest} completes. Dependent actions must not block. */
    public CompletableFuture<Boolean> getCancellation() {
        return cancellation;
    }

    /** Returns a future that fails when the deadline passes, or the request is aborted or cancelled. */
    public CompletableFuture<Void> getExpiry() {
        return expiry;
    }

    /** Returns a future that {@link #close} completes. */
    public CompletableFuture<Boolean> getClosure() {
        return closure;
    }

    public void checkNotExpired() {
        if (cancellation.isDone()) {
            throw RequestContext.createDisconnectError();
        }
        if (getRemainingNanos() <= 0) {
            throw createError();
        }
    }

    /** Runs {@code task}, which may block for any time, on another thread, and waits for it until the deadline. */
    public <T> T runWithDeadline(Supplier<T> task) {
        CompletableFuture<T> result = new Tasks(scheduler).forkTask(task);
        Tasks.joinUnwrapped(CompletableFuture.anyOf(result, expiry));
        return result.join();
    }

    @Override
    public void close() {
        timer.cancel(false);
        connectionTimer.cancel(false);
        closure.complete(true);
    }

    private ApiException createError() {
        return new ApiException(errorCode, "the query timed out after " + timeout.toNanos() / 1e9 + " s");
    }
}
