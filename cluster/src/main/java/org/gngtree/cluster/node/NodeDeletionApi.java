package org.gngtree.cluster.node;

import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionApi;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErasureStatus;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.deletion.DeletionService;
import org.gngtree.cluster.erasure.ErasureMonitor;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Arguments;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link DeletionApi}. */
final class NodeDeletionApi implements DeletionApi {
    private final WriteRequests writes;
    private final DeletionService deletions;
    private final ErasureMonitor erasures;

    NodeDeletionApi(NodeContext node, DeletionService deletions, ErasureMonitor erasures) {
        this.erasures = erasures;
        this.writes = new WriteRequests(node);
        this.deletions = deletions;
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
    public ErasureStatus getErasureStatus(String dataset) {
        return erasures.describeErasure(dataset);
    }

    @Override
    public Deletion recoverDeletions(String dataset, boolean apply, @Nullable String idempotencyKey) {
        String key = writes.resolveKey(idempotencyKey);
        return deletions.recoverDeletions(
                dataset,
                apply,
                key,
                ClientRequest.create(WriteRequests.resolveRequestId(key), "recover-deletions", dataset, apply));
    }
}
