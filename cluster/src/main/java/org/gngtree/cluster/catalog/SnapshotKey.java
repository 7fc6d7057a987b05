package org.gngtree.cluster.catalog;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/**
 * Identifies a {@link Snapshot} to a worker or a relay. All revisions from {@code editRevision} to {@code revision} show the same rows
 * of the build, so a worker that has missed only imports needs no catalog update.
 *
 * @param editRevision the last revision up to {@code revision} that changed a row of the build, or {@link #NO_EDIT}
 */
public record SnapshotKey(BuildKey build, long revision, long editRevision) {
    public static final long NO_EDIT = 0;

    /** Throws a retryable error, which moves the call to another replica, unless {@code catalog} has every edit of this snapshot. */
    public void checkEditsKnown(Catalog catalog) {
        if (editRevision == NO_EDIT) {
            return;
        }
        Build known = catalog.builds().get(build.id());
        long knownRevision = known == null
                ? 0
                : catalog.getDatasetRevision(known.specification().dataset());
        if (knownRevision < editRevision) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the search needs revision " + revision + ", but the worker knows revision " + knownRevision);
        }
    }
}
