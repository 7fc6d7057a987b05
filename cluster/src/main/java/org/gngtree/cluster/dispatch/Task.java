package org.gngtree.cluster.dispatch;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The state of one task of a {@link TaskDispatcher}. */
final class Task {
    final TaskSpec spec;
    final long weight;
    final SequencedSet<String> triedWorkers = new LinkedHashSet<>();

    /** The preferred worker of a task that is costly to move, if that worker has been available. */
    @Nullable
    WorkerState holder;

    long lastStartNanoTime;
    int runningAttemptCount;
    int failureCount;

    Task(TaskSpec spec) {
        this.spec = spec;
        weight = spec.weight();
    }

    /** Like {@link TaskSpec#isCostlyToMove}, but false once the holder is replaced, because all workers then fetch the input from others. */
    boolean isCostlyToMove() {
        return spec.isCostlyToMove() && (holder == null || !holder.load.isReplaced());
    }

    boolean readsFromHolder() {
        return holder != null && holder.load.isSource;
    }

    /** Returns whether an attempt on {@code worker} would be an export; see {@link HolderLoad}. */
    boolean isExportedTo(WorkerState worker) {
        return holder != null && !holder.equals(worker);
    }

    /** Returns whether the holder has the capacity for an attempt on {@code worker}. */
    boolean canStartOn(WorkerState worker) {
        return holder == null || holder.equals(worker) || holder.canExport();
    }

    /** Returns whether each of {@code workers} has tried this task or cannot run it. */
    boolean hasExhausted(List<String> workers) {
        return workers.stream().allMatch(worker -> triedWorkers.contains(worker) || !spec.isAllowedOn(worker));
    }
}
