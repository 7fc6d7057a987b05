package org.gngtree.cluster.dispatch;

import org.gngtree.core.shuffle.WorkerShares;

/** The work of one worker's attempts and exports in task weights, and the time that it has taken. Not thread-safe. */
final class WorkerProgress {
    private int runningCount;
    private double runningWork;
    private double finishedWork;
    private long busyNanos;
    private long lastNanoTime;

    void advanceTo(long nanoTime) {
        busyNanos += runningCount > 0 ? nanoTime - lastNanoTime : 0;
        lastNanoTime = nanoTime;
    }

    void startWork(double work, long nanoTime) {
        advanceTo(nanoTime);
        runningCount++;
        runningWork += work;
    }

    void endWork(double work, boolean isFinished, long nanoTime) {
        advanceTo(nanoTime);
        runningWork = --runningCount == 0 ? 0 : runningWork - work;
        finishedWork += isFinished ? work : 0;
    }

    /** Returns the work that is running or finished. */
    double getStartedWork() {
        return runningWork + finishedWork;
    }

    /** Counts the running work as half done, up to {@code maxRunningWork}. */
    double estimateDoneWork(double maxRunningWork) {
        return Math.min(runningWork, maxRunningWork) / 2 + finishedWork;
    }

    /**
     * Returns the time for the running work and {@code furtherWork}, which is infinite until the first has finished.
     *
     * @param defaultNanosPerWork applies if this worker has not run anything
     */
    double predictNanos(double furtherWork, double defaultNanosPerWork) {
        double work = runningWork + furtherWork;
        return work == 0 ? 0 : work * (busyNanos == 0 ? defaultNanosPerWork : busyNanos / finishedWork);
    }

    /** Returns the time for half of the running work and {@code furtherWork}, as if at least {@code minFinishedWork} were finished. */
    double extrapolateNanos(double furtherWork, double minFinishedWork) {
        return (runningWork / 2 + furtherWork) * busyNanos / Math.max(finishedWork, minFinishedWork);
    }

    WorkerShares.Sample toSample() {
        return new WorkerShares.Sample(finishedWork, busyNanos / 1e9);
    }
}
