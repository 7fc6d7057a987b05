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
    private byte @Nullable [] snapshot;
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
                    .apply(new CommandResult(0, 0, ErrorCode.UNAVAILABLE, "the leader changed"));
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
            snapshot = null;
            change = nextChange;
            nextChange = new CompletableFuture<>();
        }
        change.complete(true);
        return CommandResult.CODEC.encoder().apply(transition.result());
    }

    @Override
    public synchronized byte[] createSnapshot() {
        if (snapshot == null) {
            snapshot = CatalogFormat.encodeValue(catalog);
        }
        return snapshot;
    }

    @Override
    public synchronized void restoreSnapshot(byte[] restoredSnapshot) {
        catalog = CatalogFormat.decodeValue(restoredSnapshot, Catalog.class);
        snapshot = restoredSnapshot;
        recentEntries.clear();
        recentBytes = 0;
    }

    /** Returns what brings a replica with {@code revision} and {@code historyHash} up to date. */
    public synchronized CatalogUpdate createUpdate(long revision, long historyHash) {
        if (revision == catalog.revision() && historyHash == catalog.historyHash()) {
            return new CatalogUpdate(null, revision, List.of());
        }
        RecentEntry next = recentEntries.get(revision);
        if (revision == 0 || next == null || next.baseHistoryHash() != historyHash) {
            return new CatalogUpdate(createSnapshot(), revision, List.of());
        }
        return new CatalogUpdate(
                null,
                revision,
                recentEntries.tailMap(revision).values().stream()
                        .map(RecentEntry::bytes)
                        .toList());
    }

    private record RecentEntry(long baseHistoryHash, byte[] bytes) {}
}
