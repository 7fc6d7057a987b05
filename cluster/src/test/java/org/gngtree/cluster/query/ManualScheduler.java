package org.gngtree.cluster.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.runtime.Scheduler;

/** A clock that the test advances. Work runs on the calling thread. */
public final class ManualScheduler implements Scheduler {
    private final Queue<StartedWork> startedWork = new ArrayDeque<>();
    private long nanoTime;
    private volatile CompletableFuture<CompletableFuture<Void>> nextTimer = new CompletableFuture<>();

    public void advanceTime(Duration duration) {
        nanoTime += duration.toNanos();
    }

    @Override
    public long getNanoTime() {
        return nanoTime;
    }

    @Override
    public long getEpochMillis() {
        return 0;
    }

    @Override
    public long getRandomLong() {
        return 0;
    }

    @Override
    public int getCoreCount() {
        return 1;
    }

    @Override
    public ProcessorUsage getProcessorUsage() {
        throw new UnsupportedOperationException("queries do not measure processor usage");
    }

    @Override
    public void startThread(Runnable task) {
        task.run();
    }

    @Override
    public CompletableFuture<Void> startTimer(Duration delay) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        nextTimer.complete(timer);
        return timer;
    }

    /** Returns a future of the next timer that is started. A timer expires only if the test completes it. */
    public CompletableFuture<CompletableFuture<Void>> watchNextTimer() {
        nextTimer = new CompletableFuture<>();
        return nextTimer;
    }

    @Override
    public <T> T runWork(WorkClass workClass, Work<T> work) {
        try {
            return work.run();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public <T> CompletableFuture<T> startWork(WorkClass workClass, Work<T> work) {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        startedWork.add(new StartedWork(workClass, start));
        return start.thenApply(_ -> runWork(workClass, work));
    }

    /** Runs the oldest unit of {@link #startWork}, and returns its class. */
    public WorkClass runNextWork() {
        StartedWork next = startedWork.remove();
        next.start.complete(true);
        return next.workClass;
    }

    private record StartedWork(WorkClass workClass, CompletableFuture<Boolean> start) {}
}
