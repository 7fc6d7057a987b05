package org.gngtree.cluster.membership;

import java.util.Objects;
import java.util.UUID;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.jspecify.annotations.Nullable;

/**
 * The last catalog revision that a node has applied.
 *
 * @param epoch that of the catalog; after an adoption, the first one whose ids the node has not seen
 * @param unconfirmed whether no confirmed leader has answered the node since it adopted its cluster
 * @param workerCount the number of workers in the catalog, or 0 if it is unknown
 */
public record AppliedRevision(Epoch epoch, HistoryPosition position, boolean unconfirmed, int workerCount) {
    public static final AppliedRevision NONE = new AppliedRevision(new Epoch(null, 0), new HistoryPosition(0, 0));

    public AppliedRevision(Epoch epoch, HistoryPosition position) {
        this(epoch, position, false, 0);
    }

    AppliedRevision advanceTo(Catalog catalog) {
        return new AppliedRevision(
                catalog.findEpoch(),
                catalog.findPosition(),
                unconfirmed,
                catalog.listWorkers().size());
    }

    AppliedRevision withUnconfirmed(boolean isUnconfirmed) {
        return new AppliedRevision(epoch, position, isUnconfirmed, workerCount);
    }

    /** Returns the state of this node before its first catalog of {@code clusterId}. */
    AppliedRevision moveToCluster(@Nullable UUID clusterId) {
        return Objects.equals(clusterId, epoch.clusterId())
                ? this
                : new AppliedRevision(
                        new Epoch(clusterId, epoch.number() + (isEmpty() ? 0 : 1)), NONE.position, true, 0);
    }

    boolean isEmpty() {
        return position.revision() == 0;
    }

    /** Returns whether the node may move to {@code catalog}. It may have missed a recovery of release 0.4.0 or earlier. */
    boolean permitsCatalog(Catalog catalog) {
        Epoch offered = catalog.findEpoch();
        boolean isSuperseded = epoch.clusterId() == null
                && offered.number() > epoch.number()
                && catalog.supersedesEpoch(epoch.number());
        return Objects.equals(offered.clusterId(), epoch.clusterId())
                && offered.number() >= epoch.number()
                && (isSuperseded || catalog.includesPosition(position));
    }
}
