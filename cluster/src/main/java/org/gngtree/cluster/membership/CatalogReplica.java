package org.gngtree.cluster.membership;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogLog;
import org.gngtree.cluster.catalog.CatalogUpdate;

/**
 * This node's copy of the catalog, which holds committed state only, but may lag. Thread-safe.
 *
 * <p>It lives in memory, so an old disk can never bring back an old catalog. Whether an update comes from the leader or from
 * a peer, it never moves to a history that lacks a revision which this node has applied, except after a forced recovery.
 */
final class CatalogReplica {
    /** Holds the publication of about 90,000 shards. */
    private static final int MAX_RECENT_BYTES = 2 << 20;

    private final CatalogLog log = new CatalogLog(MAX_RECENT_BYTES);
    private final HistoryMarker historyMarker;
    private final List<Consumer<Catalog>> listeners = new CopyOnWriteArrayList<>();

    CatalogReplica(HistoryMarker historyMarker) {
        this.historyMarker = historyMarker;
    }

    Catalog getCatalog() {
        return log.getCatalog();
    }

    CompletableFuture<Boolean> getNextChange() {
        return log.getNextChange();
    }

    void addListener(Consumer<Catalog> listener) {
        listeners.add(listener);
    }

    /** The first call reads the disk, so it must precede the synchronized methods. */
    AppliedRevision getAppliedRevision() {
        return historyMarker.getHistory();
    }

    /** Applies an update from a node of {@code epoch}. Others may have been applied since it was requested for {@code requested}. */
    synchronized void applyUpdate(long epoch, CatalogUpdate update, Catalog requested) {
        AppliedRevision applied = getAppliedRevision();
        if (epoch == applied.epoch() && update.findEndRevision() <= getCatalog().revision()) {
            return;
        }
        Catalog base = update.decodeBase(requested);
        Catalog updated = update.applyEntries(base);
        if (!applied.permitsCatalog(epoch, updated)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the received catalog lacks revision " + applied.position().revision() + " of epoch "
                            + applied.epoch());
        }
        historyMarker.setHistory(new AppliedRevision(epoch, updated.findPosition()));
        listeners.forEach(listener -> listener.accept(updated));
        log.recordUpdate(base, update, updated);
    }

    /** Returns the update for a peer that has {@code applied} with {@code historyHash}, if it lags and may adopt this catalog. */
    synchronized Optional<EpochUpdate> createUpdate(AppliedRevision applied, long historyHash) {
        AppliedRevision own = getAppliedRevision();
        return own.equals(applied) || !applied.permitsCatalog(own.epoch(), getCatalog())
                ? Optional.empty()
                : Optional.of(new EpochUpdate(
                        own.epoch(), log.createUpdate(applied.position().revision(), historyHash)));
    }

    record EpochUpdate(long epoch, CatalogUpdate update) {}
}
