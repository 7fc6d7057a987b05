package org.gngtree.cluster.query.cache;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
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
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/**
 * The index files that are resident on this worker. A file's name determines its contents, so an entry stays valid if the
 * file is damaged or replaced. Thread-safe.
 *
 * <p>The indexes that the worker answers for are loaded in advance, so that a new version is ready before it takes traffic.
 * Its other replicas, the standby indexes, are loaded while they leave room for the next version, and otherwise on demand.
 * They are evicted first, so hedged calls do not displace what the worker's own calls need.
 */
public final class ShardCache {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

    /** The share of the budget up to which standby indexes are loaded in advance. */
    private static final double STANDBY_LOAD_SHARE = 0.65;

    /** The share of the budget above which idle standby indexes are evicted. */
    private static final double STANDBY_KEEP_SHARE = 0.85;

    /** How far the indexes that running searches hold may exceed the budget. */
    private static final long MAX_EXCESS_BYTES = 128L << 20;

    private final NodeContext node;
    private final BlobStore store;
    private final ShardRoles roles;
    private final long budgetBytes;
    private final MemoryBudget.Reservation reservation;

    private final Memoizer<String, Boolean> preloads = new Memoizer<>();

    /** Searches share their loads, but never wait for a preload, which queues behind build tasks. */
    private final Memoizer<String, Boolean> demandLoads = new Memoizer<>();

    /** Loads on demand run at the priority of searches, and take at most half of the processor time from them. */
    private final Semaphore demandPermits;

    private final Map<String, Entry> entries = new TreeMap<>();
    private final AtomicLong residentBytes = new AtomicLong();

    public ShardCache(NodeContext node, BlobStore store, ShardRoles roles) {
        this.roles = roles;
        this.node = node;
        this.store = store;
        this.budgetBytes = node.memory().getLimitBytes(MemoryPool.SHARD_CACHE);
        this.reservation = node.memory().openReservation(MemoryPool.SHARD_CACHE);
        this.demandPermits = new Semaphore(node.scheduler().getCoreCount(), true);
    }

    /** Runs {@code search} on the named indexes, which stay resident until it returns. */
    public <T> T useShards(List<String> names, Function<List<ShardIndex>, T> search) {
        List<Entry> acquired = acquireEntries(names);
        return Tasks.joinUnwrapped(
                startWithEntries(acquired, shards -> CompletableFuture.completedFuture(search.apply(shards))));
    }

    /** Like {@link #useShards}, without blocking. The indexes stay resident until the future of {@code search} completes. */
    public <T> CompletableFuture<T> startWithShards(
            List<String> names, Function<List<ShardIndex>, CompletableFuture<T>> search) {
        List<Entry> acquired = new ArrayList<>();
        for (String name : names) {
            Entry entry = tryAcquireEntry(name);
            if (entry == null) {
                acquired.forEach(this::releaseEntry);
                return node.tasks()
                        .forkTask(() -> acquireEntries(names))
                        .thenCompose(loaded -> startWithEntries(loaded, search));
            }
            acquired.add(entry);
        }
        return startWithEntries(acquired, search);
    }

    /** Loads index {@code name} at the lowest priority, if it fits without evicting one that queries use. */
    void preloadShard(String name) {
        preloads.computeShared(name, () -> isResident(name) || tryPreload(name));
    }

    private boolean tryPreload(String name) {
        long byteCount = estimateBytes(name);
        boolean isPreferred = roles.isPreferred(name);
        if (isPreferred) {
            evictIdleStandbyEntries(byteCount);
        }
        boolean hasRoom =
                isPreferred ? residentBytes.get() + byteCount <= budgetBytes : fitsShare(byteCount, STANDBY_LOAD_SHARE);
        return hasRoom
                && Tasks.tryAction(
                        "Loading " + name, () -> releaseEntry(loadEntry(name, Scheduler.WorkClass.BACKGROUND)));
    }

    /** Loads the indexes that are about to be searched, and evicts those of other versions once they are idle. */
    void maintainShards() {
        Map<String, Integer> ranksByName = new TreeMap<>();
        for (String name : store.listIntactNames()) {
            if (BlobKind.INDEX.matchesName(name) && roles.isCurrent(name)) {
                ranksByName.put(name, roles.getReplicaRank(name));
            }
        }
        evictEntries(entry -> !ranksByName.containsKey(entry.name) && isIdle(entry), () -> true);
        evictIdleStandbyEntries(0);
        ranksByName.entrySet().stream()
                .filter(rank -> rank.getValue() != ShardRoles.NO_RANK)
                .sorted(Map.Entry.comparingByValue())
                .forEachOrdered(rank -> preloadShard(rank.getKey()));
    }

    private <T> CompletableFuture<T> startWithEntries(
            List<Entry> acquired, Function<List<ShardIndex>, CompletableFuture<T>> search) {
        List<ShardIndex> shards = new ArrayList<>();
        acquired.forEach(entry -> shards.add(entry.shard));
        return CompletableFuture.completedFuture(shards)
                .thenCompose(search)
                .whenComplete((_, _) -> acquired.forEach(this::releaseEntry));
    }

