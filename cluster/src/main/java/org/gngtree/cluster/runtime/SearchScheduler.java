package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Runs the searches of a worker in time slices, and refuses those that it cannot serve soon. Thread-safe.
 *
 * <p>A job is cheap until it has used one slice of processor time, and expensive from then on. Each class has a round-robin queue and
 * its own {@link Scheduler.WorkClass}, so the cost of a search need not be known in advance, and none is cancelled for it. See
 * journal/processor-shares.md and journal/build-floor.md.
 */
public final class SearchScheduler {
    /** The processor time of a slice. */
    public static final Duration SLICE = Duration.ofMillis(10);

    /** A job that completes no step for this long is not progressing. */
    private static final Duration STEP_TIMEOUT = Duration.ofMillis(250);

    /** A job that was admitted as cheap needs admission as expensive after this, which a cheap one does not reach before it is compiled. */
    private static final Duration READMISSION_TIME = SLICE.multipliedBy(3);

    /** The threads beyond the core count overlap reads of rows that are not cached. */
    private static final int EXTRA_CHEAP_THREAD_COUNT = 5;

    private static final int EXTRA_EXPENSIVE_THREAD_COUNT = 1;

    private final Scheduler scheduler;
    private final RunQueue cheapQueue;
    private final RunQueue expensiveQueue;
    private final RunQueue batchQueue;
    private final RunQueue measurementQueue;
    private final RunQueue standbyQueue;
    private final AtomicLong jobCount = new AtomicLong();

    public SearchScheduler(Scheduler scheduler) {
        this.scheduler = scheduler;
        cheapQueue = new RunQueue(Scheduler.WorkClass.QUERY, scheduler.getCoreCount() + EXTRA_CHEAP_THREAD_COUNT);
        expensiveQueue = new RunQueue(
                Scheduler.WorkClass.EXPENSIVE_QUERY, scheduler.getCoreCount() + EXTRA_EXPENSIVE_THREAD_COUNT);
        batchQueue = new RunQueue(Scheduler.WorkClass.BATCH_QUERY, expensiveQueue.threadCount);
        measurementQueue = new RunQueue(Scheduler.WorkClass.BATCH_QUERY, expensiveQueue.threadCount);
        standbyQueue = new RunQueue(Scheduler.WorkClass.BATCH_QUERY, expensiveQueue.threadCount);
    }

    /**
     * Returns the job of a new request, or throws {@link ErrorCode#OVERLOADED} if a backlog that concerns it exceeds {@code maxBacklog}.
     *
     * @param isLikelyExpensive whether the backlog of expensive jobs refuses it at once, instead of when it proves expensive
     */
    public Job admitJob(Duration maxBacklog, boolean isLikelyExpensive) {
        cheapQueue.checkBacklog(maxBacklog);
        if (isLikelyExpensive) {
            expensiveQueue.checkBacklog(maxBacklog);
        }
        jobCount.incrementAndGet();
        return new Job(maxBacklog, isLikelyExpensive);
    }

    public static ApiException createBacklogError(Duration maxBacklog) {
        return new ApiException(
                ErrorCode.OVERLOADED,
                "a worker has a backlog of over " + maxBacklog.toSeconds() + " s of searches; retry later");
    }

    /** Like {@link #admitJob}, for a part of a large batch. Those have a class of their own, so that they use up no share of other searches. */
    public Job admitBatchJob(Duration maxBacklog) {
        batchQueue.checkBacklog(maxBacklog);
        Job job = admitJob(maxBacklog, /* isLikelyExpensive= */ true);
        job.fixedQueue = batchQueue;
        return job;
    }

    /** Like {@link #admitJob}, for a large measurement of input rows. Its steps wait for the disk, so they take no thread of a search. */
    public Job admitMeasurementJob(Duration maxBacklog) {
        return admitToQueue(measurementQueue, maxBacklog);
    }

    /**
     * Like {@link #admitJob}, for a search of shards that another replica serves. However many hedges other workers cause, they take no
     * thread of this worker's own searches, and add nothing to their backlog.
     */
    public Job admitStandbyJob(Duration maxBacklog) {
        return admitToQueue(standbyQueue, maxBacklog);
    }

    private Job admitToQueue(RunQueue queue, Duration maxBacklog) {
        queue.checkBacklog(maxBacklog);
        Job job = admitJob(maxBacklog, /* isLikelyExpensive= */ false);
        job.isAdmittedAsExpensive = true;
        job.fixedQueue = queue;
        return job;
    }

