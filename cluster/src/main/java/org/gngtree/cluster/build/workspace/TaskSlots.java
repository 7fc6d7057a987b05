package org.gngtree.cluster.build.workspace;

import java.util.function.Supplier;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryPool;

/** Limits the tasks or sorts that run at once. Each is sized for one slot, which has an equal share of its memory pool. */
public final class TaskSlots {
    private TaskSlots() {}

    /** Runs {@code task} once a slot of {@code pool} is free. */
    public static <T> T runInSlot(NodeContext node, MemoryPool pool, Supplier<T> task) {
        return runInSlot(node, pool, 0, task);
    }

    /** Like {@link #runInSlot(NodeContext, MemoryPool, Supplier)}. A task that exceeds a slot takes its {@code taskBytes} instead. */
    public static <T> T runInSlot(NodeContext node, MemoryPool pool, long taskBytes, Supplier<T> task) {
        long slotBytes = node.memory().getLimitBytes(pool) / node.getTaskSlotCount();
        try (var _ = node.memory().reserveBytes(pool, Math.max(slotBytes, taskBytes))) {
            return task.get();
        }
    }
}
