package org.gngtree.cluster.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/**
 * The open shards of this worker. Thread-safe.
 *
 * <p>The shards of the latest versions and of the running build are opened in advance, so that a new version is ready
 * before it takes traffic. An open shard holds its tree and projected codes. Its full codes, which are three times as
 * large, stay in memory only while the cache is below a limit that leaves room for the next version. Beyond the budget,
 * the least recently used shards are closed, and reopened on demand.
 */
public final class ShardCache {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);
    /** The share of the budget up to which the shards that queries are sent to keep their full codes. */
    private static final double SERVING_CODE_SHARE = 0.85;
    /** The same for the other published shards, which hedged calls and failover reach. */
    private static final double OTHER_CODE_SHARE = 0.5;
    /** How far the shards that running searches hold may exceed the budget. */
    private static final long MAX_EXCESS_BYTES = 128L << 20;

    private final NodeContext node;
    private final BlobStore store;
    private final ShardRoles roles;
    private final long budgetBytes;
    private final MemoryBudget.Reservation reservation;
    private final Memoizer<String, Boolean> openings = new Memoizer<>();
    private final Map<String, Entry> entries = new TreeMap<>();

    private long residentBytes;

    public ShardCache(NodeContext node, BlobStore store, ShardRoles roles) {
        this.roles = roles;
        this.node = node;
        this.store = store;
        this.budgetBytes = node.memory().getLimitBytes(MemoryPool.SHARD_CACHE);
        this.reservation = node.memory().openReservation(MemoryPool.SHARD_CACHE);
    }

    /** Runs {@code search} on the named shards, which stay open until it returns. */
    public <T> T useShards(List<String> names, Function<List<Shard>, T> search) {
        List<Entry> acquired = acquireEntries(names);
        return Tasks.joinUnwrapped(
                startWithEntries(acquired, shards -> CompletableFuture.completedFuture(search.apply(shards))));
    }

    /** Like {@link #useShards}, without blocking. The shards stay open until the future of {@code search} completes. */
    <T> CompletableFuture<T> startWithShards(List<String> names, Function<List<Shard>, CompletableFuture<T>> search) {
        List<Entry> acquired = new ArrayList<>();
        for (String name : names) {
            Entry entry = tryAcquireEntry(name);
            if (entry == null) {
                acquired.forEach(this::releaseEntry);
                return node.tasks()
                        .forkTask(() -> acquireEntries(names))
                        .thenCompose(opened -> startWithEntries(opened, search));
            }
            acquired.add(entry);
        }
        return startWithEntries(acquired, search);
    }

    private <T> CompletableFuture<T> startWithEntries(
            List<Entry> acquired, Function<List<Shard>, CompletableFuture<T>> search) {
        List<Shard> shards = new ArrayList<>();
        acquired.forEach(entry -> shards.add(entry.shard));
        return CompletableFuture.completedFuture(shards).thenCompose(search).whenComplete((_, error) -> {
            // The caller retries a failed set in halves, which eventually isolates the damaged shard.
            if (error != null && error.getCause() instanceof UncheckedIOException ioError && acquired.size() == 1) {
                store.markDamaged(acquired.getFirst().name, String.valueOf(ioError.getCause()));
                evictEntry(acquired.getFirst());
            }
            acquired.forEach(this::releaseEntry);
        });
    }

    private List<Entry> acquireEntries(List<String> names) {
        List<Entry> acquired = new ArrayList<>();
        try {
            names.forEach(name -> acquired.add(acquireEntry(name, Scheduler.WorkClass.DISK)));
            return acquired;
        } catch (RuntimeException error) {
            acquired.forEach(this::releaseEntry);
            throw error;
        }
    }

    /** Opens shard {@code name} if necessary, and returns whether that succeeded. */
    boolean loadShard(String name) {
        return Tasks.tryAction(
                "Loading " + name, () -> releaseEntry(acquireEntry(name, Scheduler.WorkClass.BACKGROUND)));
    }

    /** Opens the shards that are about to be searched, and closes the others once they are idle. */
    void maintainShards() {
        SortedSet<String> expectedNames = store.listIntactNames();
        expectedNames.removeIf(name -> !BlobKind.SHARD.matchesName(name) || !roles.isCurrent(name));
        for (Entry entry : listEntries()) {
            boolean isObsolete =
                    !expectedNames.contains(entry.name) && node.tasks().hasElapsed(entry.lastUseNanoTime, IDLE_TIMEOUT);
            if (isObsolete) {
                evictEntry(entry);
            }
        }
        for (Entry entry : listEntries().stream()
                .sorted(Comparator.comparing(open -> !roles.isPreferred(open.name)))
                .toList()) {
            if (!entry.isResident && expectedNames.contains(entry.name) && fitsCodes(entry.name, entry.codeBytes)) {
                // Queries keep using the open shard until its replacement is ready.
                Tasks.tryAction(
                        "Loading the codes of " + entry.name,
                        () -> openShard(entry.name, Scheduler.WorkClass.BACKGROUND, entry));
            }
        }
        for (String name : expectedNames) {
            if (getResidentBytes() < budgetBytes * (1 + SERVING_CODE_SHARE) / 2 && findEntry(name) == null) {
                loadShard(name);
            }
        }
    }

    private boolean fitsCodes(String name, long codeBytes) {
        double share = roles.isPreferred(name) ? SERVING_CODE_SHARE : roles.isPublished(name) ? OTHER_CODE_SHARE : 0;
        long totalBytes = getResidentBytes() + codeBytes;
        return totalBytes <= budgetBytes * share && reservation.canResize(totalBytes);
    }

    private Entry acquireEntry(String name, Scheduler.WorkClass workClass) {
        while (true) {
            Entry entry = tryAcquireEntry(name);
            if (entry != null) {
                return entry;
            }
            openShard(name, workClass, null);
        }
    }

    /** Returns null unless the shard is open. Does not block. */
    private @Nullable Entry tryAcquireEntry(String name) {
        long generation = store.getGeneration(name);
        Entry entry;
        synchronized (this) {
            entry = entries.get(name);
            if (entry != null && entry.generation == generation) {
                entry.referenceCount++;
                entry.hasBeenUsed = true;
                entry.lastUseNanoTime = node.scheduler().getNanoTime();
                return entry;
            }
        }
        if (entry != null) {
            // An open shard keeps reading a damaged file after a repair has replaced it.
            evictEntry(entry);
        }
        return null;
    }

    /** Opens shard {@code name}, unless its entry is no longer {@code replaced}. */
    private void openShard(String name, Scheduler.WorkClass workClass, @Nullable Entry replaced) {
        openings.computeShared(name, () -> {
            if (!Objects.equals(findEntry(name), replaced)) {
                return false;
            }
            evictLeastRecentlyUsed();
            long generation = store.getGeneration(name);
            Entry entry = store.openBlob(name, workClass, source -> openEntry(name, generation, source));
            Entry previous;
            synchronized (this) {
                previous = entries.put(name, entry);
                if (replaced != null) {
                    entry.hasBeenUsed = true;
                    entry.lastUseNanoTime = replaced.lastUseNanoTime;
                }
            }
            if (previous != null) {
                releaseEntry(previous);
            }
            return true;
        });
    }

    private void evictLeastRecentlyUsed() {
        for (Entry entry; (entry = findEvictableEntry()) != null; ) {
            evictEntry(entry);
        }
        if (getResidentBytes() > budgetBytes + MAX_EXCESS_BYTES) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the shards in use on " + node.getName() + " exceed its cache of " + budgetBytes + " bytes");
        }
    }

    private synchronized @Nullable Entry findEvictableEntry() {
        return residentBytes <= budgetBytes
                ? null
                : entries.values().stream()
                        .filter(entry -> entry.referenceCount == 1 && entry.hasBeenUsed)
                        .min(Comparator.comparingLong(entry -> entry.lastUseNanoTime))
                        .orElse(null);
    }

    private Entry openEntry(String name, long generation, ByteSource source) throws IOException {
        // The full codes take at most a sixth of a file. They are counted while they load.
        long codeBytes = source.getSize() / 6;
        boolean isResident;
        synchronized (this) {
            isResident = fitsCodes(name, codeBytes);
            residentBytes += isResident ? codeBytes : 0;
        }
        try {
            Shard shard = Shard.open(source, name, isResident);
            addResidentBytes(shard.getMemoryBytes());
            return new Entry(name, generation, shard, isResident, codeBytes);
        } finally {
            addResidentBytes(isResident ? -codeBytes : 0);
        }
    }

    private void evictEntry(Entry entry) {
        boolean wasCached;
        synchronized (this) {
            wasCached = entries.remove(entry.name, entry);
        }
        if (wasCached) {
            releaseEntry(entry);
        }
    }

    private void releaseEntry(Entry entry) {
        synchronized (this) {
            if (--entry.referenceCount > 0) {
                return;
            }
        }
        addResidentBytes(-entry.shard.getMemoryBytes());
        // The file is only read, so a failure to close it has no effect.
        node.scheduler().startWork(Scheduler.WorkClass.DISK, () -> {
            entry.shard.close();
            return true;
        });
    }

    private synchronized @Nullable Entry findEntry(String name) {
        return entries.get(name);
    }

    private synchronized List<Entry> listEntries() {
        return List.copyOf(entries.values());
    }

    private synchronized long getResidentBytes() {
        return residentBytes;
    }

    /** Shrinking the reservation can start waiting searches, so it happens outside the monitor. */
    private void addResidentBytes(long byteCount) {
        synchronized (this) {
            residentBytes += byteCount;
        }
        long reportedBytes;
        do {
            reportedBytes = getResidentBytes();
            reservation.forceResize(reportedBytes);
        } while (reportedBytes != getResidentBytes());
    }

    private static final class Entry {
        private final String name;
        private final long generation;
        private final Shard shard;
        private final boolean isResident;
        private final long codeBytes;
        /** Counts the cache's own reference and the running searches. Guarded by the cache. */
        private int referenceCount = 1;

        /** Protects a new entry from eviction until the search that opened it has acquired it. Guarded by the cache. */
        private boolean hasBeenUsed;

        private volatile long lastUseNanoTime;

        Entry(String name, long generation, Shard shard, boolean isResident, long codeBytes) {
            this.name = name;
            this.generation = generation;
            this.shard = shard;
            this.isResident = isResident;
            this.codeBytes = codeBytes;
        }
    }
}
