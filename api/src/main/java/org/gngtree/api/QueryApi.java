package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that search and read rows. The contract of {@link ClusterApi} applies. */
public interface QueryApi {
    /** {@code POST /v1/datasets/{name}/query}: searches the index. Needs no coordinator. */
    Answer runQuery(String dataset, QueryRequest request);

    /** {@code POST /v1/datasets/{name}/query-batch}: returns {@code {"answers": [...]}}, all of one version. */
    List<Answer> runQueryBatch(String dataset, QueryBatchRequest request);

    /**
     * {@code GET /v1/datasets/{name}/rows/{id}}: reads a stored row, which counts as absent unless it passes {@code filter}. The other
     * parameters are those of a {@link QueryRequest}. Needs no coordinator.
     */
    StoredRow getRow(
            String dataset,
            long id,
            @Nullable Long knownGeneration,
            @Nullable Filter filter,
            @Nullable Long minRevision,
            @Nullable String knownClusterId);

    default StoredRow getRow(String dataset, long id, @Nullable Long knownGeneration, @Nullable Filter filter) {
        return getRow(dataset, id, knownGeneration, filter, null, null);
    }

    default StoredRow getRow(String dataset, long id, @Nullable Long knownGeneration) {
        return getRow(dataset, id, knownGeneration, null);
    }

    default StoredRow getRow(String dataset, long id) {
        return getRow(dataset, id, null);
    }

    /** {@code POST /v1/datasets/{name}/scan}: answers by a full scan of the version's input, without the index. */
    Answer runScan(String dataset, QueryRequest request);

    /** {@code POST /v1/datasets/{name}/scan-batch}: answers all queries in one pass over the version's input. */
    List<Answer> runScanBatch(String dataset, QueryBatchRequest request);
}
