package org.gngtree.cluster.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The state of one worker of a {@link TaskDispatcher}. */
final class WorkerState {
    final String name;
    final int slotCount;
    final Deque<Task> queue = new ArrayDeque<>();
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
