package org.gngtree.cluster.runtime;

import java.util.function.BooleanSupplier;

/** An action of which one run is in progress at a time. Concurrent callers share that run, and its failure. */
public final class SharedAction {
    /** The first run that a caller joins may have started before the call, but the second has not. */
    private static final int MAX_RUN_COUNT = 2;

    private final Memoizer<Boolean, Boolean> runs = new Memoizer<>();
    private final Runnable action;

    public SharedAction(Runnable action) {
        this.action = action;
    }

    /** Returns once {@code condition} holds, or a run that started after this call has finished. */
    public void runUntil(BooleanSupplier condition) {
        for (int runCount = 0; runCount < MAX_RUN_COUNT && !condition.getAsBoolean(); runCount++) {
            runs.computeShared(true, () -> {
                action.run();
                return true;
            });
        }
    }
}
