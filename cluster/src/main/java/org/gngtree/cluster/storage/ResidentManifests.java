package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.ManifestCache.LoadedManifest;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.shard.ShardSummary;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used manifests that fit {@link MemoryPool#MANIFEST_CACHE}, by file name. Queries need only a manifest's router, and
 * the upkeep of files only a few of its summaries, so the rest is dropped first. Thread-safe.
 */
final class ResidentManifests {
    /** The routers of the serving version and its successor stay even if they exceed the limit. */
    private static final int MIN_ROUTER_COUNT = 2;

    /** The last whole manifest stays above the limit for this long after a use, so that a build or repair reads it once. */
    private static final Duration MAX_IDLE_DURATION = Duration.ofMinutes(1);

    private final Scheduler scheduler;
    private final long limitBytes;
    private final MemoryBudget.Reservation reservation;

    /** The least recently used one comes first. */
    private final SequencedMap<String, Entry> entries = new LinkedHashMap<>();

    private volatile long residentBytes;

    ResidentManifests(Scheduler scheduler, MemoryBudget memory) {
        this.scheduler = scheduler;
        limitBytes = memory.getLimitBytes(MemoryPool.MANIFEST_CACHE);
        reservation = memory.openReservation(MemoryPool.MANIFEST_CACHE);
    }

    /** Returns the router if it is resident, and records its use. */
    synchronized Optional<ShardRouter> findRouter(String name) {
        return useEntry(name).map(entry -> entry.router);
    }

    /** Returns the whole manifest if it is resident, and records its use. */
    synchronized Optional<LoadedManifest> findManifest(String name) {
        return useEntry(name).map(entry -> {
            entry.manifestUseNanoTime = scheduler.getNanoTime();
            return entry.loaded;
        });
    }

    synchronized Optional<ShardSummary> findSummary(String name, int shard) {
        return Optional.ofNullable(entries.get(name)).map(entry -> entry.localSummaries.get(shard));
    }

    /** Keeps the summaries of the shards that this node stores for as long as the router. */
    synchronized void keepSummaries(String name, Map<Integer, ShardSummary> summaries) {
        useEntry(name).ifPresent(entry -> entry.localSummaries = summaries);
    }

    /** Returns whether {@code name} is absent, and adding it with {@code byteCount} bytes would evict nothing. */
    synchronized boolean canAddWithoutEviction(String name, long byteCount) {
        return !entries.containsKey(name)
                && (entries.size() < MIN_ROUTER_COUNT || residentBytes + byteCount <= limitBytes);
    }

    /** {@code manifestBytes} is the size of {@code loaded} without its router. */
    void addManifest(String name, LoadedManifest loaded, long manifestBytes) {
        Entry added = new Entry(loaded, manifestBytes, scheduler.getNanoTime());
        synchronized (this) {
            entries.putLast(name, added);
            dropManifests(entry -> !entry.equals(added));
            while (sumBytes() > limitBytes && entries.size() > MIN_ROUTER_COUNT) {
                entries.pollFirstEntry();
            }
            residentBytes = sumBytes();
        }
        updateReservation();
    }

    /** Also drops idle manifests, but not their routers, while the limit is exceeded. */
    void removeManifests(Predicate<String> isObsolete) {
        synchronized (this) {
            entries.keySet().removeIf(isObsolete);
            dropManifests(entry -> scheduler.getNanoTime() - entry.manifestUseNanoTime > MAX_IDLE_DURATION.toNanos());
            residentBytes = sumBytes();
        }
        updateReservation();
    }

    private void dropManifests(Predicate<Entry> isDroppable) {
        long excessBytes = sumBytes() - limitBytes;
        for (Entry entry : entries.values()) {
            if (excessBytes > 0 && entry.loaded != null && isDroppable.test(entry)) {
                entry.loaded = null;
                excessBytes -= entry.manifestBytes;
            }
        }
    }

    private Optional<Entry> useEntry(String name) {
        Optional<Entry> entry = Optional.ofNullable(entries.get(name));
        entry.ifPresent(found -> entries.putLast(name, found));
        return entry;
    }

    private long sumBytes() {
        return entries.values().stream()
                .mapToLong(entry -> entry.routerBytes + (entry.loaded == null ? 0 : entry.manifestBytes))
                .sum();
    }

    private void updateReservation() {
        reservation.followSize(() -> residentBytes);
    }

    private static final class Entry {
        private final ShardRouter router;
        private final long routerBytes;
        private final long manifestBytes;
        private @Nullable LoadedManifest loaded;
        private long manifestUseNanoTime;
        private Map<Integer, ShardSummary> localSummaries = Map.of();

        Entry(LoadedManifest loaded, long manifestBytes, long nanoTime) {
            this.router = loaded.router();
            this.routerBytes = router.estimateBytes();
            this.manifestBytes = manifestBytes;
            this.loaded = loaded;
            this.manifestUseNanoTime = nanoTime;
        }
    }
}
