package org.gngtree.cluster.membership;

import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.HistoryPosition;

/**
 * The last catalog revision that a node has applied.
 *
 * @param epoch the epoch of the leader that the node last followed; only a forced recovery raises it
 * @param unconfirmed whether no confirmed leader of that epoch has answered the node, so that its recovery may be abandoned
 */
public record AppliedRevision(long epoch, HistoryPosition position, boolean unconfirmed) {
    public static final AppliedRevision NONE = new AppliedRevision(0, new HistoryPosition(0, 0));

    public AppliedRevision(long epoch, HistoryPosition position) {
        this(epoch, position, false);
    }

    /** {@code isConfirmed} states that the update came from a confirmed leader of {@code newEpoch}. */
    AppliedRevision advanceTo(long newEpoch, HistoryPosition newPosition, boolean isConfirmed) {
        return new AppliedRevision(newEpoch, newPosition, !isConfirmed && (unconfirmed || newEpoch != epoch));
    }

    /** Returns whether the node gives up its epoch for a confirmed leader of {@code leaderEpoch}, even a lower one. */
    boolean yieldsToEpoch(long leaderEpoch) {
        return unconfirmed && leaderEpoch != epoch;
    }

    boolean hasSameRevision(AppliedRevision other) {
        return epoch == other.epoch && position.equals(other.position);
    }

    /** Returns whether the node may adopt {@code catalog} from a leader of {@code leaderEpoch}. */
    boolean permitsCatalog(long leaderEpoch, Catalog catalog) {
        return (leaderEpoch > epoch && catalog.supersedesEpoch(epoch))
                || (leaderEpoch >= epoch && catalog.includesPosition(position));
    }
}
