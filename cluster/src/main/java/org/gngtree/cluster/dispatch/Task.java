package org.gngtree.cluster.dispatch;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The state of one task of a {@link TaskDispatcher}. */
final class Task {
    final int index;
    final long weight;
    final SequencedSet<String> triedWorkers = new LinkedHashSet<>();
    long lastStartNanoTime;
    int runningAttemptCount;
    int failureCount;

    Task(int index, long weight) {
        this.index = index;
        this.weight = weight;
    }
}
