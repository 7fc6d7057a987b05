package org.gngtree.cluster.membership;

import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;

/** Charges the estimated heap of a large catalog to {@link MemoryPool#CATALOG}. See journal/K62-catalog-size.md. */
final class CatalogMemory {
    private static final long BYTES_PER_BLOB = 240;

    /** Includes a name of 70 characters and a content fingerprint. */
    private static final long BYTES_PER_INPUT_FILE = 420;

    /** A worker's index of the files on its own disk. */
    private static final long BYTES_PER_LOCAL_REPLICA = 200;

    private final NodeRole role;
    private final Scheduler scheduler;
    private final MemoryBudget.Reservation reservation;
    private final long unchargedBytes;
    private volatile long chargedBytes;

    CatalogMemory(NodeRole role, Scheduler scheduler, MemoryBudget memory) {
        this.role = role;
        this.scheduler = scheduler;
        this.reservation = memory.openReservation(MemoryPool.CATALOG);
        this.unchargedBytes = memory.getFractionBytes(MemoryPool.UNCHARGED_CATALOG_FRACTION);
    }

    /** Runs under the replica's monitor, so another thread resizes the reservation, which evicts cached indexes. */
    void chargeCatalog(Catalog catalog) {
        long byteCount = Math.max(0, estimateBytes(catalog) - unchargedBytes);
        if (byteCount != chargedBytes) {
            chargedBytes = byteCount;
            scheduler.startThread(() -> reservation.followSize(() -> chargedBytes));
        }
    }

    private long estimateBytes(Catalog catalog) {
        long blobCount = catalog.blobs().size();
        long fileCount = catalog.datasets().values().stream()
                .mapToLong(dataset -> dataset.input().files().size())
                .sum();
        long mergedBytes = catalog.datasets().values().stream()
                .flatMap(dataset -> dataset.input().files().stream())
                .mapToLong(file -> file.merged() == null ? 0 : file.merged().countBytes())
                .sum();
        long copyBytes = blobCount * BYTES_PER_BLOB + fileCount * BYTES_PER_INPUT_FILE + mergedBytes;
        if (role == NodeRole.COORDINATOR) {
            // The state machine holds a second copy.
            return 2 * copyBytes;
        }
        int workerCount = Math.max(catalog.listAcceptingWorkers().size(), Catalog.MAX_REPLICA_COUNT);
        return copyBytes + blobCount * Catalog.MAX_REPLICA_COUNT / workerCount * BYTES_PER_LOCAL_REPLICA;
    }
}
