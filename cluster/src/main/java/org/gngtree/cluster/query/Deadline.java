package org.gngtree.cluster.query;

import java.time.Duration;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The time at which a request is abandoned.
 *
 * @param isExplicit whether the client chose the timeout, in which case a retry is not expected to help
 */
record Deadline(Scheduler scheduler, long startNanoTime, Duration timeout, boolean isExplicit) {
    static final Duration MAX_TIMEOUT = Duration.ofSeconds(30);

    /** Starts the timeout of a request, which is {@link #MAX_TIMEOUT} if {@code timeoutSeconds} is null. */
    static Deadline start(Scheduler scheduler, @Nullable Double timeoutSeconds) {
        if (timeoutSeconds != null && !(timeoutSeconds > 0 && timeoutSeconds <= MAX_TIMEOUT.toSeconds())) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "timeout_seconds must be above 0 and at most " + MAX_TIMEOUT.toSeconds() + ", got "
                            + timeoutSeconds);
        }
        Duration timeout = timeoutSeconds == null ? MAX_TIMEOUT : Duration.ofNanos((long) (timeoutSeconds * 1e9));
        return new Deadline(scheduler, scheduler.getNanoTime(), timeout, timeoutSeconds != null);
    }

    long getElapsedNanos() {
        return scheduler.getNanoTime() - startNanoTime;
    }

    /** Returns a value that is not positive once the deadline has passed. */
    long getRemainingNanos() {
        return timeout.toNanos() - getElapsedNanos();
    }

    void checkNotExpired() {
        if (getRemainingNanos() <= 0) {
            throw createError();
        }
    }

    ApiException createError() {
        return new ApiException(
                isExplicit ? ErrorCode.DEADLINE_EXCEEDED : ErrorCode.UNAVAILABLE,
                "the query timed out after " + timeout.toNanos() / 1e9 + " s");
    }
}
