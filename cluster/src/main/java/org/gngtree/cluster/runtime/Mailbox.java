package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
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
    /** The callbacks of running calls. A call refers to them only through this map, so that they can be discarded. */
    private final Map<Long, Runnable> callbacks = new HashMap<>();

    private long nextCallId;
    private final Semaphore eventCount = new Semaphore(0);
    private CompletableFuture<Void> timer = CompletableFuture.completedFuture(null);

    public Mailbox(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs {@code call} on a new thread, and then one of the two callbacks inside {@link #runUntil}. */
    public <R> void startCall(Supplier<R> call, Consumer<R> onSuccess, Consumer<ApiException> onFailure) {
        watchCall(new Tasks(scheduler).forkTask(call), onSuccess, onFailure);
    }

    /** Runs one of the two callbacks inside {@link #runUntil} once {@code call} has completed. */
    public <R> void watchCall(CompletableFuture<R> call, Consumer<R> onSuccess, Consumer<ApiException> onFailure) {
        long callId = nextCallId++;
        callbacks.put(callId, () -> {
            Throwable error = call.handle((_, failure) -> failure).join();
            if (error == null) {
                onSuccess.accept(call.join());
            } else {
                onFailure.accept(Tasks.toApiException(error));
            }
        });
        call.whenComplete((_, _) ->
                postEvent(() -> Objects.requireNonNull(callbacks.remove(callId)).run()));
    }

    /** Ends the use of this mailbox. Calls that still run then keep neither their replies nor the callbacks' state in memory. */
    public void abandonCalls() {
        callbacks.clear();
        events.clear();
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
