package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** The catalog on a coordinator. It keeps the recent entries, from which the other nodes update their replicas. */
public final class CatalogStateMachine implements ReplicatedLog.StateMachine {
    private static final int MAX_RECENT_ENTRY_COUNT = 4096;

    /** Keeps an update well below the size limit of a message. A replica that lags by more receives a snapshot. */
    static final int MAX_RECENT_BYTES = 16 << 20;

    private final NavigableMap<Long, RecentEntry> recentEntries = new TreeMap<>();
    private long recentBytes;
    private volatile Catalog catalog = Catalog.EMPTY;
    private @Nullable Snapshot snapshot;
    private long bytesSinceSnapshot;
    private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns a future that completes when the next command is applied. */
    public synchronized CompletableFuture<Boolean> getNextChange() {
        return nextChange;
    }

    @Override
    public byte[] applyCommand(long term, byte[] command) {
        LogEntry entry = LogEntry.fromBytes(command);
        if (entry.fencingTerm() != term) {
            return CommandResult.CODEC
                    .encoder()
                    .apply(CommandResult.createRefusal(ErrorCode.UNAVAILABLE, "the leader changed"));
        }
        LogEntry.Transition transition = entry.applyTo(catalog, command);
        CompletableFuture<Boolean> change;
        synchronized (this) {
            recentEntries.put(catalog.revision(), new RecentEntry(catalog.historyHash(), command));
            recentBytes += command.length;
            while (recentEntries.size() > MAX_RECENT_ENTRY_COUNT || recentBytes > MAX_RECENT_BYTES) {
                recentBytes -= recentEntries.pollFirstEntry().getValue().bytes().length;
            }
            catalog = transition.catalog();
            bytesSinceSnapshot += command.length;
            change = nextChange;
            nextChange = new CompletableFuture<>();
        }
        change.complete(true);
        return CommandResult.CODEC.encoder().apply(transition.result());
    }

    @Override
    public synchronized byte[] createSnapshot() {
        return getSnapshot(0).bytes();
    }

    @Override
    public synchronized void restoreSnapshot(byte[] restoredSnapshot) {
        catalog = CatalogFormat.decodeValue(restoredSnapshot, Catalog.class);
        snapshot = new Snapshot(catalog.revision(), restoredSnapshot);
        bytesSinceSnapshot = 0;
        recentEntries.clear();
        recentBytes = 0;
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
