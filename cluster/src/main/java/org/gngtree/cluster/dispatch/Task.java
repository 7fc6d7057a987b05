package org.gngtree.cluster.dispatch;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The state of one task of a {@link TaskDispatcher}. */
final class Task {
    final int index;
    final long weight;

    /** Whether the worker that first queues it has most of its input. */
    final boolean isPlaced;

    final SequencedSet<String> triedWorkers = new LinkedHashSet<>();
    long lastStartNanoTime;
    int runningAttemptCount;
    int failureCount;

    Task(int index, long weight, boolean isPlaced) {
        this.isPlaced = isPlaced;
        this.index = index;
        this.weight = weight;
    }
}
