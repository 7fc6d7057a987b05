package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogLog;
import org.gngtree.cluster.catalog.CatalogUpdate;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.runtime.Tasks;

/**
 * This node's copy of the catalog, which holds committed state only, but may lag. Thread-safe.
 *
 * <p>It lives in memory, so an old disk can never bring back an old catalog. Whether an update comes from the leader or from
 * a peer, it never moves to a history that lacks a revision which this node has applied, unless the node adopts another cluster.
 */
final class CatalogReplica {
    /** Holds the publication of about 90,000 shards. */
    private static final int MAX_RECENT_BYTES = 2 << 20;

    private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(8);

    private final CatalogLog log = new CatalogLog(MAX_RECENT_BYTES);
    private final HistoryMarker historyMarker;
    private final SnapshotTransfer transfer;
    private final List<Consumer<Catalog>> listeners = new CopyOnWriteArrayList<>();

    /** Each snapshot that is being loaded takes as much memory as the catalog. */
    private final Semaphore snapshotPermit = new Semaphore(1, true);

    CatalogReplica(HistoryMarker historyMarker, SnapshotTransfer transfer) {
        this.transfer = transfer;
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

    /** Returns the catalog, unless it belongs to another history than {@code epoch}. */
    synchronized Optional<Catalog> findCatalog(Epoch epoch) {
        return Optional.of(getCatalog())
                .filter(catalog -> epoch.hasSameHistory(catalog.findEpoch())
                        && epoch.hasSameHistory(getAppliedRevision().epoch()));
    }

    /** Runs {@code task} while no snapshot is being loaded, so that it may use the memory of one. */
    <T> T runWithSnapshotPermit(Supplier<T> task) {
        return Tasks.runWithPermit(snapshotPermit, task);
    }

    boolean isLoadingSnapshot() {
        return snapshotPermit.availablePermits() == 0;
    }

    /** Applies an update from a node of {@code epoch}. Others may have been applied since it was requested for {@code requested}. */
    void applyUpdate(Epoch epoch, CatalogUpdate offered, Catalog requested) {
        applyUpdate(epoch, offered, requested, false);
    }

    /** Like the other overload; {@code isConfirmed} states that the sender is a leader with a confirmed history. */
    void applyUpdate(Epoch epoch, CatalogUpdate offered, Catalog requested, boolean isConfirmed) {
        if (offered.snapshot() == null) {
            installUpdate(epoch, requested, offered, isConfirmed);
            return;
        }
        runWithSnapshotPermit(() -> {
            if (!includesUpdate(epoch, offered)) {
                CatalogUpdate update = transfer.completeUpdate(offered);
                installUpdate(epoch, transfer.runCodec(() -> update.decodeBase(requested)), update, isConfirmed);
            }
            return true;
        });
    }

    /** Moves to {@code committed}, a catalog of {@code epoch}, unless the replica has reached it. */
    void adoptCatalog(Epoch epoch, Catalog committed) {
        installUpdate(epoch, committed, new CatalogUpdate(null, committed.revision(), List.of()), false);
    }

    /**
     * Counts {@code committed} as applied, so that this node reports it and adopts no catalog without it. Returns whether it is on
     * the disk.
     */
    boolean saveCommittedRevision(AppliedRevision committed) {
        var _ = getAppliedRevision();
        synchronized (this) {
            AppliedRevision applied = getAppliedRevision();
            if (!applied.epoch().hasSameHistory(committed.epoch())
                    && !(applied.equals(AppliedRevision.NONE)
                            && committed.epoch().clusterId() == null)) {
                return false;
            }
            if (applied.position().revision() < committed.position().revision()) {
                historyMarker.setHistory(committed.withUnconfirmed(applied.unconfirmed()));
            }
        }
        historyMarker.flushHistory(SAVE_TIMEOUT);
        return historyMarker.hasSaved(committed);
    }

    /** Refuses every catalog of another cluster from now on. Returns whether {@code clusterId} is on the disk. */
    boolean moveToCluster(UUID clusterId) {
        var _ = getAppliedRevision();
        AppliedRevision moved;
        synchronized (this) {
            moved = getAppliedRevision().moveToCluster(clusterId);
            historyMarker.setHistory(moved);
        }
        historyMarker.flushHistory(SAVE_TIMEOUT);
        return historyMarker.hasSaved(moved);
    }

    private boolean includesUpdate(Epoch epoch, CatalogUpdate update) {
        return findCatalog(epoch)
                .filter(catalog -> update.findEndRevision() <= catalog.revision())
                .isPresent();
    }

    private synchronized void installUpdate(Epoch epoch, Catalog base, CatalogUpdate update, boolean isConfirmed) {
        AppliedRevision applied =
                getAppliedRevision().withUnconfirmed(getAppliedRevision().unconfirmed() && !isConfirmed);
        if (includesUpdate(epoch, update)) {
            historyMarker.setHistory(applied);
            return;
        }
        Catalog updated = update.applyEntries(base);
        if (!applied.permitsCatalog(updated)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the received catalog lacks revision " + applied.position().revision() + " of epoch "
                            + applied.epoch().number());
        }
        historyMarker.setHistory(applied.advanceTo(updated));
        listeners.forEach(listener -> listener.accept(updated));
        log.recordUpdate(base, update, updated);
    }

    /** Returns the update for a peer that has {@code applied} with {@code historyHash}, if it lags and may adopt this catalog. */
    Optional<EpochUpdate> createUpdate(AppliedRevision applied, long historyHash) {

        return findOfferedEpoch(applied).flatMap(epoch -> {
            CatalogUpdate update = log.createUpdate(applied.position().revision(), historyHash, transfer::runCodec);
            // The replica may have left that history in the meantime.
            return findCatalog(epoch).isPresent()
                    ? Optional.of(new EpochUpdate(epoch, transfer.offerUpdate(update)))
                    : Optional.empty();
        });
    }

    /** Returns whether {@link #createUpdate} would return a snapshot. */
    boolean needsSnapshot(AppliedRevision applied, long historyHash) {
        return findOfferedEpoch(applied).isPresent()
                && log.needsSnapshot(applied.position().revision(), historyHash);
    }

    private Optional<Epoch> findOfferedEpoch(AppliedRevision applied) {
        return Optional.of(getCatalog())
                .filter(catalog ->
                        !catalog.findPosition().equals(applied.position()) && applied.permitsCatalog(catalog))
                .map(Catalog::findEpoch);
    }

    record EpochUpdate(Epoch epoch, CatalogUpdate update) {}
}
