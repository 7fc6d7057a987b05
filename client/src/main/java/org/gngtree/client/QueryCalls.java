package org.gngtree.client;

import java.util.List;
import org.gngtree.api.Answer;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.jspecify.annotations.Nullable;

/** The {@link QueryApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface QueryCalls extends QueryApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default Answer runQuery(String dataset, QueryRequest request) {
        return getConnection()
                .getDatasetCaller()
                .fetchAnswer(dataset, ApiCall.createForDataset("POST", dataset, "/query"), request);
    }

    @Override
    default List<Answer> runQueryBatch(String dataset, QueryBatchRequest request) {
        return getConnection()
                .getDatasetCaller()
                .fetchAnswers(dataset, ApiCall.createForDataset("POST", dataset, ApiCall.QUERY_BATCH_SUFFIX), request);
    }

    /** Answers the kNN query {@code template} for each of any number of {@code vectors}, in concurrent batches. They share one version, unless they include unindexed rows. */
    default List<Answer> runKnnQueries(String dataset, QueryRequest template, float[][] vectors) {
        return QueryBatches.runQueries(this, dataset, template, vectors);
    }

    @Override
    default StoredRow getRow(
            String dataset,
            long id,
            @Nullable Long knownGeneration,
            @Nullable Filter filter,
            @Nullable Long minRevision,
            @Nullable String knownClusterId) {
        return getConnection()
                .getDatasetCaller()
                .fetchRow(
                        dataset,
                        ApiCall.createForDataset("GET", dataset, "/rows/" + id).withParameter("filter", filter),
                        knownGeneration,
                        new KnownRevisions.Bound(minRevision, knownClusterId));
    }

    @Override
    default Answer runScan(String dataset, QueryRequest request) {
        return getConnection()
                .getDatasetCaller()
                .fetchAnswer(
                        dataset,
                        ApiCall.createForDataset("POST", dataset, "/scan").markLongRunning(),
                        request);
    }

    @Override
    default List<Answer> runScanBatch(String dataset, QueryBatchRequest request) {
        return getConnection()
                .getDatasetCaller()
                .fetchAnswers(
                        dataset,
                        ApiCall.createForDataset("POST", dataset, "/scan-batch").markLongRunning(),
                        request);
    }
}
