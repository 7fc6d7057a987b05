package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/** The operations that delete, correct and erase single rows. The contract of {@link ClusterApi} applies. */
public interface DeletionApi {
    /**
     * {@code POST /v1/datasets/{name}/deletions}: hides the rows that match a filter in every version, and omits them from later builds. It
     * covers every import that was acknowledged before the call, and waits a few seconds for {@link Deletion.State#COMPLETE}.
     */
    Deletion submitDeletion(String dataset, DeletionRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/datasets/{name}/deletions/{revision}}. */
    Deletion getDeletion(String dataset, long revision);

    /** {@code POST /v1/datasets/{name}/updates}: like {@link #submitDeletion}, but gives the rows new labels or attributes. */
    Update submitUpdate(String dataset, UpdateRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/datasets/{name}/updates/{revision}}. */
    Update getUpdate(String dataset, long revision);

    /** {@code GET /v1/datasets/{name}/erasure}. */
    ErasureStatus getErasureStatus(String dataset);

    /**
     * {@code POST /v1/datasets/{name}/recover-deletions?apply=B&accept_missing_rows=B}: decides about the deletions and updates that a restore or a forced recovery has lost, after
     * which the dataset answers again. It repeats them if {@code apply} is true, and otherwise keeps the rows and values that are not erased.
     *
     * @param acceptMissingRows whether to drop the rows that no file has with their latest values. Otherwise they cause a conflict
     */
    Deletion recoverDeletions(
            String dataset, boolean apply, boolean acceptMissingRows, @Nullable String idempotencyKey);

    /** Accepts no missing rows. */
    default Deletion recoverDeletions(String dataset, boolean apply, @Nullable String idempotencyKey) {
        return recoverDeletions(dataset, apply, false, idempotencyKey);
    }
}
