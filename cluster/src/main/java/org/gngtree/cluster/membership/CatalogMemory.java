package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogSize;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/** Charges the estimated heap of a large catalog to {@link MemoryPool#CATALOG}. See journal/K62-catalog-size.md. */
final class CatalogMemory {
    /** A measurement visits each file, so it is not repeated for every command. */
    static final Duration MEASUREMENT_INTERVAL = Duration.ofSeconds(1);

    private final NodeRole role;
    private final Scheduler scheduler;
    private final MemoryBudget.Reservation reservation;
    private final long unchargedBytes;

    /** Null while no thread follows the changes. */
    private final AtomicReference<@Nullable Catalog> latestCatalog = new AtomicReference<>();

    CatalogMemory(NodeRole role, Scheduler scheduler, MemoryBudget memory) {
        this.role = role;
        this.scheduler = scheduler;
        this.reservation = memory.openReservation(MemoryPool.CATALOG);
        this.unchargedBytes = memory.getFractionBytes(MemoryPool.UNCHARGED_CATALOG_FRACTION);
    }

    /** Runs under the replica's monitor, so another thread resizes the reservation, which evicts cached indexes. */
    void chargeCatalog(Catalog catalog) {
        if (latestCatalog.getAndSet(catalog) == null) {
            scheduler.startThread(this::followChanges);
        }
    }

    private void followChanges() {
        Catalog catalog;
        do {
            catalog = Objects.requireNonNull(latestCatalog.get());
            long byteCount = CatalogSize.measureCatalog(catalog)
                    .computeNodeBytes(role, catalog.listAcceptingWorkers().size());
            reservation.forceResize(Math.max(0, byteCount - unchargedBytes));
            new Tasks(scheduler).sleep(MEASUREMENT_INTERVAL);
        } while (!latestCatalog.compareAndSet(catalog, null));
    }
}
