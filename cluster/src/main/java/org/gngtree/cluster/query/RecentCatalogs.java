package org.gngtree.cluster.query;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * For each version that this node has recently searched through relays or as a relay, a catalog that lists its shards.
 * A retired version leaves the catalog at once, but its files outlast the queries that are still running. Thread-safe.
 */
final class RecentCatalogs {
    private final Scheduler scheduler;
    private final Map<BuildKey, Entry> entries = new ConcurrentHashMap<>();

    RecentCatalogs(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Keeps {@code catalog}, which retains the version of {@code build}, for at least the query timeout. */
    void recordCatalog(BuildKey build, Catalog catalog) {
        long nanoTime = scheduler.getNanoTime();
        entries.put(build, new Entry(catalog, nanoTime));
        for (BuildKey key : entries.keySet()) {
            entries.computeIfPresent(
                    key, (_, entry) -> nanoTime - entry.nanoTime > Deadline.MAX_TIMEOUT.toNanos() ? null : entry);
        }
    }

    Optional<Catalog> findCatalog(BuildKey build) {
        return Optional.ofNullable(entries.get(build)).map(Entry::catalog);
    }

    private record Entry(Catalog catalog, long nanoTime) {}
}
