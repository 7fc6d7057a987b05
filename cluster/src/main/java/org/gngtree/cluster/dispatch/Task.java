package org.gngtree.cluster.dispatch;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The state of one task of a {@link TaskDispatcher}. */
final class Task {
    final TaskSpec spec;
    final long weight;
    final SequencedSet<String> triedWorkers = new LinkedHashSet<>();
    long lastStartNanoTime;
    int runningAttemptCount;
    int failureCount;

    Task(TaskSpec spec) {
        this.spec = spec;
        weight = spec.weight();
    }

    /** Returns whether each of {@code workers} has tried this task or cannot run it. */
    boolean hasExhausted(List<String> workers) {
        return workers.stream().allMatch(worker -> triedWorkers.contains(worker) || !spec.isAllowedOn(worker));
    }
}
