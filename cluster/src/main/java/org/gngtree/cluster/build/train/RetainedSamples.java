package org.gngtree.cluster.build.train;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.gngtree.cluster.build.source.Partition;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;

/**
 * The hash samples of chunk slices from earlier builds, in {@link MemoryPool#SAMPLE_CACHE}. A rebuild with the same seed samples the same
 * rows, each of which would take a disk read. Thread-safe.
 */
final class RetainedSamples {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final MemoryBudget.Reservation reservation;
    /** From the least recently used on. */
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private long reservedBytes;

    RetainedSamples(MemoryBudget memory) {
        reservation = memory.openReservation(MemoryPool.SAMPLE_CACHE);
    }

    /** Returns rows that the caller must not modify. */
    synchronized Optional<RowBlock> findRows(Key key, long buildId) {
        return Optional.ofNullable(entries.computeIfPresent(key, (_, entry) -> new Entry(entry.rows, buildId)))
                .map(Entry::rows);
    }

    /** Stores {@code rows} if there is room. Only samples of other builds give way, or a sample that is too large would evict itself. */
    synchronized void offerRows(Key key, long buildId, RowBlock rows) {
        if (entries.containsKey(key)) {
            return;
        }
        Entry offered = new Entry(rows, buildId);
        Iterator<Entry> iterator = entries.values().iterator();
        while (!reservation.tryResize(reservedBytes + offered.estimateBytes())) {
            Entry oldest = iterator.hasNext() ? iterator.next() : offered;
            if (oldest.lastBuildId == buildId) {
                return;
            }
            iterator.remove();
            reservedBytes -= oldest.estimateBytes();
            reservation.forceResize(reservedBytes);
        }
        reservedBytes += offered.estimateBytes();
        entries.put(key, offered);
    }

    /** Keeps only the samples of the chunk names that {@code filter} accepts, so that no erased row stays in memory. */
    synchronized void retainChunks(Predicate<String> filter) {
        if (entries.keySet().removeIf(key -> !filter.test(key.chunkName))) {
            reservedBytes =
                    entries.values().stream().mapToLong(Entry::estimateBytes).sum();
            reservation.forceResize(reservedBytes);
        }
    }

    /** All that determines the sample of a slice. */
    record Key(
            String chunkName,
            long firstLiveId,
            long liveContentHash,
            int firstRow,
            int rowCount,
            long seed,
            TrainingVariant variant) {
        static Key create(Partition slice, TreeParameters parameters) {
            return new Key(
                    slice.chunk().blobName(),
                    slice.chunk().findFirstLiveId(),
                    slice.chunk().computeLiveContentHash(),
                    slice.firstRow(),
                    slice.rowCount(),
                    parameters.seed(),
                    parameters.variant());
        }
    }

    private record Entry(RowBlock rows, long lastBuildId) {
        long estimateBytes() {
            return ENTRY_OVERHEAD_BYTES + BuildSizing.estimateRowBytes(rows.getRowCount(), rows.getDimension());
        }
    }
}
