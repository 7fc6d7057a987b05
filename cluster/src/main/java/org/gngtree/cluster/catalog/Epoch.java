package org.gngtree.cluster.catalog;

import java.util.Objects;
import java.util.UUID;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to which a catalog belongs, and the range in which it issues ids.
 *
 * @param clusterId the id that a restore or a forced recovery has created; null stands for that of cluster.json
 */
public record Epoch(@Nullable UUID clusterId, long number) {
    /** Returns whether revisions of the two epochs are comparable. Up to release 0.4.0, a recovery changed only the number. */
    public boolean hasSameHistory(Epoch other) {
        return Objects.equals(clusterId, other.clusterId) && (clusterId != null || number == other.number);
    }

    /** Returns the number of the epoch that has issued the file id or owner id {@code id}. */
    public static long computeNumber(long id) {
        return (id - 1) / ReplicatedLog.TERMS_PER_EPOCH;
    }

    public long computeIdFloor() {
        return number * ReplicatedLog.TERMS_PER_EPOCH;
    }
}
