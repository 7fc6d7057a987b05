package org.gngtree.cluster.query.cache;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.codes.CodeFile;
import org.gngtree.core.shard.ShardColumn;
import org.gngtree.core.shard.ShardIndex;

/**
 * The index files that are resident on this worker. A file's name determines its contents, so an entry stays valid if the
 * file is damaged or replaced. Thread-safe.
 *
 * <p>The indexes that the worker answers for are loaded in advance, so that a new version is ready before it takes traffic.
 * Its other replicas, the standby indexes, are loaded while they leave room for the next version, and otherwise on demand.
 * They are evicted first, so hedged calls do not displace what the worker's own calls need. The indexes of a running build follow them.
 *
 * <p>An index that does not fit has its codes paged out. If it does not fit even then, it serves only the searches that waited for it.
 * Evicting the least recently used one instead would make queries that need more than the cache reread every file. See journal/worker-memory.md.
 */
public final class ShardCache {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

    /** The codes of an index that is unused for this long give way to those of one in use. */
    private static final Duration CODE_IDLE_TIMEOUT = Duration.ofMinutes(1);

    /** The share of the budget up to which standby indexes are loaded in advance. */
    private static final double STANDBY_LOAD_SHARE = 0.65;

    /** The share of the budget above which idle standby indexes are evicted. */
    private static final double STANDBY_KEEP_SHARE = 0.85;

    /** One index is searched while the next is read. */
    private static final int MIN_DEMAND_LOAD_COUNT = 2;

    /** The budget that allows one more concurrent load. */
    private static final long BUDGET_BYTES_PER_LOAD = 1L << 30;

    private final NodeContext node;
    private final BlobStore store;
    private final ShardRoles roles;
    private final Function<String, CodeFile> codeFiles;
    private final long budgetBytes;
    private final MemoryBudget.Reservation reservation;
    private final Memoizer<String, Boolean> preloads = new Memoizer<>();

    /** Bounds the loads on demand, together with the indexes that are in use beyond the budget. */
    private final Semaphore demandPermits;

    /** Searches share their loads, but never wait for a preload, which queues behind build tasks. */
    private final Map<String, List<CompletableFuture<Lease>>> waitersByName = new HashMap<>();

    private final Map<String, Entry> entries = new TreeMap<>();
    private final AtomicLong residentBytes = new AtomicLong();

    public ShardCache(NodeContext node, BlobStore store, ShardRoles roles, Function<String, CodeFile> codeFiles) {
        this.codeFiles = codeFiles;
        this.roles = roles;
        this.node = node;
        this.store = store;
        this.budgetBytes = node.memory().getLimitBytes(MemoryPool.SHARD_CACHE);
        this.reservation = node.memory().openReservation(MemoryPool.SHARD_CACHE);
        this.demandPermits = new Semaphore(MIN_DEMAND_LOAD_COUNT + (int) (budgetBytes / BUDGET_BYTES_PER_LOAD), true);
        node.memory().setReclaimer(this::returnBorrowedMemory);
    }

    /** Runs {@code action} on index {@code name}. It must be short, because other loads may wait for its end. */
    public <T> T useShard(String name, Function<ShardIndex, T> action) {
        try (Lease lease = Tasks.joinUnwrapped(acquireShard(name))) {
            return action.apply(lease.getShard());
        }
    }

    /** Returns a lease if index {@code name} is resident. */
    public synchronized Optional<Lease> tryAcquireShard(String name) {
        return Optional.ofNullable(entries.get(name)).map(Lease::new);
    }

    /** Returns a lease once index {@code name} is loaded. The caller must hold no other lease while it waits. */
    public CompletableFuture<Lease> acquireShard(String name) {
        CompletableFuture<Lease> lease = new CompletableFuture<>();
        synchronized (this) {
            if (tryAcquireShard(name).map(lease::complete).isPresent()) {
                return lease;
            }
            List<CompletableFuture<Lease>> waiters = waitersByName.computeIfAbsent(name, _ -> new ArrayList<>());
            waiters.add(lease);
            if (waiters.size() > 1) {
                return lease;
            }
        }
        node.scheduler().startThread(() -> serveWaiters(name));
        return lease;
    }

    /** Loads index {@code name} as background work, if it fits without evicting one that queries use. */
    void preloadShard(String name) {
        preloadShard(name, roles.isPublished(name) ? MemoryPool.BORROWING_FRACTION : MemoryPool.UPCOMING_FRACTION);
    }

