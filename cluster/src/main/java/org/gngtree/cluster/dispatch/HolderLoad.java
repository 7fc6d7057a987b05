package org.gngtree.cluster.dispatch;

/**
 * The tasks that are costly to move and prefer one worker, their <i>holder</i>. An attempt on another worker is an <i>export</i>, for which the
 * holder must send the input. See journal/build-barriers.md. Not thread-safe.
 */
final class HolderLoad {
    /** Sending a shard took this fraction of the time of building it, on one core. */
    private static final double EXPORT_COST = 0.4;

    /** Whether the tasks read their input from the holder. Otherwise it is down or replaced, and exports cost it nothing. */
    boolean isSource;

    boolean hasBeenSource;

    /** Whether the holder would end after the median one even if its running tasks ended now. */
    boolean isLate;

    /** By how much the holder would end after the median one despite exports, in multiples of the elapsed time. It is 0 until that can be told. */
    double backlog;

    int exportCount;
    int queuedCount;
    long queuedWeight;
    private double remainingWeight;
    private double finishedWork;

    void addTask(Task task) {
        remainingWeight += (double) task.weight;
        countQueuedTask(task, 1);
    }

    void countQueuedTask(Task task, int difference) {
        queuedCount += difference;
        queuedWeight += difference * task.weight;
    }

    void finishTask(Task task, boolean wasExported) {
        remainingWeight -= (double) task.weight;
        finishedWork += (wasExported ? EXPORT_COST : 1) * task.weight;
    }

    boolean isReplaced() {
        return hasBeenSource && !isSource;
    }

    double getFinishedWork() {
        return finishedWork;
    }

    /** Returns the time at which the holder would end without further exports, in multiples of the elapsed time. {@code priorWork} damps the noise. */
    double predictEnd(double priorWork) {
        return 1 + remainingWeight / (finishedWork + priorWork);
    }
}
