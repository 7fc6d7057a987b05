package org.gngtree.system.check;

import java.util.Set;
import org.gngtree.system.history.Operation;

/**
 * An interval, in Unix microseconds, in which every query must succeed on some endpoint.
 *
 * @param healthyEndpoints the endpoints on which every single attempt must succeed too
 * @param allowLeaderLoss whether a coordinator is faulty, so that a query with include_unindexed may find no leader
 */
public record AvailabilityWindow(
        long startMicros, long endMicros, Set<String> healthyEndpoints, boolean allowLeaderLoss) {
    boolean containsOperation(Operation operation) {
        return operation.invokedMicros() >= startMicros && operation.completedMicros() <= endMicros;
    }
}
