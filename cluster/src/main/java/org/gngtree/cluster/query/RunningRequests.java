package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The calls that a worker or a relay is serving, for the progress checks of their senders. Thread-safe. */
public final class RunningRequests {
    private final Map<Long, List<BooleanSupplier>> checksByRequestId = new HashMap<>();

    /** Records a call of request {@code requestId}, and returns the action that removes it. */
    public synchronized Runnable addCall(long requestId, BooleanSupplier isProgressing) {
        checksByRequestId.computeIfAbsent(requestId, _ -> new ArrayList<>()).add(isProgressing);
        return () -> removeCall(requestId, isProgressing);
    }

    /** Replies whether request {@code requestId} has calls here, and all of them are progressing. */
    public synchronized CompletableFuture<Boolean> checkProgress(long requestId) {
        List<BooleanSupplier> checks = checksByRequestId.get(requestId);
        return CompletableFuture.completedFuture(
                checks != null && checks.stream().allMatch(BooleanSupplier::getAsBoolean));
    }

    private synchronized void removeCall(long requestId, BooleanSupplier isProgressing) {
        checksByRequestId.computeIfPresent(requestId, (_, checks) -> {
            checks.remove(isProgressing);
            return checks.isEmpty() ? null : checks;
        });
    }
}