    /** Like {@link #preloadShard(String)}, for a build whose other tasks have ended. */
    void preloadShardForCommit(String name) {
        preloadShard(name, MemoryPool.BORROWING_FRACTION);
    }

    private void preloadShard(String name, double heapFraction) {
        preloads.computeShared(
                name, () -> matchesEntry(name, entry -> !entry.shard.isPagedOut()) || tryPreload(name, heapFraction));
    }

    /** Loads the indexes that are about to be searched, and evicts those of other versions once they are idle. */
    void maintainShards() {
        Map<String, Integer> ranksByName = new TreeMap<>();
        for (String name : store.listIntactNames(BlobKind.INDEX)) {
            if (roles.isCurrent(name)) {
                ranksByName.put(name, roles.getReplicaRank(name));
            }
        }
        evictEntries(entry -> !ranksByName.containsKey(entry.name) && isIdle(entry), () -> true);
        evictIdleStandbyEntries(0);
        returnBorrowedMemory();
        ranksByName.entrySet().stream()
                .filter(rank -> rank.getValue() != ShardRoles.NO_RANK)
                .sorted(Map.Entry.comparingByValue())
                .forEachOrdered(rank -> preloadShard(rank.getKey()));
    }

    private boolean tryPreload(String name, double heapFraction) {
        long byteCount = estimateBytes(name);
        boolean isPreferred = roles.isPreferred(name);
        boolean isServing = roles.isServing(name);
        boolean isInUse = matchesEntry(name, entry -> !isIdle(entry));
        BooleanSupplier lacksRoom = () -> !fitsShare(
                byteCount,
                isPreferred ? 1 : STANDBY_LOAD_SHARE,
                isServing ? MemoryPool.SERVING_FRACTION : heapFraction);
        if (isPreferred) {
            evictIdleStandbyEntries(byteCount);
        }
        if (isServing && isInUse) {
            evictEntries(this::isUpcoming, lacksRoom);
        }
        if (isPreferred && isInUse) {
            pageOutEntries(entry -> isUnusedFor(entry, CODE_IDLE_TIMEOUT), lacksRoom);
        }
        // Searches that read paged-out codes can starve background work, which would then never end their overload.
        Scheduler.WorkClass workClass =
                isServing && isInUse ? Scheduler.WorkClass.EXPENSIVE_QUERY : Scheduler.WorkClass.BACKGROUND;
        return !lacksRoom.getAsBoolean()
                && Tasks.tryAction(
                        "Loading " + name,
                        () -> insertEntry(loadEntry(name, workClass)).close());
    }

    private void serveWaiters(String name) {
        Lease loaded;
        try {
            loaded = loadOnDemand(name);
        } catch (RuntimeException error) {
            takeWaiters(name).forEach(waiter -> waiter.completeExceptionally(error));
            return;
        }
        try (loaded) {
            takeWaiters(name).forEach(waiter -> waiter.complete(new Lease(loaded.entry)));
        }
    }

    private synchronized List<CompletableFuture<Lease>> takeWaiters(String name) {
        return Objects.requireNonNull(waitersByName.remove(name));
    }

    private Lease loadOnDemand(String name) {
        demandPermits.acquireUninterruptibly();
        boolean isTransient = false;
        try {
            Optional<Lease> preloaded = tryAcquireShard(name);
            if (preloaded.isPresent()) {
                return preloaded.get();
            }
            node.workCounters().addCount(WorkCounters.Event.INDEX_LOAD, 1);
            boolean fits = makeRoom(name);
            Entry entry = loadEntry(name, Scheduler.WorkClass.EXPENSIVE_QUERY);
            if (fits || makeRoomWithoutCodes(entry)) {
                return insertEntry(entry);
            }
            isTransient = true;
            entry.isTransient = true;
            return new Lease(entry);
        } finally {
            if (!isTransient) {
                demandPermits.release();
            }
        }
    }

    /** Reads index {@code name}, and counts its memory. */
    private Entry loadEntry(String name, Scheduler.WorkClass workClass) {
        long estimatedBytes = estimateBytes(name);
        long loadedBytes = 0;
        addResidentBytes(estimatedBytes);
        try {
            ShardIndex shard = store.streamBlob(name, workClass, source -> ShardIndex.open(source, name));
            loadedBytes = shard.getMemoryBytes();
            return new Entry(name, shard);
        } finally {
            addResidentBytes(loadedBytes - estimatedBytes);
        }
    }

