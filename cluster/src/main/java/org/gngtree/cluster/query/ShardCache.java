package org.gngtree.cluster.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.shard.Shard;

/**
 * The open shards of this worker.
 *
 * <p>The shards of the latest versions and of the running build are opened in advance, so that a new version is ready
 * before it takes traffic. Projected codes always stay in memory. The full codes, which are four times as large
 * at 64 dimensions, do so up to a budget; beyond it a shard reads them from disk.
 */
public final class ShardCache {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private final NodeContext node;
    private final BlobStore store;
    private final long budgetBytes;
    private final Memoizer<String, Boolean> openings = new Memoizer<>();
    private final Map<String, Entry> entries = new TreeMap<>();
    private long residentBytes;

    public ShardCache(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
        this.budgetBytes = node.settings().memoryBytes() * 2 / 5;
    }

    /** Runs {@code search} on the named shards, which stay open until it returns. */
    public <T> T useShards(List<String> names, Function<List<Shard>, T> search) {
        List<Entry> acquired = new ArrayList<>();
        try {
            names.forEach(name -> acquired.add(acquireEntry(name, Scheduler.WorkClass.DISK)));
            List<Shard> shards = acquired.stream().map(entry -> entry.shard).toList();
            return search.apply(shards);
        } catch (UncheckedIOException error) {
            // The caller retries a failed set in halves, which eventually isolates the damaged shard.
            if (acquired.size() == 1) {
                store.markDamaged(names.getFirst(), String.valueOf(error.getCause()));
                evictEntry(acquired.getFirst());
            }
            throw error;
        } finally {
            acquired.forEach(this::releaseEntry);
        }
    }

    /** Opens shard {@code name} if necessary, and returns whether that succeeded. */
    public boolean loadShard(String name) {
        return Tasks.tryAction(
                "Loading " + name, () -> releaseEntry(acquireEntry(name, Scheduler.WorkClass.BACKGROUND)));
    }

    /** Opens the shards that are about to be searched, and closes the others once they are idle. */
    public void maintainShards() {
        Catalog catalog = node.getCatalog();
        if (!node.catalogClient().isSynchronized()) {
            return;
        }
        Set<Long> servingBuildIds = catalog.datasets().values().stream()
                .flatMap(dataset -> dataset.findLatestVersion().stream())
                .map(Version::buildId)
                .collect(Collectors.toSet());
        SortedSet<String> expectedNames = store.listIntactNames();
        expectedNames.removeIf(name -> !BlobNames.isShard(name)
                || !(servingBuildIds.contains(BlobNames.getOwnerId(name))
                        || catalog.isOwnerActive(BlobNames.getOwnerId(name))));
        for (Entry entry : listEntries()) {
            boolean isObsolete =
                    !expectedNames.contains(entry.name) && node.tasks().hasElapsed(entry.lastUseNanoTime, IDLE_TIMEOUT);
            if (isObsolete) {
                evictEntry(entry);
            }
        }
        for (Entry entry : listEntries()) {
            if (!entry.isResident && expectedNames.contains(entry.name) && hasSpaceFor(entry.codeBytes)) {
                evictEntry(entry);
                loadShard(entry.name);
            }
        }
        expectedNames.forEach(this::loadShard);
    }

    private Entry acquireEntry(String name, Scheduler.WorkClass workClass) {
        while (true) {
            long generation = store.getGeneration(name);
            Entry entry;
            synchronized (this) {
                entry = entries.get(name);
                if (entry != null && entry.generation == generation) {
                    entry.referenceCount++;
                    entry.lastUseNanoTime = node.scheduler().getNanoTime();
                    return entry;
                }
            }
            if (entry != null) {
                // An open shard keeps reading a damaged file after a repair has replaced it.
                evictEntry(entry);
            }
            openings.computeShared(
                    name,
                    () -> containsEntry(name)
                            || store.openBlob(name, workClass, source -> openEntry(name, generation, source)));
        }
    }

    private boolean openEntry(String name, long generation, ByteSource source) throws IOException {
        // A row takes 4 bytes per dimension in the file and half a byte per dimension in the codes.
        long codeBytes = source.getSize() / 9;
        boolean isResident = reserveSpace(codeBytes);
        try {
            Entry entry = new Entry(name, generation, Shard.open(source, name, isResident), isResident, codeBytes);
            synchronized (this) {
                entries.put(name, entry);
            }
            return true;
        } catch (IOException | RuntimeException error) {
            releaseSpace(isResident ? codeBytes : 0);
            throw error;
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
        releaseSpace(entry.isResident ? entry.codeBytes : 0);
        Tasks.tryAction(
                "Closing " + entry.name,
                () -> node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
                    entry.shard.close();
                    return true;
                }));
    }

    private synchronized boolean containsEntry(String name) {
        return entries.containsKey(name);
    }

    private synchronized List<Entry> listEntries() {
        return List.copyOf(entries.values());
    }

    private synchronized boolean hasSpaceFor(long byteCount) {
        return residentBytes + byteCount <= budgetBytes;
    }

    private synchronized boolean reserveSpace(long byteCount) {
        boolean fits = hasSpaceFor(byteCount);
        residentBytes += fits ? byteCount : 0;
        return fits;
    }

    private synchronized void releaseSpace(long byteCount) {
        residentBytes -= byteCount;
    }

    private static final class Entry {
        private final String name;
        private final long generation;
        private final Shard shard;
        private final boolean isResident;
        private final long codeBytes;
        /** Counts the cache's own reference and the running searches. Guarded by the cache. */
        private int referenceCount = 1;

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
