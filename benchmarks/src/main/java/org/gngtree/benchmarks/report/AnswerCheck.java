package org.gngtree.benchmarks.report;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.AnswerSummary;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.QueryType;
import org.gngtree.benchmarks.load.ResultCache;
import org.gngtree.core.search.Query;

/**
 * The comparison of answers with a full scan. Ids and distances must be equal bit for bit. All versions of a run have the
 * same rows, so one scan of the latest version serves them all.
 *
 * @param distinctQueryCount the distinct queries among the compared answers
 * @param distinctQueryCounts the same by version and query type
 * @param problems one entry for each mismatch and each failed scan
 */
public record AnswerCheck(
        int matchCount,
        int mismatchCount,
        int failedScanCount,
        int distinctQueryCount,
        Map<Long, Map<String, Integer>> distinctQueryCounts,
        List<String> problems) {

    /**
     * Samples {@code sampleSize} distinct queries, spread evenly over the windows and query types, and scans for those that
     * {@code cache} lacks. Then compares every answer whose query has a scan in the cache.
     */
    public static AnswerCheck checkAnswers(
            ClusterApi api,
            String dataset,
            ResultCache cache,
            List<Window> windows,
            List<QueryOutcome> outcomes,
            int sampleSize) {
        List<QueryOutcome> answered =
                outcomes.stream().filter(outcome -> outcome.answer() != null).toList();
        List<QueryOutcome> unscanned = drawSample(cache, windows, answered, sampleSize).stream()
                .filter(outcome -> cache.findScan(getRequest(outcome)).isEmpty())
                .toList();
        return compareAnswers(cache, answered, runScans(api, dataset, cache, unscanned));
    }

    private static AnswerCheck compareAnswers(
            ResultCache cache, List<QueryOutcome> answered, List<String> scanFailures) {
        List<String> problems = new ArrayList<>(scanFailures);
        Set<String> queries = new HashSet<>();
        Set<String> versionedQueries = new HashSet<>();
        Map<Long, Map<String, Integer>> counts = new TreeMap<>();
        int matchCount = 0;
        for (QueryOutcome outcome : answered) {
            QueryRequest request = getRequest(outcome);
            AnswerSummary expected = cache.findScan(request).orElse(null);
            if (expected == null) {
                continue;
            }
            AnswerSummary actual = Objects.requireNonNull(outcome.answer());
            String versionedQuery = ApiJson.MAPPER.writeValueAsString(request.withVersion(actual.version()));
            queries.add(ApiJson.MAPPER.writeValueAsString(request));
            if (versionedQueries.add(versionedQuery)) {
                counts.computeIfAbsent(actual.version(), _ -> new TreeMap<>())
                        .merge(outcome.arrival().query().type().getLabel(), 1, Integer::sum);
            }
            if (expected.digest().equals(actual.digest())) {
                matchCount++;
            } else {
                problems.add("The answer with %d hits differs from the scan with %d hits: %s"
                        .formatted(actual.hitCount(), expected.hitCount(), versionedQuery));
            }
        }
        return new AnswerCheck(
                matchCount,
                problems.size() - scanFailures.size(),
                scanFailures.size(),
                queries.size(),
                counts,
                problems);
    }

    /** Adds the scans to {@code cache}, and returns a message for each batch that failed. */
    private static List<String> runScans(ClusterApi api, String dataset, ResultCache cache, List<QueryOutcome> sample) {
        List<String> failures = new ArrayList<>();
        for (List<QueryRequest> batch : sample.stream()
                .map(AnswerCheck::getRequest)
                .gather(Gatherers.windowFixed(selectBatchSize(sample)))
                .toList()) {
            try {
                List<Answer> scans = api.runScanBatch(dataset, QueryBatchRequest.create(batch));
                for (int index = 0; index < batch.size(); index++) {
                    cache.putScan(batch.get(index), AnswerSummary.summarizeAnswer(scans.get(index)));
                }
            } catch (ApiException exception) {
                failures.add("The scan failed: " + exception.getMessage());
            }
        }
        return failures;
    }

    /** The queries of a batch share the limits of neighbours and of hits. */
    private static int selectBatchSize(List<QueryOutcome> sample) {
        int batchSize = QueryBatchRequest.MAX_QUERY_COUNT;
        for (QueryOutcome outcome : sample) {
            Integer k = getRequest(outcome).k();
            int hitCount = Math.max(1, Objects.requireNonNull(outcome.answer()).hitCount());
            batchSize = Math.min(
                    batchSize, k == null ? Query.MAX_HIT_COUNT / hitCount : QueryBatchRequest.MAX_NEIGHBOUR_COUNT / k);
        }
        return batchSize;
    }

    /** Takes from each pair of type and window in turn, and within it first the queries that have a scan already. */
    private static List<QueryOutcome> drawSample(
            ResultCache cache, List<Window> windows, List<QueryOutcome> answered, int sampleSize) {
        List<QueryOutcome> shuffled = new ArrayList<>(answered);
        Collections.shuffle(shuffled, new Random(1));
        Deque<Deque<QueryOutcome>> strata = new ArrayDeque<>();
        for (QueryType type : QueryType.values()) {
            for (Window window : windows) {
                Deque<QueryOutcome> stratum = new ArrayDeque<>();
                for (QueryOutcome outcome : window.selectOutcomes(shuffled)) {
                    if (outcome.arrival().query().type() != type) {
                        continue;
                    }
                    if (cache.findScan(getRequest(outcome)).isPresent()) {
                        stratum.addFirst(outcome);
                    } else {
                        stratum.addLast(outcome);
                    }
                }
                strata.add(stratum);
            }
        }
        Map<String, QueryOutcome> sample = new LinkedHashMap<>();
        while (sample.size() < sampleSize && !strata.isEmpty()) {
            QueryOutcome outcome = strata.getFirst().poll();
            if (outcome == null) {
                strata.removeFirst();
            } else if (sample.putIfAbsent(ApiJson.MAPPER.writeValueAsString(getRequest(outcome)), outcome) == null) {
                strata.addLast(strata.removeFirst());
            }
        }
        return List.copyOf(sample.values());
    }

    private static QueryRequest getRequest(QueryOutcome outcome) {
        return outcome.arrival().query().request();
    }
}