    /** Returns a job for the work that large batches share. Its owner limits their backlog. */
    public Job createSharedJob() {
        Job job = new Job(Duration.ZERO, /* isAdmittedAsExpensive= */ true);
        job.fixedQueue = batchQueue;
        job.isShared = true;
        return job;
    }

    /** Returns the number of jobs that have been admitted. */
    public long getJobCount() {
        return jobCount.get();
    }

    /** The work of one request, which may run on several threads at once. */
    public final class Job {
        private final Duration maxBacklog;
        private final AtomicLong cpuNanos = new AtomicLong();
        private final AtomicInteger waitingRunCount = new AtomicInteger();
        private final Queue<BooleanSupplier> awaitedWork = new ConcurrentLinkedQueue<>();
        private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
        private volatile boolean isAdmittedAsExpensive;
        private volatile long progressEndNanoTime;

        /** Null if the processor time selects the queue. */
        private volatile @Nullable RunQueue fixedQueue;
        /** The past time of shared work does not predict its remaining time, so it adds nothing to the backlog. */
        private volatile boolean isShared;

        private Job(Duration maxBacklog, boolean isAdmittedAsExpensive) {
            this.maxBacklog = maxBacklog;
            this.isAdmittedAsExpensive = isAdmittedAsExpensive;
            expectProgressWithin(STEP_TIMEOUT);
        }

        /** Calls {@code step}, which should be much shorter than a slice, until it returns false. Dependent actions must not block. */
        public CompletableFuture<Boolean> startSteps(BooleanSupplier step) {
            if (isCancelled()) {
                return CompletableFuture.failedFuture(RequestContext.createDisconnectError());
            }
            Run run = new Run(this, step);

            expectProgressWithin(STEP_TIMEOUT);
            selectQueue().addRun(run);
            return run.completion;
        }

        /** Lets the job count as progressing for {@code timeout}, while it waits for something other than a thread. */
        public void expectProgressWithin(Duration timeout) {
            progressEndNanoTime = scheduler.getNanoTime() + timeout.toNanos();
        }

        /** Lets the job count as progressing whenever {@code isAdvancing} holds, until {@code end} completes. */
        public void expectProgressWhile(BooleanSupplier isAdvancing, CompletableFuture<?> end) {
            awaitedWork.add(isAdvancing);
            end.whenComplete((_, _) -> {
                expectProgressWithin(STEP_TIMEOUT);
                awaitedWork.remove(isAdvancing);
            });
        }

        public boolean isCancelled() {
            return cancellation.isDone();
        }

        /** Returns a future that {@link #cancelSteps} completes. Dependent actions must not block. */
        public CompletableFuture<Boolean> getCancellation() {
            return cancellation;
        }

        /** Returns whether the job is slow only because of its cost, or waits in a queue that advances. */
        public boolean isProgressing() {
            long nanoTime = scheduler.getNanoTime();
            return nanoTime - progressEndNanoTime < 0
                    || (waitingRunCount.get() > 0 && nanoTime - selectQueue().stepNanoTime < STEP_TIMEOUT.toNanos())
                    || awaitedWork.stream().anyMatch(BooleanSupplier::getAsBoolean);
        }

        /** Makes each future of {@link #startSteps} fail instead of running another step. */
        public void cancelSteps() {
            cancellation.complete(true);
            for (RunQueue queue : List.of(cheapQueue, expensiveQueue, batchQueue, measurementQueue, standbyQueue)) {
                queue.removeRuns(this)
                        .forEach(run -> run.completion.completeExceptionally(RequestContext.createDisconnectError()));
            }
        }

        private RunQueue selectQueue() {
            RunQueue queue = fixedQueue;
            if (queue != null) {
                return queue;
            }
            return cpuNanos.get() >= SLICE.toNanos() ? expensiveQueue : cheapQueue;
        }

        private void checkReadmission() {
            if (!isAdmittedAsExpensive && cpuNanos.get() >= READMISSION_TIME.toNanos()) {
                expensiveQueue.checkBacklog(maxBacklog);
                isAdmittedAsExpensive = true;
            }
        }
    }

    /** One call of {@link Job#startSteps}. */
    private final class Run {
        private final Job job;
        private final BooleanSupplier step;
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private long queuedNanoTime;

