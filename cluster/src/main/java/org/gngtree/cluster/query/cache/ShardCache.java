package org.gngtree.cluster.query.cache;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
import org.jspecify.annotations.Nullable;

/**
 * The index files that are resident on this worker. A file's name determines its contents, so an entry stays valid if the
 * file is damaged or replaced. Thread-safe.
 *
 * <p>The indexes of the latest versions and of a running build are loaded in advance, as far as their {@link ShardPriority} has room.
 *
 * <p>A requested index that does not fit has its codes paged out. If it does not fit even then, it serves only the searches that waited for it.
 * Evicting the least recently used one instead would make queries that need more than the cache reread every file. See journal/worker-memory.md.
 */
public final class ShardCache {
    /** An index of an older version is evicted once it is unused for this long. */
    private static final Duration OLD_VERSION_TIMEOUT = Duration.ofSeconds(2);

    /** An index is in use for this long after a request. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    /**
     * Until a commit, the serving and upcoming indexes take at most this part of the heap. Even an idle builder keeps its row blocks and sorted
     * rows, and may get another task. See journal/K752-full-collections.md.
     */
    private static final double BUILDING_FRACTION = 3.0 / 8;

    /** One index is searched while the next is read. */
    private static final int MIN_DEMAND_LOAD_COUNT = 2;

    /** The budget that allows one more concurrent load. */
    private static final long BUDGET_BYTES_PER_LOAD = 3L << 29;

    private final NodeContext node;
    private final BlobStore store;
    private final ShardRoles roles;
    private final Function<String, CodeFile> codeFiles;
    private final MemoryBudget.Reservation reservation;
    private final Memoizer<String, Boolean> preloads = new Memoizer<>();

    /** Bounds the loads on demand, together with the indexes that are in use beyond the budget. */
    private final Semaphore demandPermits;

    /** The same for standby indexes, so that no other index waits behind them. */
    private final Semaphore standbyPermits;

    /** Searches share their loads, but never wait for a preload, which queues behind build tasks. */
    private final Map<String, List<CompletableFuture<Lease>>> waitersByName = new HashMap<>();

    private final Map<String, Entry> entries = new TreeMap<>();
    private final AtomicLong residentBytes = new AtomicLong();

