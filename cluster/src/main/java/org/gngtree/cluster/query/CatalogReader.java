package org.gngtree.cluster.query;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.lease.ReadLease;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.LostEdits;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the catalog for queries, row reads and tree nodes, which need no coordinator. It uses the local replica unless
 * there is evidence that the replica is out of date. Thread-safe. See journal/stale-reads.md.
 *
 * <ul>
 *   <li>Without a {@link ReadLease}, the read fails.
 *   <li>If the client has seen a later generation of the dataset, the read waits for it or for the leader's catalog.
 *   <li>After a recovery, the read fails while the catalog may have {@link LostEdits}.
 *   <li>If this process was paused, reads wait for one update, for at most {@link #UPDATE_TIMEOUT}.
 * </ul>
 */
public final class CatalogReader {
    /** Shorter than the pause after which the leader counts a node as down, and acknowledges changes without it. */
    private static final Duration MIN_PAUSE = Duration.ofSeconds(3);

    private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext node;
    private final ReadLease lease;
    private volatile LostEdits lostEdits = new LostEdits(Catalog.EMPTY);
    private volatile CompletableFuture<?> update = CompletableFuture.completedFuture(true);

    /** Written after {@link #update}, and read before it. */
    private volatile long lastCheckNanoTime;

    public CatalogReader(NodeContext node, ReadLease lease) {
        this.node = node;
        this.lease = lease;
        lastCheckNanoTime = node.scheduler().getNanoTime();
    }

    /** Starts an update if the process has been paused since the previous call. The node calls this every second. */
    public synchronized void checkForPause() {
        if (wasPaused() && node.catalogClient().isSynchronized()) {
            CompletableFuture<Catalog> latest = node.tasks().forkTask(node.catalogClient()::readLatest);
            update = node.tasks().forkTask(() -> node.tasks().awaitDone(latest, UPDATE_TIMEOUT));
        }
        lastCheckNanoTime = node.scheduler().getNanoTime();
    }

    /** Applies {@code lookup} to the replica, or to the latest catalog if the replica is out of date or the lookup fails. */
    public <T> T lookUp(String dataset, @Nullable Long knownGeneration, Function<Catalog, T> lookup) {
        checkForPause();
        LostEdits.awaitReports(node, node::getCatalog, this::getLostEdits, dataset);
        lease.awaitValidity();
        update.join();
        Catalog catalog =
                node.catalogClient().awaitCatalog(candidate -> hasGeneration(candidate, dataset, knownGeneration));
        return hasGeneration(catalog, dataset, knownGeneration)
                ? node.catalogClient().lookUp(candidate -> applyLookup(candidate, dataset, lookup))
                : applyLookup(catalog, dataset, lookup);
    }

    /** Returns what {@link #lookUp} would return if that does not block. */
    public <T> Optional<T> tryLookUp(String dataset, @Nullable Long knownGeneration, Function<Catalog, T> lookup) {
        boolean isUsable = lease.isValid()
                && !wasPaused()
                && update.isDone()
                && hasGeneration(node.getCatalog(), dataset, knownGeneration);
        try {
            return isUsable ? Optional.of(applyLookup(node.getCatalog(), dataset, lookup)) : Optional.empty();
        } catch (ApiException error) {
            return Optional.empty();
        }
    }

    /** Throws a retryable error if {@code dataset} is below {@code minRevision}, unless that bound stems from another cluster. */
    public void checkRevision(
            Catalog catalog, String dataset, @Nullable Long minRevision, @Nullable String knownClusterId) {
        if (minRevision != null
                && catalog.getDatasetRevision(dataset) < minRevision
                && (knownClusterId == null
                        || knownClusterId.equalsIgnoreCase(
                                node.getClusterId(catalog).toString()))) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "min_revision is " + minRevision + ", but the latest revision is "
                            + catalog.getDatasetRevision(dataset));
        }
    }

    private <T> T applyLookup(Catalog catalog, String dataset, Function<Catalog, T> lookup) {
        getLostEdits(catalog).checkReadable(catalog, dataset);
        return lookup.apply(catalog);
    }

    private LostEdits getLostEdits(Catalog catalog) {
        LostEdits cached = lostEdits;
        if (!cached.appliesTo(catalog)) {
            cached = new LostEdits(catalog);
            lostEdits = cached;
        }
        return cached;
    }

    private boolean wasPaused() {
        return node.tasks().hasElapsed(lastCheckNanoTime, MIN_PAUSE);
    }

    private static boolean hasGeneration(Catalog catalog, String dataset, @Nullable Long generation) {
        return generation == null || generation <= catalog.getGeneration(dataset);
    }
}
