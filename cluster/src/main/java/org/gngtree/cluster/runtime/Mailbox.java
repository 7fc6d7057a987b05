package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;

/**
 * Serializes the completions of concurrent calls onto one thread, so that the logic that reacts to them needs no
 * locks. Only the thread that calls {@link #runUntil} may start calls.
 */
public final class Mailbox {
    private final Scheduler scheduler;
    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
    private final Semaphore eventCount = new Semaphore(0);
    private CompletableFuture<Void> timer = CompletableFuture.completedFuture(null);

    public Mailbox(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs {@code call} on a new thread, and then one of the two callbacks inside {@link #runUntil}. */
    public <R> void startCall(Supplier<R> call, Consumer<R> onSuccess, Consumer<ApiException> onFailure) {
        scheduler.startThread(() -> {
            try {
                R result = call.get();
                postEvent(() -> onSuccess.accept(result));
            } catch (RuntimeException error) {
                ApiException failure = Tasks.toApiException(error);
                postEvent(() -> onFailure.accept(failure));
            }
        });
    }

    /** Runs callbacks, and {@code onTick} periodically, until {@code isDone} holds or one of them throws. */
    public void runUntil(BooleanSupplier isDone, Duration tickInterval, Runnable onTick) {
        scheduleTick(tickInterval, onTick);
        try {
            while (!isDone.getAsBoolean()) {
                eventCount.acquireUninterruptibly();
                events.remove().run();
            }
        } finally {
            timer.cancel(false);
        }
    }

    private void scheduleTick(Duration interval, Runnable onTick) {
        timer = scheduler.startTimer(interval);
        timer.thenRun(() -> postEvent(() -> {
            onTick.run();
            scheduleTick(interval, onTick);
        }));
    }

    private void postEvent(Runnable event) {
        events.add(event);
        eventCount.release();
    }
}
