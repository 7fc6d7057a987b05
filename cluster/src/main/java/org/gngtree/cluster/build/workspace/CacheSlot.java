package org.gngtree.cluster.build.workspace;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Holds a partition's value for the deepest level of the upper tree so far, and its bytes of the {@link CacheBudget}. Thread-safe. */
final class CacheSlot<T> {
    private final CacheBudget budget;
    private volatile @Nullable Entry<T> entry;

    CacheSlot(CacheBudget budget) {
        this.budget = budget;
    }

    @Nullable
    Entry<T> getEntry() {
        return entry;
    }

    Optional<T> findValue(int levelCount) {
        return Optional.ofNullable(entry)
                .filter(held -> held.levelCount == levelCount)
                .map(Entry::value);
    }

    /** Stores {@code offered} if its bytes can be reserved. */
    synchronized void offerEntry(Entry<T> offered) {
        if (clearBelow(offered.levelCount) && budget.tryReserveBytes(offered.byteCount)) {
            entry = offered;
        }
    }

    /** Like {@link #offerEntry}, and takes over the bytes that the caller has reserved. */
    synchronized void offerReservedEntry(Entry<T> offered) {
        if (clearBelow(offered.levelCount)) {
            entry = offered;
        } else {
            budget.releaseBytes(offered.byteCount);
        }
    }

    /** Drops an entry of fewer than {@code levelCount} levels, and returns whether the slot is empty. */
    synchronized boolean clearBelow(int levelCount) {
        Entry<T> previous = entry;
        if (previous != null && previous.levelCount < levelCount) {
            entry = null;
            budget.releaseBytes(previous.byteCount);
        }
        return entry == null;
    }

    record Entry<T>(int levelCount, T value, long byteCount) {}
}
