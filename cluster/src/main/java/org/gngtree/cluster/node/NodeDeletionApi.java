package org.gngtree.cluster.node;

import org.gngtree.api.ColumnValues;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionApi;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErasureStatus;
import org.gngtree.api.Filter;
import org.gngtree.api.Update;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.deletion.DeletionService;
import org.gngtree.cluster.deletion.EditCommitter;
import org.gngtree.cluster.deletion.UpdateService;
import org.gngtree.cluster.erasure.ErasureMonitor;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.runtime.Arguments;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link DeletionApi}. */
final class NodeDeletionApi implements DeletionApi {
    private final WriteRequests writes;
    private final DeletionService deletions;
    private final UpdateService updates;
    private final ErasureMonitor erasures;

    NodeDeletionApi(NodeContext node, EditCommitter committer, OrphanService orphans, ErasureMonitor erasures) {
        this.erasures = erasures;
        this.writes = new WriteRequests(node);
        deletions = new DeletionService(node, committer, orphans);
        updates = new UpdateService(node, committer);
    }

    @Override
    public Deletion submitDeletion(String dataset, DeletionRequest request, @Nullable String idempotencyKey) {
        Filter filter = Arguments.checkPresent("filter", request.filter());
        if (Boolean.TRUE.equals(request.dryRun())) {
            return deletions.countRows(dataset, filter);
        }
        String key = writes.resolveKey(idempotencyKey);
        return deletions.deleteRows(
                dataset,
                filter,
                key,
                ClientRequest.create(WriteRequests.resolveRequestId(key), "delete-rows", dataset, filter));
    }

    @Override
    public Deletion getDeletion(String dataset, long revision) {
        return deletions.describeDeletion(dataset, revision);
    }

    @Override
    public Update submitUpdate(String dataset, UpdateRequest request, @Nullable String idempotencyKey) {
        Filter filter = Arguments.checkPresent("filter", request.filter());
        ColumnValues values = Arguments.checkPresent("set", request.set());
        if (Boolean.TRUE.equals(request.dryRun())) {
            return updates.countRows(dataset, filter, values);
        }
        String key = writes.resolveKey(idempotencyKey);
        return updates.updateRows(
                dataset,
                filter,
                values,
                key,
                ClientRequest.create(WriteRequests.resolveRequestId(key), "update-rows", dataset, filter, values));
    }

    @Override
    public Update getUpdate(String dataset, long revision) {
        return updates.describeUpdate(dataset, revision);
    }

    @Override
    public ErasureStatus getErasureStatus(String dataset) {
        return erasures.describeErasure(dataset);
    }

    @Override
    public Deletion recoverDeletions(
            String dataset, boolean apply, boolean acceptMissingRows, @Nullable String idempotencyKey) {
        String key = writes.resolveKey(idempotencyKey);
        return deletions.recoverDeletions(
                dataset,
                apply,
                acceptMissingRows,
                key,
                ClientRequest.create(WriteRequests.resolveRequestId(key), "recover-deletions", dataset, apply));
    }
}
