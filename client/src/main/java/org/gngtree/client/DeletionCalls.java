package org.gngtree.client;

import java.util.Map;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionApi;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErasureStatus;
import org.gngtree.api.Filter;
import org.gngtree.api.Update;
import org.gngtree.api.UpdateRequest;
import org.jspecify.annotations.Nullable;

/** The {@link DeletionApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface DeletionCalls extends DeletionApi permits GngTreeClient {
    ClusterConnection getConnection();

    /** Deletes the rows that match {@code filter}, and returns once no request can see them. */
    default Deletion deleteRows(String dataset, Filter filter) {
        return awaitDeletion(submitDeletion(dataset, new DeletionRequest(filter, null), null));
    }

    /** Polls until {@code submitted} is no longer pending, which takes over two minutes while a node is unreachable. */
    default Deletion awaitDeletion(Deletion submitted) {
        Deletion deletion = submitted;
        while (deletion.state() == Deletion.State.PENDING) {
            Polling.waitInterval("the edit of revision " + deletion.revision());
            deletion = getDeletion(deletion.dataset(), deletion.revision());
        }
        return deletion;
    }

    /** Gives the rows that match {@code filter} new {@code values}, and returns once no request can see the old ones. */
    default Update updateRows(String dataset, Filter filter, Map<String, ?> values) {
        return awaitUpdate(submitUpdate(dataset, new UpdateRequest(filter, ColumnValues.fromMap(values), null), null));
    }

    /** Like {@link #awaitDeletion}. Edits of both kinds are acknowledged together, in revision order. */
    default Update awaitUpdate(Update submitted) {
        Deletion.State state = awaitDeletion(
                        new Deletion(submitted.dataset(), submitted.revision(), 0, submitted.state()))
                .state();
        return new Update(submitted.dataset(), submitted.revision(), submitted.updatedRowCount(), state);
    }

    @Override
    default Update submitUpdate(String dataset, UpdateRequest request, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset("POST", dataset, "/updates").withJson(request);
        return getConnection()
                .fetchRecord(call.withIdempotencyKey(idempotencyKey).markLongRunning(), Update.class);
    }

    @Override
    default Update getUpdate(String dataset, long revision) {
        return getConnection()
                .fetchRecord(ApiCall.createForDataset("GET", dataset, "/updates/" + revision), Update.class);
    }

    /** Returns once no request can see the rows that the commit with the reply {@code status} has replaced, if any. */
    default void awaitReplacement(DatasetStatus status) {
        if (status.deletedRowCount() != null) {
            awaitDeletion(getDeletion(status.name(), status.revision()));
        }
    }

    @Override
    default Deletion submitDeletion(String dataset, DeletionRequest request, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset("POST", dataset, "/deletions").withJson(request);
        return getConnection()
                .fetchRecord(call.withIdempotencyKey(idempotencyKey).markLongRunning(), Deletion.class);
    }

    @Override
    default Deletion getDeletion(String dataset, long revision) {
        return getConnection()
                .fetchRecord(ApiCall.createForDataset("GET", dataset, "/deletions/" + revision), Deletion.class);
    }

    @Override
    default ErasureStatus getErasureStatus(String dataset) {
        return getConnection().fetchRecord(ApiCall.createForDataset("GET", dataset, "/erasure"), ErasureStatus.class);
    }

    @Override
    default Deletion recoverDeletions(
            String dataset, boolean apply, boolean acceptMissingRows, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset(
                "POST",
                dataset,
                "/recover-deletions?apply=" + apply + (acceptMissingRows ? "&accept_missing_rows=true" : ""));
        return getConnection()
                .fetchRecord(call.withIdempotencyKey(idempotencyKey).markLongRunning(), Deletion.class);
    }
}
