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

    long startedWeight;
    boolean isAvailable;
    int runningAttemptCount;

    @Nullable
    Long failureNanoTime;

    WorkerState(String name, int slotCount) {
        this.name = name;
        this.slotCount = slotCount;
    }
}
