package org.gngtree.cluster.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to catch up: the log entries after {@code baseRevision} and, if needed, that revision's snapshot.
 *
 * @param snapshotSource null unless {@code snapshot} is only the first piece
 */
public record CatalogUpdate(
        byte @Nullable [] snapshot, @Nullable SnapshotSource snapshotSource, long baseRevision, List<byte[]> entries) {
    public CatalogUpdate(byte @Nullable [] snapshot, long baseRevision, List<byte[]> entries) {
        this(snapshot, null, baseRevision, entries);
    }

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

    /** The node that serves the further pieces of a snapshot of {@code size} bytes. */
    public record SnapshotSource(String address, long offerId, int size) {}
}
