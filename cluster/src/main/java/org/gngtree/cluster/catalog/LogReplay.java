package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gngtree.cluster.runtime.ReplicatedLog;

/**
 * The catalogs that the stored log of a coordinator yields. Only {@code base} is known to be committed.
 *
 * @param base the catalog of the snapshot
 * @param entries the entries that lead from {@code base} to {@code end}
 * @param lastVersionChange the last entry that adds or retires a version or deletes a dataset, or else the position of {@code base}
 */
public record LogReplay(Catalog base, List<byte[]> entries, Catalog end, HistoryPosition lastVersionChange) {
    public static LogReplay replayLog(ReplicatedLog.StoredLog log) {
        byte[] snapshot = log.snapshot();
        Catalog base = snapshot == null ? Catalog.EMPTY : CatalogFormat.decodeValue(snapshot, Catalog.class);
        List<byte[]> entries = new ArrayList<>();
        Catalog end = base;
        HistoryPosition lastVersionChange = base.findPosition();
        for (ReplicatedLog.StoredCommand command : log.commands()) {
            LogEntry entry = LogEntry.fromBytes(command.bytes());
            if (entry.fencingTerm() == command.term()) {
                Catalog previous = end;
                end = entry.applyTo(previous, command.bytes()).catalog();
                entries.add(command.bytes());
                if (!end.tombstones().equals(previous.tombstones())
                        || !listVersions(end).equals(listVersions(previous))) {
                    lastVersionChange = end.findPosition();
                }
            }
        }
        return new LogReplay(base, entries, end, lastVersionChange);
    }

    /** Returns the catalog between {@code base} and {@code end} that is nearest to {@code revision}. */
    public Catalog replayTo(long revision) {
        return revision >= end.revision()
                ? end
                : new CatalogUpdate(null, base.revision(), entries.subList(0, (int)
                                Math.max(0, revision - base.revision())))
                        .applyEntries(base);
    }

    private static Map<String, List<Version>> listVersions(Catalog catalog) {
        return catalog.datasets().values().stream()
                .filter(dataset -> !dataset.versions().isEmpty())
                .collect(Collectors.toMap(Dataset::name, Dataset::versions));
    }
}
