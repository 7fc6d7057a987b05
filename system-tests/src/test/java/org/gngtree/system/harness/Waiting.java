package org.gngtree.system.harness;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;

/** Polling with a timeout that is generous enough for a loaded two-core machine. */
public final class Waiting {
    public static final Duration TIMEOUT = Duration.ofMinutes(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private Waiting() {}

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        waitUntil(description, POLL_INTERVAL, condition);
    }

    public static void waitUntil(String description, Duration interval, Callable<Boolean> condition) throws Exception {
        waitForValue(description, interval, () -> condition.call() ? Optional.of(true) : Optional.empty());
    }

    public static <T> T waitForValue(String description, Callable<Optional<T>> source) throws Exception {
        return waitForValue(description, POLL_INTERVAL, source);
    }

    static <T> T waitForValue(String description, Duration interval, Callable<Optional<T>> source) throws Exception {
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        while (System.nanoTime() < deadline) {
            Optional<T> value = source.call();
            if (value.isPresent()) {
                return value.get();
            }
            Thread.sleep(interval);
        }
        throw createTimeout(description);
    }

    public static TimeoutException createTimeout(String description) {
        return new TimeoutException("timeout after " + TIMEOUT.toSeconds() + " s waiting for " + description);
    }
}
