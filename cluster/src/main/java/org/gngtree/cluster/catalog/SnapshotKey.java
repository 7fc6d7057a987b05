package org.gngtree.cluster.catalog;

import java.util.List;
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

    /** Returns the edits that hide rows of the build, or throws a retryable error unless {@code catalog} has all of them. */
    public List<Edit> requireEdits(Catalog catalog) {
        if (editRevision == NO_EDIT) {
            return List.of();
        }
        Build known = catalog.builds().get(build.id());
        Dataset dataset = known == null
                ? null
                : catalog.datasets().get(known.specification().dataset());
        List<Edit> edits = known == null || dataset == null
                ? List.of()
                : dataset.input().edits().listEdits(known.specification().resolveRevision(), editRevision);
        if (edits.isEmpty() || edits.getLast().revision() != editRevision) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the search needs the deletion of revision " + editRevision + ", which the worker's catalog lacks");
        }
        return edits;
    }
}
