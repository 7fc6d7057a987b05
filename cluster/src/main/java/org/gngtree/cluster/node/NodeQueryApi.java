package org.gngtree.cluster.node;

import java.util.List;
import org.gngtree.api.Answer;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.cluster.query.receiver.QueryService;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link QueryApi}. */
final class NodeQueryApi implements QueryApi {
    private final QueryService queries;

    NodeQueryApi(QueryService queries) {
        this.queries = queries;
    }

    @Override
    public Answer runQuery(String dataset, QueryRequest request) {
        return queries.runQuery(dataset, request);
    }

    @Override
    public List<Answer> runQueryBatch(String dataset, QueryBatchRequest request) {
        return queries.runQueryBatch(dataset, request);
    }

    @Override
    public StoredRow getRow(
            String dataset,
            long id,
            @Nullable Long knownGeneration,
            @Nullable Filter filter,
            @Nullable Long minRevision,
            @Nullable String knownClusterId) {
        return queries.getRow(dataset, id, knownGeneration, filter, minRevision, knownClusterId);
    }

    @Override
    public Answer runScan(String dataset, QueryRequest request) {
        return queries.runScan(dataset, request);
    }

    @Override
    public List<Answer> runScanBatch(String dataset, QueryBatchRequest request) {
        return queries.runScanBatch(dataset, request);
    }
}
