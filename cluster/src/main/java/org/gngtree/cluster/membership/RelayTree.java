package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogUpdate;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Arranges the workers that request a large catalog update in a tree, in the order of their requests. The leader serves the first level, and
 * refers every other worker to its parent's {@link CatalogRelay}. Thread-safe. See journal/ten-billion-rows.md.
 */
final class RelayTree {
    static final int FAN_OUT = 16;

    /** A request shows only for a short time that its worker is alive. */
    static final Duration MAX_AGE = Duration.ofSeconds(10);

    private final Scheduler scheduler;
    private final Predicate<Catalog> isFarBehind;
    private final List<NodeDescriptor> workers = new ArrayList<>();

    /** Every worker of the tree is about to have this catalog, or a later one. */
    private Catalog target = Catalog.EMPTY;

    private long startNanoTime;

    /** {@code isFarBehind} accepts a catalog from which the update to the leader's is large. */
    RelayTree(Scheduler scheduler, Predicate<Catalog> isFarBehind) {
        this.scheduler = scheduler;
        this.isFarBehind = isFarBehind;
    }

    /**
     * Returns the referral for {@code worker}, or null if the leader must send it {@code update}.
     *
     * @param catalog the leader's catalog from before it created {@code update}
     */
    synchronized CatalogRelay.@Nullable Referral referWorker(
            NodeDescriptor worker, Catalog catalog, CatalogUpdate update) {
        long nanoTime = scheduler.getNanoTime();
        if (workers.isEmpty() || nanoTime - startNanoTime > MAX_AGE.toNanos() || isFarBehind.test(target)) {
            workers.clear();
            target = catalog;
            startNanoTime = nanoTime;
        }
        if (!workers.contains(worker)) {
            workers.add(worker);
        }
        int parentIndex = workers.indexOf(worker) / FAN_OUT - 1;
        return parentIndex < 0
                ? null
                : new CatalogRelay.Referral(
                        workers.get(parentIndex),
                        new AppliedRevision(target.findEpoch(), target.findPosition()),
                        update.snapshot() != null);
    }
}
