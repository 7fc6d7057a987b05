package org.gngtree.cluster.dispatch;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task of a {@link TaskDispatcher}.
 *
 * @param weight is proportional to its duration
 * @param preferredWorker has most of its input, or is null if no worker has
 * @param allowedWorkers the only workers that can run it, or null if all can
 */
public record TaskSpec(
        int index,
        long weight,
        @Nullable String preferredWorker,
        @Nullable List<String> allowedWorkers) {
    /** Returns whether another worker than the preferred one would have to fetch the input across the network. */
    boolean isCostlyToMove() {
        return preferredWorker != null && allowedWorkers == null;
    }

    boolean isAllowedOn(String worker) {
        return allowedWorkers == null || allowedWorkers.contains(worker);
    }
}
