package org.gngtree.cluster.dispatch;

import org.gngtree.core.shuffle.MoveCosts;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code task} on {@code worker}.
 *
 * @param source the other worker that sends the input, or null
 */
record Attempt(Task task, WorkerState worker, @Nullable WorkerState source, long startNanoTime) {
    /** Adds the attempt to the load of its worker and of its source. */
    static Attempt start(Task task, WorkerState worker, long nanoTime) {
        WorkerState source = task.isExportedTo(worker) && task.readsFromHolder() ? task.holder : null;
        Attempt attempt = new Attempt(task, worker, source, nanoTime);
        attempt.countRunning(1);
        worker.startedWeight += task.weight;
        worker.progress.startWork(attempt.getWork(), nanoTime);
        if (source != null) {
            source.progress.startWork(MoveCosts.EXPORT_COST * task.weight, nanoTime);
        }
        return attempt;
    }

    void end(boolean hasSucceeded, long nanoTime) {
        countRunning(-1);
        worker.progress.endWork(getWork(), hasSucceeded, nanoTime);
        if (source != null) {
            source.progress.endWork(MoveCosts.EXPORT_COST * task.weight, hasSucceeded, nanoTime);
        }
    }

    private double getWork() {
        return (source == null ? 1 : MoveCosts.IMPORT_COST) * task.weight;
    }

    private void countRunning(int difference) {
        worker.runningAttemptCount += difference;
        if (task.holder != null && task.isExportedTo(worker)) {
            task.holder.load.exportCount += difference;
            worker.importCount += difference;
        }
    }
}