        /** The time for which its slices have occupied a thread. */
        private long threadNanos;

        Run(Job job, BooleanSupplier step) {
            this.job = job;
            this.step = step;
        }

        /** Returns whether steps remain. */
        boolean runSlice(RunQueue queue) {
            long startNanoTime = scheduler.getNanoTime();
            long startCpuNanos = scheduler.getThreadCpuNanos();
            boolean hasMoreSteps;
            long elapsedNanos;
            long minSliceNanos = SLICE.toNanos();
            do {
                if (job.isCancelled()) {
                    throw RequestContext.createDisconnectError();
                }
                hasMoreSteps = step.getAsBoolean();
                job.expectProgressWithin(STEP_TIMEOUT);
                elapsedNanos = scheduler.getNanoTime() - startNanoTime;
                queue.stepNanoTime = startNanoTime + elapsedNanos;
                // Reading the processor time takes a system call, so it waits until the slice can have ended.
                if (hasMoreSteps && elapsedNanos >= minSliceNanos) {
                    minSliceNanos = elapsedNanos + SLICE.toNanos() - (scheduler.getThreadCpuNanos() - startCpuNanos);
                }
            } while (hasMoreSteps && elapsedNanos < minSliceNanos);
            threadNanos += job.isShared ? 0 : elapsedNanos;
            job.cpuNanos.addAndGet(scheduler.getThreadCpuNanos() - startCpuNanos);
            if (hasMoreSteps) {
                job.checkReadmission();
            }
            return hasMoreSteps;
        }
    }

    private final class RunQueue {
        private final Scheduler.WorkClass workClass;
        private final int threadCount;
        private final Queue<Run> waitingRuns = new ArrayDeque<>();
        private int runningCount;
        private long waitingThreadNanos;

        /** When a step of this class last ended. */
        private volatile long stepNanoTime = scheduler.getNanoTime();

        RunQueue(Scheduler.WorkClass workClass, int threadCount) {
            this.workClass = workClass;
            this.threadCount = threadCount;
        }

        /**
         * The backlog is the wait of the next run or, if longer, the time that the waiting runs have taken so far, which estimates
         * what they still need. The latter does not apply to a few runs, however long.
         */
        synchronized void checkBacklog(Duration maxBacklog) {
            Run next = waitingRuns.peek();
            long waitNanos = next == null ? 0 : scheduler.getNanoTime() - next.queuedNanoTime;
            long remainingNanos = waitingRuns.size() < 2 * threadCount ? 0 : waitingThreadNanos / threadCount;
            if (Math.max(waitNanos, remainingNanos) > maxBacklog.toNanos()) {
                throw createBacklogError(maxBacklog);
            }
        }

        void addRun(Run run) {
            synchronized (this) {
                run.queuedNanoTime = scheduler.getNanoTime();
                waitingThreadNanos += run.threadNanos;
                waitingRuns.add(run);
                run.job.waitingRunCount.incrementAndGet();
            }
            startNextSlice();
        }

        /** Removes and returns the waiting runs of {@code job}, which would otherwise count as backlog. */
        synchronized List<Run> removeRuns(Job job) {
            List<Run> runs =
                    waitingRuns.stream().filter(run -> run.job.equals(job)).toList();
            waitingRuns.removeAll(runs);
            runs.forEach(run -> waitingThreadNanos -= run.threadNanos);
            job.waitingRunCount.addAndGet(-runs.size());
            return runs;
        }

        private void startNextSlice() {
            Run run = takeRun();
            if (run == null) {
                return;
            }
            scheduler.startWork(workClass, () -> run.runSlice(this)).whenComplete((hasMoreSteps, error) -> {
                releaseThread();
                startNextSlice();
                if (error != null) {
                    run.completion.completeExceptionally(error);
                } else if (hasMoreSteps) {
                    run.job.selectQueue().addRun(run);
                } else {
                    run.completion.complete(true);
                }
            });
        }

        private synchronized @Nullable Run takeRun() {
            Run run = runningCount < threadCount ? waitingRuns.poll() : null;
            if (run != null) {
                runningCount++;
                run.job.expectProgressWithin(STEP_TIMEOUT);
                run.job.waitingRunCount.decrementAndGet();
                waitingThreadNanos -= run.threadNanos;
            }
            return run;
        }

        private synchronized void releaseThread() {
            runningCount--;
        }
    }
}
