package org.gngtree.cluster.node;

import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionApi;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.deletion.DeletionService;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Arguments;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link DeletionApi}. */
final class NodeDeletionApi implements DeletionApi {
    private final WriteRequests writes;
    private final DeletionService deletions;

    NodeDeletionApi(NodeContext node, DeletionService deletions) {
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
}