    /** Returns a lease of {@code entry}, which replaces a paged-out one, or of the one that a concurrent load has inserted. */
    private Lease insertEntry(Entry entry) {
        Lease lease;
        Entry dropped;
        synchronized (this) {
            Entry existing = entries.get(entry.name);
            boolean isInserted = existing == null || existing.shard.isPagedOut();
            dropped = isInserted ? entries.put(entry.name, entry) : entry;
            lease = tryAcquireShard(entry.name).orElseThrow();
        }
        if (dropped != null) {
            releaseBytesAbove(dropped, 0);
        }
        return lease;
    }

    /** Evicts what is worth less than index {@code name}, and returns whether that fits. */
    private boolean makeRoom(String name) {
        long byteCount = estimateBytes(name);
        BooleanSupplier lacksRoom = () -> !fitsShare(byteCount, 1, MemoryPool.SERVING_FRACTION);
        evictIdleStandbyEntries(byteCount);
        if (roles.isPreferred(name)) {
            evictEntries(entry -> !roles.isPreferred(entry.name), lacksRoom);
        }
        evictEntries(this::isUpcoming, lacksRoom);
        return !lacksRoom.getAsBoolean();
    }

    /** Pages out the codes of {@code loaded}, and those of as many others as necessary. Returns whether it then fits. */
    private boolean makeRoomWithoutCodes(Entry loaded) {
        pageOutEntry(loaded);
        BooleanSupplier lacksRoom = () -> exceedsCapacity(loaded.shard.getMemoryBytes(), MemoryPool.SERVING_FRACTION);
        evictEntries(this::isUpcoming, lacksRoom);
        pageOutEntries(
                entry -> roles.isPreferred(loaded.name) || !roles.isPreferred(entry.name) || isIdle(entry), lacksRoom);
        evictEntries(this::isIdle, lacksRoom);
        return !lacksRoom.getAsBoolean();
    }

    private boolean exceedsCapacity(long addedBytes, double heapFraction) {
        return sumEntryBytes() + addedBytes > node.memory().getShardCacheCapacity(heapFraction);
    }

    private void returnBorrowedMemory() {
        BooleanSupplier exceedsCapacity = () -> exceedsCapacity(0, MemoryPool.BORROWING_FRACTION);
        evictEntries(entry -> isIdle(entry) && !roles.isPreferred(entry.name), exceedsCapacity);
        evictEntries(this::isUpcoming, exceedsCapacity);

        BooleanSupplier exceedsServingCapacity = () -> exceedsCapacity(0, MemoryPool.SERVING_FRACTION);
        if (!exceedsServingCapacity.getAsBoolean()) {
            return;
        }

        pageOutEntries(entry -> !roles.isPreferred(entry.name), exceedsServingCapacity);
        evictEntries(entry -> !roles.isPreferred(entry.name), exceedsServingCapacity);
        pageOutEntries(_ -> true, exceedsServingCapacity);
        evictEntries(_ -> true, exceedsServingCapacity);
    }

    private boolean isUpcoming(Entry entry) {
        return !roles.isPublished(entry.name) && roles.isPreferred(entry.name);
    }

    private void evictIdleStandbyEntries(long requiredBytes) {
        evictEntries(
                entry -> isIdle(entry) && !roles.isPreferred(entry.name),
                () -> !fitsShare(requiredBytes, STANDBY_KEEP_SHARE, MemoryPool.BORROWING_FRACTION));
    }

    /** Evicts the unused entries that match {@code filter}, least recently used first, while {@code condition} holds. */
    private void evictEntries(Predicate<Entry> filter, BooleanSupplier condition) {
        if (!condition.getAsBoolean()) {
            return;
        }
        for (Entry entry : listEntriesByLastUse()) {
            if (filter.test(entry) && condition.getAsBoolean() && removeUnusedEntry(entry)) {
                releaseBytesAbove(entry, 0);
            }
        }
    }

    /** Like {@link #evictEntries}, but frees only the codes, also of entries in use. */
    private void pageOutEntries(Predicate<Entry> filter, BooleanSupplier condition) {
        if (!condition.getAsBoolean()) {
            return;
        }
        for (Entry entry : listEntriesByLastUse()) {
            if (!entry.shard.isPagedOut() && filter.test(entry) && condition.getAsBoolean()) {
                pageOutEntry(entry);
            }
        }
    }

    private void pageOutEntry(Entry entry) {
        entry.shard.pageOutCodes(codeFiles.apply(entry.name));
        releaseBytesAbove(entry, entry.shard.getMemoryBytes());
    }

