package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/** A committed catalog and the recent entries that led to it, from which other nodes update their replicas. Thread-safe. */
public final class CatalogLog {
    /** Covers the commands that an import commits while a node loads a large snapshot. */
    private static final int MAX_RECENT_ENTRY_COUNT = 65_536;

    /** A received snapshot up to this size is kept, so that a relay need not encode it again. */
    private static final int MAX_RELAYED_SNAPSHOT_BYTES = 16 << 20;

    private final int maxRecentBytes;
    private final NavigableMap<Long, RecentEntry> recentEntries = new TreeMap<>();
    private long recentBytes;
    private volatile Catalog catalog = Catalog.EMPTY;
    private @Nullable Snapshot snapshot;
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
            long revision = base.revision();
            long historyHash = base.historyHash();
            if (update.snapshot() != null
                    || revision > catalog.revision()
                    || !result.includesPosition(catalog.findPosition())) {
                recentEntries.clear();
                recentBytes = 0;
            }
            for (byte[] entry : update.entries()) {
                // Concurrent updates overlap.
                if (recentEntries.putIfAbsent(revision++, new RecentEntry(historyHash, entry)) == null) {
                    recentBytes += entry.length;
                }
                historyHash = LogEntry.extendHistoryHash(historyHash, entry);
            }
            while (recentEntries.size() > MAX_RECENT_ENTRY_COUNT || recentBytes > maxRecentBytes) {
                recentBytes -= recentEntries.pollFirstEntry().getValue().bytes().length;
            }
            catalog = result;
            byte[] received = update.snapshot();
            if (received != null && received.length <= MAX_RELAYED_SNAPSHOT_BYTES) {
                snapshot = new Snapshot(base, received);
            }
            if (snapshot != null && !hasEntriesAfter(snapshot.revision, snapshot.historyHash)) {
                snapshot = null;
            }
            change = nextChange;
            nextChange = new CompletableFuture<>();
        }
        change.complete(true);
    }

    /**
     * Returns what brings a replica with {@code revision} and {@code historyHash} up to date.
     *
     * @param encoderRunner runs the encoding of a snapshot, during which updates continue
     */
    public CatalogUpdate createUpdate(
            long revision, long historyHash, Function<Supplier<byte[]>, byte[]> encoderRunner) {
        Snapshot base;
        List<byte[]> entries;
        synchronized (this) {
            if (!needsSnapshot(revision, historyHash)) {
                return new CatalogUpdate(null, revision, listEntriesAfter(revision));
            }
            // Encoding a large catalog takes far longer than sending an older snapshot with the entries that follow it.
            if (snapshot == null || snapshot.isOutweighedBy(listEntriesAfter(snapshot.revision))) {
                snapshot = new Snapshot(catalog, null);
            }
            base = snapshot;
            entries = listEntriesAfter(base.revision);
        }
        return new CatalogUpdate(base.getBytes(encoderRunner), base.revision, entries);
    }

    /** Returns whether the update for a replica with {@code revision} and {@code historyHash} includes a snapshot. */
    public synchronized boolean needsSnapshot(long revision, long historyHash) {
        return (revision == 0 && catalog.revision() > 0) || !hasEntriesAfter(revision, historyHash);
    }

    /** Returns the size of the entries that follow {@code earlier}, or {@link Long#MAX_VALUE} if some are no longer kept. */
    synchronized long countBytesAfter(Catalog earlier) {
        return hasEntriesAfter(earlier.revision(), earlier.historyHash())
                ? new CatalogUpdate(null, earlier.revision(), listEntriesAfter(earlier.revision())).countBytes()
                : Long.MAX_VALUE;
    }

    /** Returns the encoder of the current catalog. Updates continue while it runs, and its result also serves replicas. */
    synchronized Supplier<byte[]> captureSnapshot() {
        Catalog captured = catalog;
        byte[] cachedBytes = snapshot != null && snapshot.revision == captured.revision() ? snapshot.bytes : null;
        return () -> {
            byte[] bytes = cachedBytes != null ? cachedBytes : CatalogFormat.encodeSnapshot(captured);
            cacheSnapshot(captured, bytes);
            return bytes;
        };
    }

    /** Keeps {@code bytes}, the encoding of {@code encoded}, for replicas. */
    synchronized void cacheSnapshot(Catalog encoded, byte[] bytes) {
        if (hasEntriesAfter(encoded.revision(), encoded.historyHash())) {
            snapshot = new Snapshot(encoded, bytes);
        }
    }

    /** Returns whether the recent entries lead from the catalog with {@code revision} and {@code historyHash} to the current one. */
    private boolean hasEntriesAfter(long revision, long historyHash) {
        RecentEntry next = recentEntries.get(revision);
        return revision == catalog.revision()
                ? historyHash == catalog.historyHash()
                : next != null && next.baseHistoryHash() == historyHash;
    }

    private List<byte[]> listEntriesAfter(long revision) {
        return recentEntries.tailMap(revision).values().stream()
                .map(RecentEntry::bytes)
                .toList();
    }

    /** The encoding of one revision, which its first reader computes. */
    private static final class Snapshot {
        private final long revision;
        private final long historyHash;
        private final Semaphore encodingPermit = new Semaphore(1, true);
        private volatile byte @Nullable [] bytes;

        /** Null once it is encoded, which frees what later revisions have removed. */
        private @Nullable Catalog catalog;

        Snapshot(Catalog catalog, byte @Nullable [] bytes) {
            this.revision = catalog.revision();
            this.historyHash = catalog.historyHash();
            this.bytes = bytes;
            this.catalog = bytes == null ? catalog : null;
        }

        boolean isOutweighedBy(List<byte[]> laterEntries) {
            byte[] encoded = bytes;
            return encoded != null
                    && laterEntries.stream().mapToLong(entry -> entry.length).sum() > encoded.length / 2;
        }

        byte[] getBytes(Function<Supplier<byte[]>, byte[]> encoderRunner) {
            return Tasks.runWithPermit(encodingPermit, () -> {
                Catalog source = catalog;
                if (source != null) {
                    bytes = encoderRunner.apply(() -> CatalogFormat.encodeSnapshot(source));
                    catalog = null;
                }
                return Objects.requireNonNull(bytes);
            });
        }
    }

    private record RecentEntry(long baseHistoryHash, byte[] bytes) {}
}
