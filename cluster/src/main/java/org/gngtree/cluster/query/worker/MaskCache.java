package org.gngtree.cluster.query.worker;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.search.RowMask;

/**
 * The masks of recent filters and the codes that they have gathered, within {@link MemoryPool#FILTER_CACHE}. A filter displaces only
 * other filters, so one that exceeds the pool keeps the shards that came first. Thread-safe.
 */
final class MaskCache {
    /** Other pools cannot reclaim this one, so it empties itself. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

    private static final int ENTRY_OVERHEAD_BYTES = 512;

    private final Scheduler scheduler;
    private final Tasks tasks;
    private final MemoryBudget.Reservation reservation;

    /** In the order of use. */
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private long usedBytes;
    private boolean isExpiring;

    MaskCache(MemoryBudget memory, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.tasks = new Tasks(scheduler);
        this.reservation = memory.openReservation(MemoryPool.FILTER_CACHE);
    }

    synchronized Optional<RowMask> findMask(Key key) {
        Entry entry = entries.get(key);
        if (entry == null) {
            return Optional.empty();
        }
        entry.lastUseNanoTime = scheduler.getNanoTime();
        return Optional.of(entry.mask);
    }

    /** Returns the mask to search with. It is kept, and may gather codes, as far as there is memory. {@code key} must be absent. */
    synchronized RowMask addMask(Key key, RowMask mask) {
        Entry entry = new Entry(key, mask);
        entries.put(key, entry);
        if (!tryGrowEntry(entry, ENTRY_OVERHEAD_BYTES + mask.getMemoryBytes())) {
            entries.remove(key);
            return mask;
        }
        if (!isExpiring) {
            isExpiring = true;
            scheduler.startThread(() -> {
                do {
                    tasks.sleep(IDLE_TIMEOUT.dividedBy(2));
                } while (discardIdleEntries());
            });
        }
        return entry.mask;
    }

    private synchronized boolean tryGrowEntry(Entry entry, long byteCount) {
        if (entries.get(entry.key) != entry) {
            return false;
        }
        Iterator<Entry> oldest = entries.values().iterator();
        while (!reservation.tryResize(usedBytes + byteCount)) {
            if (!oldest.hasNext()) {
                reservation.forceResize(usedBytes);
                return false;
            }
            Entry other = oldest.next();
            if (!other.key.filterDigest.equals(entry.key.filterDigest)
                    || !other.key.historyId.equals(entry.key.historyId)
                    || other.key.editRevision < entry.key.editRevision) {
                oldest.remove();
                usedBytes -= other.byteCount;
            }
        }
        entry.byteCount += byteCount;
        usedBytes += byteCount;
        return true;
    }

    /** Returns whether entries remain. */
    private synchronized boolean discardIdleEntries() {
        entries.values().removeIf(entry -> tasks.hasElapsed(entry.lastUseNanoTime, IDLE_TIMEOUT));
        usedBytes =
                entries.values().stream().mapToLong(entry -> entry.byteCount).sum();
        reservation.forceResize(usedBytes);
        isExpiring = !entries.isEmpty();
        return isExpiring;
    }

    /** A digest keeps large operands, and values that are erased later, out of the cache. */
    record Key(String historyId, String indexName, long editRevision, String filterDigest) {}

    private final class Entry {
        private final Key key;
        private final RowMask mask;
        private long byteCount;
        private long lastUseNanoTime = scheduler.getNanoTime();

        Entry(Key key, RowMask mask) {
            this.key = key;
            this.mask = mask.withGathering(addedBytes -> tryGrowEntry(this, addedBytes));
        }
    }
}