    /** Counts at most {@code byteCount} for {@code entry} from now on. */
    private void releaseBytesAbove(Entry entry, long byteCount) {
        addResidentBytes(Math.min(0, byteCount - entry.countedBytes.getAndAccumulate(byteCount, Math::min)));
    }

    /** Counts the present size of a leased {@code entry}, unless another has replaced it, and returns the difference. */
    private synchronized long recountEntry(Entry entry) {
        long byteCount = entry.shard.getMemoryBytes();
        return entry.isTransient || entry.equals(entries.get(entry.name))
                ? byteCount - entry.countedBytes.getAndSet(byteCount)
                : 0;
    }

    private synchronized List<Entry> listEntriesByLastUse() {
        return entries.values().stream()
                .sorted(Comparator.comparingLong(entry -> entry.lastUseNanoTime))
                .toList();
    }

    private synchronized long sumEntryBytes() {
        return entries.values().stream()
                .mapToLong(entry -> entry.shard.getMemoryBytes())
                .sum();
    }

    private synchronized boolean removeUnusedEntry(Entry entry) {
        return entry.leaseCount == 0 && entries.remove(entry.name, entry);
    }

    private synchronized boolean matchesEntry(String name, Predicate<Entry> filter) {
        Entry entry = entries.get(name);
        return entry != null && filter.test(entry);
    }

    private boolean isIdle(Entry entry) {
        return isUnusedFor(entry, IDLE_TIMEOUT);
    }

    private synchronized boolean isUnusedFor(Entry entry, Duration duration) {
        return node.tasks().hasElapsed(entry.lastUseNanoTime, duration);
    }

    private boolean fitsShare(long addedBytes, double share, double heapFraction) {
        return residentBytes.get() + addedBytes
                <= Math.min((long) (budgetBytes * share), node.memory().getShardCacheCapacity(heapFraction));
    }

    /** A file whose build this worker's catalog lacks counts with its own size until it is loaded. */
    private long estimateBytes(String name) {
        Catalog catalog = node.getCatalog();
        long fileSize = store.getSize(name);
        return Optional.ofNullable(catalog.builds().get(BlobNames.getOwnerId(name)))
                .map(Build::specification)
                .flatMap(specification -> Optional.ofNullable(catalog.datasets().get(specification.dataset()))
                        .map(dataset -> ShardIndex.estimateMemoryBytes(
                                fileSize, dataset.dimension(), specification.leafSize())))
                .orElse(fileSize);
    }

    /** Shrinking the reservation can start waiting searches, so the caller must not hold the monitor. */
    private void addResidentBytes(long byteCount) {
        residentBytes.addAndGet(byteCount);
        reservation.followSize(residentBytes::get);
    }

    /** Keeps an index on the heap until it is closed, which must happen exactly once. */
    public final class Lease implements AutoCloseable {
        private final Entry entry;

        private Lease(Entry entry) {
            this.entry = entry;
            synchronized (ShardCache.this) {
                entry.leaseCount++;
            }
        }

        public ShardIndex getShard() {
            return entry.shard;
        }

        /** Returns an attribute, which stays in the cache with the codes. The first call reads the disk, so no unit of work may make it. */
        public ShardColumn loadColumn(String columnName) {
            ShardColumn column = entry.shard.findLoadedColumn(columnName);
            if (column == null) {
                column = store.streamBlob(
                        entry.name,
                        Scheduler.WorkClass.EXPENSIVE_QUERY,
                        source -> entry.shard.loadColumn(columnName, source));
                addResidentBytes(recountEntry(entry));
                returnBorrowedMemory();
            }
            return column;
        }

        @Override
        public void close() {
            boolean isDropped;
            synchronized (ShardCache.this) {
                entry.leaseCount--;
                entry.lastUseNanoTime = node.scheduler().getNanoTime();
                isDropped = entry.isTransient && entry.leaseCount == 0;
            }
            if (isDropped) {
                releaseBytesAbove(entry, 0);
                demandPermits.release();
            }
        }
    }

    /** The mutable fields are guarded by the cache. */
    private static final class Entry {
        private final String name;
        private final ShardIndex shard;
        private final AtomicLong countedBytes;

        /** Whether the entry is outside the cache, and holds a permit until its last lease ends. */
        private boolean isTransient;

        private int leaseCount;
        private long lastUseNanoTime;

        Entry(String name, ShardIndex shard) {
            this.name = name;
            this.shard = shard;
            this.countedBytes = new AtomicLong(shard.getMemoryBytes());
        }
    }
}
