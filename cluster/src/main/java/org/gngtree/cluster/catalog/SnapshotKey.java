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

    /** Returns the edits that change rows of the build, or throws a retryable error unless {@code catalog} has all of them. */
    public List<Edit> requireEdits(Catalog catalog) {
        Build known = catalog.builds().get(build.id());
        Dataset dataset = known == null
                ? null
                : catalog.datasets().get(known.specification().dataset());
        if (known == null || dataset == null) {
            return DatasetEdits.NONE.requireEdits(NO_EDIT, editRevision);
        }
        List<Edit> edits =
                dataset.input().edits().requireEdits(known.specification().resolveRevision(), editRevision);
        // A rewritten file lacks the values that no retained version needs.
        if (dataset.versions().stream().noneMatch(version -> version.buildId() == build.id())
                && edits.stream().anyMatch(edit -> edit.corrected() != null && edit.firstRevision() != null)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "the version of build " + build.id() + " was retired during the search");
        }
        return edits;
    }
}
