package org.gngtree.cluster.dispatch;

/**
 * The tasks that are costly to move and prefer one worker, their <i>holder</i>. An attempt on another worker is an <i>export</i>, for which the
 * holder must send the input. See journal/build-barriers.md. Not thread-safe.
 */
final class HolderLoad {
    /** Whether the tasks read their input from the holder. Otherwise it is down or replaced, and exports cost it nothing. */
    boolean isSource;

    boolean hasBeenSource;

    int exportCount;
    int queuedCount;
    long queuedWeight;

    void countQueuedTask(Task task, int difference) {
        queuedCount += difference;
        queuedWeight += difference * task.weight;
    }

    boolean isReplaced() {
        return hasBeenSource && !isSource;
    }
}