    private List<Entry> acquireEntries(List<String> names) {
        List<Entry> acquired = new ArrayList<>();
        try {
            names.forEach(name -> acquired.add(acquireEntry(name)));
            return acquired;
        } catch (RuntimeException error) {
            acquired.forEach(this::releaseEntry);
            throw error;
        }
    }

    private Entry acquireEntry(String name) {
        AtomicReference<@Nullable Entry> loaded = new AtomicReference<>();
        Entry entry = tryAcquireEntry(name);
        while (entry == null) {
            demandLoads.computeShared(
                    name,
                    () -> Tasks.runWithPermit(demandPermits, () -> {
                        if (!isResident(name)) {
                            makeRoom(estimateBytes(name));
                            loaded.set(loadEntry(name, Scheduler.WorkClass.DISK));
                        }
                        return true;
                    }));
            entry = loaded.get() == null ? tryAcquireEntry(name) : loaded.get();
        }
        return entry;
    }

    /** Returns null unless the index is resident. */
    private synchronized @Nullable Entry tryAcquireEntry(String name) {
        Entry entry = entries.get(name);
        if (entry != null) {
            entry.userCount++;
        }
        return entry;
    }

    private synchronized void releaseEntry(Entry entry) {
        entry.userCount--;
        entry.lastUseNanoTime = node.scheduler().getNanoTime();
    }

    /** Reads index {@code name}, and returns its acquired entry. */
    private Entry loadEntry(String name, Scheduler.WorkClass workClass) {
        long estimatedBytes = estimateBytes(name);
        long insertedBytes = 0;
        addResidentBytes(estimatedBytes);
        try {
            ShardIndex shard = store.streamBlob(name, workClass, source -> ShardIndex.open(source, name));
            synchronized (this) {
                insertedBytes = entries.containsKey(name) ? 0 : shard.getMemoryBytes();
                Entry entry = entries.computeIfAbsent(name, _ -> new Entry(name, shard));
                entry.userCount++;
                return entry;
            }
        } finally {
            addResidentBytes(insertedBytes - estimatedBytes);
        }
    }

    private void makeRoom(long byteCount) {
        evictIdleStandbyEntries(byteCount);
        evictEntries(entry -> !roles.isPreferred(entry.name), () -> residentBytes.get() + byteCount > budgetBytes);
        evictEntries(_ -> true, () -> residentBytes.get() > budgetBytes);
        if (residentBytes.get() > budgetBytes + MAX_EXCESS_BYTES) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the shards in use on " + node.getName() + " exceed its cache of " + budgetBytes + " bytes");
        }
    }

    private void evictIdleStandbyEntries(long requiredBytes) {
        evictEntries(
                entry -> isIdle(entry) && !roles.isPreferred(entry.name),
                () -> !fitsShare(requiredBytes, STANDBY_KEEP_SHARE));
    }

    /** Evicts the unused entries that match {@code filter}, least recently used first, while {@code condition} holds. */
    private void evictEntries(Predicate<Entry> filter, BooleanSupplier condition) {
        for (Entry entry : listEntriesByLastUse()) {
            if (condition.getAsBoolean() && filter.test(entry) && removeUnusedEntry(entry)) {
                addResidentBytes(-entry.shard.getMemoryBytes());
            }
        }
    }

    private synchronized List<Entry> listEntriesByLastUse() {
        return entries.values().stream()
                .sorted(Comparator.comparingLong(entry -> entry.lastUseNanoTime))
                .toList();
    }

    private synchronized boolean removeUnusedEntry(Entry entry) {
        return entry.userCount == 0 && entries.remove(entry.name, entry);
    }

    private synchronized boolean isResident(String name) {
        return entries.containsKey(name);
    }

    private synchronized boolean isIdle(Entry entry) {
        return node.tasks().hasElapsed(entry.lastUseNanoTime, IDLE_TIMEOUT);
    }

    private boolean fitsShare(long addedBytes, double share) {
        long totalBytes = residentBytes.get() + addedBytes;
        return totalBytes <= budgetBytes * share && reservation.canResize(totalBytes);
    }

    private long estimateBytes(String name) {
        return ShardIndex.estimateMemoryBytes(store.getSize(name));
    }

    /** Shrinking the reservation can start waiting searches, so the caller must not hold the monitor. */
    private void addResidentBytes(long byteCount) {
        residentBytes.addAndGet(byteCount);
        long reportedBytes;
        do {
            reportedBytes = residentBytes.get();
            reservation.forceResize(reportedBytes);
        } while (reportedBytes != residentBytes.get());
    }

    /** The mutable fields are guarded by the cache. */
    private static final class Entry {
        private final String name;
        private final ShardIndex shard;
        private int userCount;
        private long lastUseNanoTime;

        Entry(String name, ShardIndex shard) {
            this.name = name;
            this.shard = shard;
        }
    }
}
