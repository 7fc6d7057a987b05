package org.gngtree.cluster.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.runtime.Scheduler;

/** A clock that the test advances. Work runs on the calling thread, after an action that stands for its wait. */
public final class ManualScheduler implements Scheduler {
    private long nanoTime;
    private Runnable nextWait = () -> {};

    public void advanceTime(Duration duration) {
        nanoTime += duration.toNanos();
    }

    /** Runs {@code action} while the next unit of work waits for a thread. */
    public void delayNextWork(Runnable action) {
        nextWait = action;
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
        return new CompletableFuture<>();
    }

    @Override
    public <T> T runWork(WorkClass workClass, Work<T> work) {
        Runnable wait = nextWait;
        nextWait = () -> {};
        wait.run();
        try {
            return work.run();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