    public ShardCache(NodeContext node, BlobStore store, ShardRoles roles, Function<String, CodeFile> codeFiles) {
        this.codeFiles = codeFiles;
        this.roles = roles;
        this.node = node;
        this.store = store;
        long budgetBytes = node.memory().getLimitBytes(MemoryPool.SHARD_CACHE);
        this.reservation = node.memory().openReservation(MemoryPool.SHARD_CACHE);
        int permitCount = MIN_DEMAND_LOAD_COUNT + (int) (budgetBytes / BUDGET_BYTES_PER_LOAD);
        this.demandPermits = new Semaphore(permitCount, true);
        this.standbyPermits = new Semaphore(permitCount - 1, true);
        node.memory().setReclaimer(this::enforceLimits);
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

    /** Returns a lease once index {@code name} is loaded. The caller must hold no other lease while it waits, and may fail the future to stop waiting. */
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

    /** Loads index {@code name} as background work. Returns false if it would displace one of its own or a higher priority. */
    boolean preloadShard(String name) {
        return preloads.computeShared(name, () -> isResident(name) || tryPreload(name));
    }

    /** Like {@link #preloadShard}, but leaves room for the further tasks of the build. */
    boolean preloadShardDuringBuild(String name) {
        long byteCount = isResident(name) ? 0 : sumEntryBytes(ShardPriority.UPCOMING) + store.getSize(name);
        return byteCount <= node.memory().getFractionBytes(BUILDING_FRACTION) && preloadShard(name);
    }

    private boolean isResident(String name) {
        return matchesEntry(name, entry -> !entry.shard.isPagedOut());
    }

    /** Loads the indexes that are about to be searched, and evicts those of other versions once they are idle. */
    void maintainShards() {
        Map<String, Integer> ranksByName = new TreeMap<>();
        for (String name : store.listIntactNames(BlobKind.INDEX)) {
            if (roles.isCurrent(name)) {
                ranksByName.put(name, roles.getReplicaRank(name));
            }
        }
        listEntries().stream()
                .filter(entry -> !ranksByName.containsKey(entry.name) && isUnusedFor(entry, OLD_VERSION_TIMEOUT))
                .forEach(this::evictEntry);
        enforceLimits();
        for (String name : sortByUrgency(ranksByName)) {
            // The next step of a build task would evict the indexes that were loaded between two of them.
            boolean isBuilding = node.memory().getReservedBytes(MemoryPool.BUILD_TASKS) > 0;
            boolean isDeferred = (isBuilding || roles.isActivating(name)) && !roles.isServing(name);
            if (!isDeferred && !(roles.isPublished(name) ? preloadShard(name) : preloadShardDuringBuild(name))) {
                return;
            }
        }
    }

    private synchronized List<String> sortByUrgency(Map<String, Integer> ranksByName) {
        Set<String> usedNames = entries.values().stream()
                .filter(this::isInUse)
                .map(entry -> entry.name)
                .collect(Collectors.toSet());
        return ranksByName.entrySet().stream()
                .filter(rank -> rank.getValue() != ShardRoles.NO_RANK)
                .sorted(Map.Entry.<String, Integer>comparingByValue()
                        .thenComparing(rank -> !roles.isPublished(rank.getKey()))
                        .thenComparing(rank -> !usedNames.contains(rank.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean tryPreload(String name) {
        long byteCount = estimateBytes(name);
        ShardPriority priority = getPriority(name, false);
        boolean isUrgent = priority == ShardPriority.SERVING && matchesEntry(name, this::isInUse);
        if (!fitsBesideAllIndexes(priority, byteCount)) {
            // The size of a running load is not yet that of an entry.
            long requiredBytes = byteCount + residentBytes.get() - sumEntryBytes(ShardPriority.STANDBY);
            if (isUrgent) {
                shrinkEntries(priority, requiredBytes, entry -> !isInUse(entry), this::pageOutEntry);
            }
            if (computeMissingBytes(priority, requiredBytes) > 0) {
                return false;
            }
        }
        displaceEntries(priority, byteCount);
        // Searches that read paged-out codes can starve background work, which would then never end their overload.
        Scheduler.WorkClass workClass = isUrgent ? Scheduler.WorkClass.EXPENSIVE_QUERY : Scheduler.WorkClass.BACKGROUND;
        Tasks.tryAction("Loading " + name, () -> insertEntry(loadEntry(name, workClass)));
        return true;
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
            for (CompletableFuture<Lease> waiter : takeWaiters(name)) {
                Lease lease = new Lease(loaded.entry);
                if (!waiter.complete(lease)) {
                    lease.close();
                }
            }
        }
    }

    private synchronized List<CompletableFuture<Lease>> takeWaiters(String name) {
        return Objects.requireNonNull(waitersByName.remove(name));
    }

    private Lease loadOnDemand(String name) {
        boolean isStandby = roles.isStandby(name);
        Semaphore permits = isStandby ? standbyPermits : demandPermits;
        permits.acquireUninterruptibly();
        boolean isTransient = false;
        try {
            Optional<Lease> preloaded = tryAcquireShard(name);
            if (preloaded.isPresent()) {
                return preloaded.get();
            }
            node.workCounters().addCount(WorkCounters.Event.INDEX_LOAD, 1);
            ShardPriority priority = getPriority(name, true);
            displaceEntries(priority, estimateBytes(name));
            Entry entry =
                    loadEntry(name, isStandby ? Scheduler.WorkClass.BATCH_QUERY : Scheduler.WorkClass.EXPENSIVE_QUERY);
            if (tryMakeRoom(entry, priority)) {
                // The lease keeps the entry until the searches have theirs.
                Lease lease = new Lease(entry);
                insertEntry(entry);
                return lease;
            }
            isTransient = true;
            entry.transientPermits = permits;
            return new Lease(entry);
        } finally {
            if (!isTransient) {
                permits.release();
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
            return new Entry(name, shard, node.scheduler().getNanoTime());
        } finally {
            addResidentBytes(loadedBytes - estimatedBytes);
        }
    }

    /** Inserts {@code entry} in place of a paged-out one, or of one that a concurrent load has inserted. */
    private void insertEntry(Entry entry) {
        Entry replaced;
        synchronized (this) {
            replaced = entries.put(entry.name, entry);
            entry.wasRequested |= replaced != null && isInUse(replaced);
        }
        if (replaced != null) {
            releaseBytesAbove(replaced, 0);
        }
        enforceLimits();
    }

    /** Returns whether {@code loaded} fits, if necessary without its codes and those of other indexes of its {@code priority}. */
    private boolean tryMakeRoom(Entry loaded, ShardPriority priority) {
        shrinkEntries(priority, loaded.shard.getMemoryBytes(), entry -> !isInUse(entry), this::pageOutEntry);
        if (computeMissingBytes(priority, loaded.shard.getMemoryBytes()) > 0) {
            pageOutEntry(loaded);
        }
        long byteCount = loaded.shard.getMemoryBytes();
        shrinkEntries(priority, byteCount, _ -> true, this::pageOutEntry);
        shrinkEntries(priority, byteCount, entry -> !isInUse(entry), this::evictEntry);
        return computeMissingBytes(priority, byteCount) == 0;
    }

    private void enforceLimits() {
        for (ShardPriority priority : ShardPriority.values()) {
            enforceLimit(priority, 0);
        }
    }

    /** Takes the memory for a load of {@code byteCount} bytes from the lower priorities, as far as it will fit its own {@code priority}. */
    private void displaceEntries(ShardPriority priority, long byteCount) {
        long addedBytes = byteCount - computeMissingBytes(priority, byteCount);
        for (ShardPriority other : ShardPriority.values()) {
            if (other.compareTo(priority) > 0) {
                enforceLimit(other, addedBytes);
            }
        }
    }

    private void enforceLimit(ShardPriority priority, long addedBytes) {
        if (priority.isSearched()) {
            shrinkEntries(priority, addedBytes, _ -> true, this::pageOutEntry);
        }
        shrinkEntries(priority, addedBytes, _ -> true, this::evictEntry);
    }

    /** Applies {@code action} to the entries of {@code priority} that match {@code filter}, least recently used first, until {@code addedBytes} fit. */
    private void shrinkEntries(
            ShardPriority priority, long addedBytes, Predicate<Entry> filter, Consumer<Entry> action) {
        long missingBytes = computeMissingBytes(priority, addedBytes);
        if (missingBytes == 0) {
            return;
        }
        for (Entry entry : listEntriesByLastUse()) {
            if (missingBytes > 0 && getPriority(entry) == priority && filter.test(entry)) {
                long previousBytes = entry.countedBytes.get();
                action.accept(entry);
                missingBytes -= previousBytes - entry.countedBytes.get();
            }
        }
    }

    /** Returns by how much {@code addedBytes} would exceed the limit of {@code priority}. It visits the entries only if the cache is that full. */
    private long computeMissingBytes(ShardPriority priority, long addedBytes) {
        return fitsBesideAllIndexes(priority, addedBytes)
                ? 0
                : Math.max(
                        0,
                        addedBytes
                                + sumEntryBytes(priority)
                                - priority.computeLimitBytes(node.memory(), node.getCatalog()));
    }

    private boolean fitsBesideAllIndexes(ShardPriority priority, long addedBytes) {
        return residentBytes.get() + addedBytes <= priority.computeLimitBytes(node.memory(), node.getCatalog());
    }

    private ShardPriority getPriority(Entry entry) {
        return getPriority(entry.name, isInUse(entry));
    }

    private ShardPriority getPriority(String name, boolean isRequested) {
        if (roles.isPreferred(name)) {
            return roles.isPublished(name) ? ShardPriority.SERVING : ShardPriority.UPCOMING;
        }
        return isRequested ? ShardPriority.REQUESTED : ShardPriority.STANDBY;
    }

    /** Does nothing if {@code entry} is leased. */
    private void evictEntry(Entry entry) {
        if (removeUnusedEntry(entry)) {
            releaseBytesAbove(entry, 0);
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
        return entry.transientPermits != null || entry.equals(entries.get(entry.name))
                ? byteCount - entry.countedBytes.getAndSet(byteCount)
                : 0;
    }

    private synchronized List<Entry> listEntries() {
        return List.copyOf(entries.values());
    }

    private synchronized List<Entry> listEntriesByLastUse() {
        return entries.values().stream()
                .sorted(Comparator.comparingLong(entry -> entry.lastUseNanoTime))
                .toList();
    }

    /** Returns the size of the entries of {@code minPriority} and the higher priorities. */
    private long sumEntryBytes(ShardPriority minPriority) {
        return listEntries().stream()
                .filter(entry -> getPriority(entry).compareTo(minPriority) <= 0)
                .mapToLong(entry -> entry.countedBytes.get())
                .sum();
    }

    private synchronized boolean removeUnusedEntry(Entry entry) {
        return entry.leaseCount == 0 && entries.remove(entry.name, entry);
    }

    private synchronized boolean matchesEntry(String name, Predicate<Entry> filter) {
        Entry entry = entries.get(name);
        return entry != null && filter.test(entry);
    }

    private synchronized boolean isInUse(Entry entry) {
        return entry.wasRequested && !isUnusedFor(entry, IDLE_TIMEOUT);
    }

    private synchronized boolean isUnusedFor(Entry entry, Duration duration) {
        return entry.leaseCount == 0 && node.tasks().hasElapsed(entry.lastUseNanoTime, duration);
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
                entry.wasRequested = true;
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
                enforceLimits();
            }
            return column;
        }

        @Override
        public void close() {
            Semaphore releasedPermits;
            synchronized (ShardCache.this) {
                entry.leaseCount--;
                entry.lastUseNanoTime = node.scheduler().getNanoTime();
                releasedPermits = entry.leaseCount == 0 ? entry.transientPermits : null;
            }
            if (releasedPermits != null) {
                releaseBytesAbove(entry, 0);
                releasedPermits.release();
            }
        }
    }

    /** The mutable fields are guarded by the cache. */
    private static final class Entry {
        private final String name;
        private final ShardIndex shard;
        private final AtomicLong countedBytes;

        /** Null unless the entry is outside the cache. It then holds one of these permits until its last lease ends. */
        private @Nullable Semaphore transientPermits;

        private boolean wasRequested;
        private int leaseCount;
        private long lastUseNanoTime;

        Entry(String name, ShardIndex shard, long loadNanoTime) {
            this.lastUseNanoTime = loadNanoTime;
            this.name = name;
            this.shard = shard;
            this.countedBytes = new AtomicLong(shard.getMemoryBytes());
        }
    }
}
