package org.gngtree.cluster.query.cache;

import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;

/**
 * The claim of an index on the {@link ShardCache}, highest first. The indexes of one priority get what the higher ones leave of its limit,
 * so none displaces an index of a higher priority. See journal/shard-priorities.md.
 */
enum ShardPriority {
    /** This worker answers the queries of a latest version for it. */
    SERVING(9.0 / 16, true),
    /** This worker will answer for it once a running build commits. */
    UPCOMING(1, false),
    /** A standby index, or one of an older version, that a request has used recently. */
    REQUESTED(1, true),
    /** Any other index. Its small limit keeps the reservations of other pools from evicting it, which would reload it repeatedly. */
    STANDBY(9.0 / 32, false);

    private final double maxHeapFraction;
    private final boolean isSearched;

    ShardPriority(double maxHeapFraction, boolean isSearched) {
        this.maxHeapFraction = maxHeapFraction;
        this.isSearched = isSearched;
    }

    /** Returns whether queries use such an index. It then yields memory to a build late, and loses only its codes at first. */
    boolean isSearched() {
        return isSearched;
    }

    /** Returns how many bytes the indexes of this priority and of all higher ones may take now. */
    long computeLimitBytes(MemoryBudget memory, Catalog catalog) {
        // A limit falls at the start of a build, and not with each of its reservations, so that one marking cycle frees
        // the excess.
        boolean isBuilding = catalog.findProgressingBuild()
                .filter(build -> build.version() == null)
                .isPresent();
        long yieldedBytes = isBuilding ? memory.getLimitBytes(MemoryPool.BUILD_TASKS) : 0;
        return Math.min(
                memory.getFractionBytes(maxHeapFraction) - yieldedBytes,
                memory.getShardCacheCapacity(isSearched ? MemoryPool.SERVING_FRACTION : MemoryPool.BORROWING_FRACTION));
    }
}
