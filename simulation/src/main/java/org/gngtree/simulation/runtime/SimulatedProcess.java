package org.gngtree.simulation.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * One run of a program on a machine, from its start until it is killed. The events and threads of a paused process
 * are deferred; those of a killed process are discarded, so no {@code finally} block runs, as after SIGKILL.
 */
public final class SimulatedProcess implements Scheduler {
    private static final ThreadLocal<SimulatedProcess> CURRENT_PROCESS = new ThreadLocal<>();
    private static final long SHARED_LOCK_TIMEOUT_SECONDS = 120;

    private final EventLoop loop;
    private final Machine machine;
    private final Thread.UncaughtExceptionHandler exceptionHandler;
    private final List<Runnable> deferredActions = new ArrayList<>();
    private final CompletableFuture<Void> exit = new CompletableFuture<>();
    private boolean paused;
    private long nanoTimeOrigin;
    private double clockRate = 1;

    SimulatedProcess(EventLoop loop, Machine machine) {
        this.loop = loop;
        this.machine = machine;
        this.nanoTimeOrigin = loop.getRandom().nextLong() >> 2;
        this.exceptionHandler = (_, exception) -> loop.getTrace().reportException(machine.getName(), exception);
    }

    /** Returns the process of the calling virtual thread. */
    static @Nullable SimulatedProcess findCurrent() {
        return CURRENT_PROCESS.get();
    }

    public Machine getMachine() {
        return machine;
    }

    Trace getTrace() {
        return loop.getTrace();
    }

    public boolean isAlive() {
        return !exit.isDone();
    }

    /** Returns whether the process is neither killed nor paused. */
    public boolean isRunning() {
        return isAlive() && !paused;
    }

    /** Returns a future that completes when the process is killed. */
    public CompletableFuture<Void> getExit() {
        return exit;
    }

    void killProcess() {
        deferredActions.clear();
        exit.complete(null);
    }

    public void pauseProcess() {
        paused = true;
    }

    public void resumeProcess() {
        paused = false;
        deferredActions.forEach(action -> scheduleEvent(loop.getRandom().nextLong(1_000_000), action));
        deferredActions.clear();
    }

    /** Runs {@code action}, which must not block, inside this process after {@code delayNanos}. */
    public void scheduleEvent(long delayNanos, Runnable action) {
        loop.scheduleEvent(delayNanos, () -> runOrDefer(action));
    }

    private void runOrDefer(Runnable action) {
        if (isRunning()) {
            action.run();
        } else if (isAlive()) {
            deferredActions.add(action);
        }
    }

    /** Blocks the calling thread of this process. */
    public void sleepNanos(long delayNanos) {
        startTimer(Duration.ofNanos(delayNanos)).join();
    }

    @Override
    public long getNanoTime() {
        return nanoTimeOrigin + (long) (loop.getNowNanos() * clockRate);
    }

    /** Makes the monotonic clock advance at {@code rate} times the true rate. Timers are not affected. */
    public void setClockRate(double rate) {
        long nanoTime = getNanoTime();
        clockRate = rate;
        nanoTimeOrigin += nanoTime - getNanoTime();
    }

    @Override
    public long getEpochMillis() {
        return machine.getEpochMillis();
    }

    @Override
    public long getRandomLong() {
        return loop.getRandom().nextLong();
    }

    @Override
    public int getCoreCount() {
        return machine.getHardware().coreCount();
    }

    @Override
    public ProcessorUsage getProcessorUsage() {
        return new ProcessorUsage(machine.isProcessorBusy() ? getCoreCount() * loop.getNowNanos() / 1e9 : 0, 0);
    }

    @Override
    public void startThread(Runnable task) {
        new ThreadScheduler(task).thread.start();
    }

    @Override
    public CompletableFuture<Void> startTimer(Duration delay) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        loop.scheduleEvent(delay.toNanos(), () -> runOrDefer(() -> timer.complete(null)), timer::isDone);
        return timer;
    }

    @Override
    public <T> T runWork(WorkClass workClass, Work<T> work) {
        if (workClass == WorkClass.DISK) {
            machine.awaitDisk();
        }
        long typicalNanos = machine.drawWorkNanos(workClass);
        sleepForWork(typicalNanos);
        try {
            return work.run();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            sleepForWork(typicalNanos);
        }
    }

    /** Half of the duration passes before the work, and half after it. */
    private void sleepForWork(long durationNanos) {
        if (durationNanos > 0) {
            sleepNanos(durationNanos / 2);
        }
    }

    /**
     * Schedules the continuation of one virtual thread on the event loop.
     *
     * <p>Parallel simulations share the locks of libraries and class loaders. A thread that blocks on such a lock is
     * resubmitted by a thread outside this simulation at an arbitrary real time. The carrier waits for that and
     * continues the same thread, so that the contention has no effect on the order of events.
     */
    private final class ThreadScheduler implements Executor {
        private final Thread thread;
        private final BlockingQueue<Runnable> resubmissions = new LinkedTransferQueue<>();
        private volatile boolean mounted;

        ThreadScheduler(Runnable task) {
            thread = VirtualThreads.createBuilder(this)
                    .uncaughtExceptionHandler(exceptionHandler)
                    .unstarted(() -> {
                        CURRENT_PROCESS.set(SimulatedProcess.this);
                        task.run();
                    });
        }

        @Override
        public void execute(Runnable continuation) {
            if (mounted) {
                resubmissions.add(continuation);
            } else {
                scheduleEvent(0, () -> runContinuation(continuation));
            }
        }

        private void runContinuation(Runnable continuation) {
            mounted = true;
            continuation.run();
            while (isResubmissionPending()) {
                takeResubmission().run();
            }
            mounted = false;
        }

        private boolean isResubmissionPending() {
            // The lock is checked first: a thread that stops waiting for it becomes runnable.
            return VirtualThreads.isWaitingForSharedLock(thread) || thread.getState() == Thread.State.RUNNABLE;
        }

        private Runnable takeResubmission() {
            try {
                Runnable continuation = resubmissions.poll(SHARED_LOCK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                if (continuation == null) {
                    throw new IllegalStateException(
                            "a thread of " + machine.getName() + " waits for a monitor whose owner is blocked: "
                                    + Arrays.toString(thread.getStackTrace()));
                }
                return continuation;
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("the simulation was interrupted", exception);
            }
        }
    }
}
