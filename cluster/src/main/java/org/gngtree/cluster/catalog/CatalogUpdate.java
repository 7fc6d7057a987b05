package org.gngtree.cluster.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node needs to catch up: a snapshot, or the log entries that follow {@code baseRevision}. */
public record CatalogUpdate(byte @Nullable [] snapshot, long baseRevision, List<byte[]> entries) {
    /**
     * Returns {@code current} advanced by this update.
     *
     * @param requested the catalog for which the update was requested; other updates may have been applied since
     */
    public Catalog applyTo(Catalog current, Catalog requested) {
        if (snapshot != null) {
            Catalog received = CatalogFormat.decodeValue(snapshot, Catalog.class);
            boolean isUnchanged = current.historyHash() == requested.historyHash();
            return isUnchanged || received.revision() > current.revision() ? received : current;
        }
        Catalog result = current;
        for (long index = current.revision() - baseRevision; index >= 0 && index < entries.size(); index++) {
            byte[] bytes = entries.get((int) index);
            result = LogEntry.fromBytes(bytes).applyTo(result, bytes).catalog();
        }
        return result;
    }
}
