package org.gngtree.cluster.membership;

import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.HistoryPosition;

/**
 * The last catalog revision that a node has applied.
 *
 * @param epoch the epoch of the leader that the node last followed; only a forced recovery raises it
 */
public record AppliedRevision(long epoch, HistoryPosition position) {
    public static final AppliedRevision NONE = new AppliedRevision(0, new HistoryPosition(0, 0));

    /** Returns whether the node may adopt {@code catalog} from a leader of {@code leaderEpoch}. */
    boolean permitsCatalog(long leaderEpoch, Catalog catalog) {
        return (leaderEpoch > epoch && catalog.supersedesEpoch(epoch))
                || (leaderEpoch >= epoch && catalog.includesPosition(position));
    }
}
