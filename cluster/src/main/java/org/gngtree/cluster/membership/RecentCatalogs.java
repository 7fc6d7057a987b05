package org.gngtree.cluster.membership;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * For each recently recorded version, a catalog that lists its shards and its input.
 * A retired version leaves the catalog at once, but its files outlast the queries that are still running. Thread-safe.
 */
public final class RecentCatalogs {
    private final Scheduler scheduler;
    private final ReaderHolds readerHolds;
    private final Map<BuildKey, Entry> entries = new ConcurrentHashMap<>();

    public RecentCatalogs(NodeContext node) {
        scheduler = node.scheduler();
        readerHolds = node.readerHolds();
    }

    /** Keeps {@code catalog}, which retains the version of {@code build}, for at least the query timeout, and while a reader holds it. */
    public void recordCatalog(BuildKey build, Catalog catalog) {
        entries.put(build, new Entry(catalog, scheduler.getNanoTime()));
        removeExpiredEntries();
    }

    /** Like {@link #recordCatalog}, for every version that {@code catalog} retains. */
    public void recordVersions(Catalog catalog) {
        Entry entry = new Entry(catalog, scheduler.getNanoTime());
        for (Dataset dataset : catalog.datasets().values()) {
            dataset.versions().forEach(version -> entries.put(catalog.getBuildKey(version.buildId()), entry));
        }
        removeExpiredEntries();
    }

    private void removeExpiredEntries() {
        long nanoTime = scheduler.getNanoTime();
        for (BuildKey key : entries.keySet()) {
            entries.computeIfPresent(
                    key,
                    (_, entry) -> nanoTime - entry.nanoTime > Deadline.MAX_TIMEOUT.toNanos()
                                    && !readerHolds.holdsVersion(entry.catalog, key.id())
                            ? null
                            : entry);
        }
    }

    public Optional<Catalog> findCatalog(BuildKey build) {
        return Optional.ofNullable(entries.get(build)).map(Entry::catalog);
    }

    private record Entry(Catalog catalog, long nanoTime) {}
}
