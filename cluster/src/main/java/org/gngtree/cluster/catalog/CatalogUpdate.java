package org.gngtree.cluster.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node needs to catch up: the log entries after {@code baseRevision} and, if needed, that revision's snapshot. */
public record CatalogUpdate(byte @Nullable [] snapshot, long baseRevision, List<byte[]> entries) {
    public int countBytes() {
        return (snapshot == null ? 0 : snapshot.length)
                + entries.stream().mapToInt(entry -> entry.length).sum();
    }

    /** Returns the revision to which this update leads. */
    public long findEndRevision() {
        return baseRevision + entries.size();
    }

    /** Returns the result of this update, which was requested for the catalog {@code requested}. */
    public Catalog applyTo(Catalog requested) {
        return applyEntries(decodeBase(requested));
    }

    /** Returns the catalog of {@code baseRevision}. */
    public Catalog decodeBase(Catalog requested) {
        return snapshot == null ? requested : CatalogFormat.decodeValue(snapshot, Catalog.class);
    }

    public Catalog applyEntries(Catalog base) {
        Catalog result = base;
        for (byte[] bytes : entries) {
            result = LogEntry.fromBytes(bytes).applyTo(result, bytes).catalog();
        }
        return result;
    }
}
