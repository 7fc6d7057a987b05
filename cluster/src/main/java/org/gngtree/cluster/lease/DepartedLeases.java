package org.gngtree.cluster.lease;

import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Departures;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Decides, during one leader term, when the leases of all removed and replaced processes have expired. Such a process may still run, and
 * confirms nothing. From feature level 2 on the catalog records the expiry; below it, each new leader waits again. See
 * journal/K761-lease-outlives-membership.md.
 */
public final class DepartedLeases {
    private final NodeContext node;
    private final Leadership leadership;
    private volatile Departures expired = Departures.NONE;

    /** Only the thread of {@link #runPass} uses it. */
    private @Nullable Countdown countdown;

    public DepartedLeases(NodeContext node, Leadership leadership) {
        this.node = node;
        this.leadership = leadership;
    }

    /** Returns whether only the members of {@code catalog} can have a lease. */
    boolean haveExpired(Catalog catalog) {
        Departures departures = Departures.fromCatalog(catalog);
        return departures.equals(expired)
                || departures.equals(catalog.memberChanges().resolveExpiredDepartures());
    }

    /** Sends nothing unless a node has been removed or replaced since the last recorded expiry. */
    public void runPass() {
        Catalog catalog = leadership.getCatalog();
        Departures departures = Departures.fromCatalog(catalog);
        if (departures.equals(catalog.memberChanges().resolveExpiredDepartures())) {
            return;
        }
        if (countdown == null || !countdown.departures.equals(departures)) {
            if (JoinConfirmer.updateWorkerMajority(node, catalog)) {
                countdown = new Countdown(departures, node.scheduler().getNanoTime());
            }
        } else if (node.tasks().hasElapsed(countdown.startNanoTime, ReadLease.EXPIRY_DELAY)) {
            expired = departures;
            if (catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
                leadership.commitCommand(new MemberCommands.ExpireLeases(departures));
            }
        }
    }

    /** A majority of the workers had applied {@code departures} at {@code startNanoTime}. */
    private record Countdown(Departures departures, long startNanoTime) {}
}
