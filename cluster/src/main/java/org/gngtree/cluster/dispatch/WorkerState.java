package org.gngtree.cluster.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state of one worker of a {@link TaskDispatcher}. */
final class WorkerState {
    final String name;
    final int slotCount;
    final Deque<Task> queue = new ArrayDeque<>();

    /** The workers that have queued tasks with this one among their allowed workers. */
    final Set<WorkerState> victims = new LinkedHashSet<>();

    final HolderLoad load = new HolderLoad();
    final WorkerProgress progress = new WorkerProgress();

    long startedWeight;
    boolean isAvailable;
    int runningAttemptCount;

    /** The running attempts that are exports of other workers. */
    int importCount;

    @Nullable
    Long failureNanoTime;

    WorkerState(String name, int slotCount) {
        this.name = name;
        this.slotCount = slotCount;
    }

    /** More exports would share this worker's processor, so that none of them ends, and each would occupy another worker's memory. */
    boolean canExport() {
        return !load.isSource || load.exportCount <= slotCount;
    }
}
