package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A committed catalog and the recent entries that led to it, from which other nodes update their replicas. Thread-safe. */
public final class CatalogLog {
    private static final int MAX_RECENT_ENTRY_COUNT = 4096;

    private final int maxRecentBytes;
    private final NavigableMap<Long, RecentEntry> recentEntries = new TreeMap<>();
    private long recentBytes;
    private volatile Catalog catalog = Catalog.EMPTY;
    private @Nullable Snapshot snapshot;
    private long bytesSinceSnapshot;
    private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

    /** Creates an empty log. A replica that lags by more than {@code maxRecentBytes} of entries receives a snapshot. */
    public CatalogLog(int maxRecentBytes) {
        this.maxRecentBytes = maxRecentBytes;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns a future that completes when the next update is recorded. */
    public synchronized CompletableFuture<Boolean> getNextChange() {
        return nextChange;
    }

    /** Replaces the catalog with {@code result}, which the entries of {@code update} produce from {@code base}. */
    public void recordUpdate(Catalog base, CatalogUpdate update, Catalog result) {
        CompletableFuture<Boolean> change;
        synchronized (this) {
            byte[] baseSnapshot = update.snapshot();
            long revision = base.revision();
            long historyHash = base.historyHash();
            if (baseSnapshot != null
                    || revision > catalog.revision()
                    || !result.includesPosition(catalog.findPosition())) {
                snapshot = baseSnapshot == null ? null : new Snapshot(revision, baseSnapshot);
                bytesSinceSnapshot = 0;
                recentEntries.clear();
                recentBytes = 0;
            }
            for (byte[] entry : update.entries()) {
                // Concurrent updates overlap.
                if (recentEntries.putIfAbsent(revision++, new RecentEntry(historyHash, entry)) == null) {
                    recentBytes += entry.length;
                    bytesSinceSnapshot += entry.length;
                }
                historyHash = LogEntry.extendHistoryHash(historyHash, entry);
            }
            while (recentEntries.size() > MAX_RECENT_ENTRY_COUNT || recentBytes > maxRecentBytes) {
                recentBytes -= recentEntries.pollFirstEntry().getValue().bytes().length;
            }
            catalog = result;
            change = nextChange;
            nextChange = new CompletableFuture<>();
        }
        change.complete(true);
    }

    /** Returns what brings a replica with {@code revision} and {@code historyHash} up to date. */
    public synchronized CatalogUpdate createUpdate(long revision, long historyHash) {
        if (revision == catalog.revision() && historyHash == catalog.historyHash()) {
            return new CatalogUpdate(null, revision, List.of());
        }
        RecentEntry next = recentEntries.get(revision);
        if (revision > 0 && next != null && next.baseHistoryHash() == historyHash) {
            return new CatalogUpdate(null, revision, listEntriesAfter(revision));
        }
        // Encoding a large catalog takes far longer than sending an older snapshot with the entries that follow it.
        Snapshot base = getSnapshot(
                snapshot != null && recentEntries.containsKey(snapshot.revision()) ? snapshot.bytes().length / 2 : 0);
        return new CatalogUpdate(base.bytes(), base.revision(), listEntriesAfter(base.revision()));
    }

    synchronized byte[] createSnapshot() {
        return getSnapshot(0).bytes();
    }

    /** Returns the last snapshot, or a new one if more than {@code maxLagBytes} of entries have followed it. */
    private Snapshot getSnapshot(long maxLagBytes) {
        if (snapshot == null || bytesSinceSnapshot > maxLagBytes) {
            snapshot = new Snapshot(catalog.revision(), CatalogFormat.encodeValue(catalog));
            bytesSinceSnapshot = 0;
        }
        return snapshot;
    }

    private List<byte[]> listEntriesAfter(long revision) {
        return recentEntries.tailMap(revision).values().stream()
                .map(RecentEntry::bytes)
                .toList();
    }

    private record Snapshot(long revision, byte[] bytes) {}

    private record RecentEntry(long baseHistoryHash, byte[] bytes) {}
}
