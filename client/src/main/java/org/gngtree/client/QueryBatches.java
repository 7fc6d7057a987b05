package org.gngtree.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;

/** Groups kNN queries into batches within the limits of a node. */
public final class QueryBatches {
    /** Sends a whole print at once, so that each worker scans its codes once for all batches. */
    public static final int DEFAULT_CONCURRENCY = 12;

    private static final int MAX_BODY_BYTES = 8 << 20;

    /** Release 0.5.0 accepts no larger body, so only a large filter makes a batch exceed it. */
    private static final int PREFERRED_BODY_BYTES = 1 << 20;

    /** Upper bounds of the JSON text, with the separators. */
    private static final int MAX_COORDINATE_BYTES = 25;

    private static final int MAX_QUERY_OVERHEAD_BYTES = 128;

    private QueryBatches() {}

    /**
     * Returns how many of {@code queries}, from {@code start}, fit one batch: at least one, and otherwise only kNN queries that differ
     * in nothing but the values of their vectors.
     */
    public static int countBatchQueries(List<QueryRequest> queries, int start) {
        QueryRequest first = queries.get(start);
        double[] vector = first.vector();
        Integer k = first.k();
        if (vector == null || k == null || k < 1 || first.explain() != null || first.timeoutSeconds() != null) {
            return 1;
        }
        QueryRequest shared = first.withVector(null);
        int queryBytes = vector.length * MAX_COORDINATE_BYTES + MAX_QUERY_OVERHEAD_BYTES;
        int sharedBytes = ApiJson.MAPPER.writeValueAsBytes(shared).length;
        int availableBytes = sharedBytes < PREFERRED_BODY_BYTES
                ? PREFERRED_BODY_BYTES - sharedBytes
                : Math.min(PREFERRED_BODY_BYTES, MAX_BODY_BYTES - sharedBytes);
        int maxCount = Math.min(
                Math.min(QueryBatchRequest.MAX_QUERY_COUNT, QueryBatchRequest.MAX_NEIGHBOUR_COUNT / k),
                availableBytes / queryBytes);
        int count = 1;
        while (count < maxCount && start + count < queries.size()) {
            double[] next = queries.get(start + count).vector();
            if (next == null
                    || next.length != vector.length
                    || !queries.get(start + count).withVector(null).equals(shared)) {
                break;
            }
            count++;
        }
        return count;
    }

    /** Returns the batch of {@code queries} that {@link #countBatchQueries} has counted. It takes over their shared fields. */
    private static QueryBatchRequest createBatch(List<QueryRequest> queries) {
        QueryRequest first = queries.get(0);
        QueryRequest bare = first.withVersion(null)
                .withMinVersion(null)
                .withKnownGeneration(null)
                .withMinRevision(null)
                .withAttributes(null)
                .withFilter(null)
                .withCaseId(null)
                .withIncludeUnindexed(null);
        return new QueryBatchRequest(
                        queries.stream()
                                .map(query -> bare.withVector(query.vector()))
                                .toList(),
                        first.version(),
                        first.minVersion(),
                        null)
                .withKnownGeneration(first.knownGeneration())
                .withMinRevision(first.minRevision(), first.knownClusterId())
                .withAttributes(first.attributes())
                .withFilter(first.filter())
                .withCaseId(first.caseId())
                .withIncludeUnindexed(first.includeUnindexed());
    }

    /** See {@link QueryCalls#runKnnQueries}. */
    static List<Answer> runQueries(QueryApi api, String dataset, QueryRequest template, float[][] vectors) {
        List<QueryRequest> queries = new ArrayList<>();
        for (float[] vector : vectors) {
            queries.add(template.withVector(QueryRequest.createKnn(vector, 1).vector()));
        }
        List<List<QueryRequest>> batches = new ArrayList<>();
        for (int start = 0;
                start < queries.size();
                start += batches.get(batches.size() - 1).size()) {
            batches.add(queries.subList(start, start + countBatchQueries(queries, start)));
        }
        List<List<Answer>> answers = runConcurrently(batches, batch -> sendBatch(api, dataset, batch));
        if (Boolean.TRUE.equals(template.includeUnindexed())) {
            return answers.stream().flatMap(List::stream).toList();
        }
        long version = answers.stream()
                .mapToLong(batch -> batch.get(0).version())
                .max()
                .orElse(0);
        List<Answer> combined = new ArrayList<>();
        for (int index = 0; index < batches.size(); index++) {
            List<QueryRequest> batch = batches.get(index);
            combined.addAll(
                    answers.get(index).get(0).version() == version
                            ? answers.get(index)
                            : sendBatch(
                                    api,
                                    dataset,
                                    batch.stream()
                                            .map(query ->
                                                    query.withMinVersion(null).withVersion(version))
                                            .toList()));
        }
        return combined;
    }

    /** Sends {@code queries}, which {@link #countBatchQueries} has counted. */
    public static List<Answer> sendBatch(QueryApi api, String dataset, List<QueryRequest> queries) {
        return queries.size() == 1
                ? List.of(api.runQuery(dataset, queries.get(0)))
                : api.runQueryBatch(dataset, createBatch(queries));
    }

    private static <T, R> List<R> runConcurrently(List<T> inputs, Function<T, R> function) {
        if (inputs.size() <= 1) {
            return inputs.stream().map(function).toList();
        }
        ExecutorService executor = Executors.newFixedThreadPool(DEFAULT_CONCURRENCY);
        try {
            List<Future<R>> futures = inputs.stream()
                    .map(input -> executor.submit(() -> function.apply(input)))
                    .toList();
            List<R> results = new ArrayList<>();
            for (Future<R> future : futures) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof ApiException error ? error : new IllegalStateException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new ApiException(ErrorCode.UNAVAILABLE, "the calling thread was interrupted", exception);
        } finally {
            executor.shutdownNow();
        }
    }
}
