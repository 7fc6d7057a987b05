package org.gngtree.cluster.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node needs to catch up: the log entries after {@code baseRevision} and, if needed, that revision's snapshot. */
public record CatalogUpdate(byte @Nullable [] snapshot, long baseRevision, List<byte[]> entries) {
    public int countBytes() {
        return (snapshot == null ? 0 : snapshot.length)
                + entries.stream().mapToInt(entry -> entry.length).sum();
    }

    /**
     * Returns {@code current} advanced by this update.
     *
     * @param requested the catalog for which the update was requested; other updates may have been applied since
     */
    public Catalog applyTo(Catalog current, Catalog requested) {
        if (snapshot != null) {
            Catalog received = applyEntries(CatalogFormat.decodeValue(snapshot, Catalog.class));
            boolean isUnchanged = current.historyHash() == requested.historyHash();
            return isUnchanged || received.revision() > current.revision() ? received : current;
        }
        return applyEntries(current);
    }

    private Catalog applyEntries(Catalog current) {
        Catalog result = current;
        for (long index = current.revision() - baseRevision; index >= 0 && index < entries.size(); index++) {
            byte[] bytes = entries.get((int) index);
            result = LogEntry.fromBytes(bytes).applyTo(result, bytes).catalog();
        }
        return result;
    }
}
