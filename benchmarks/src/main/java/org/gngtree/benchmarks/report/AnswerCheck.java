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
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.AnswerSummary;
import org.gngtree.benchmarks.load.PrefixScan;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.QueryType;
import org.gngtree.benchmarks.load.ResultCache;
import org.gngtree.core.search.Query;

/**
 * The comparison of answers with a full scan. Ids and distances must be equal bit for bit. Rows are only appended during a
 * run, so one scan of the latest version serves all versions.
 *
 * @param skippedQueryCount the sampled kNN queries that were not compared, because appended rows displace their neighbours in the scan
 * @param distinctQueryCount the distinct queries among the compared answers
 * @param distinctQueryCounts the same by version and query type
 * @param problems one entry for each mismatch and each failed scan
 */
public record AnswerCheck(
        int matchCount,
        int mismatchCount,
        int failedScanCount,
        int skippedQueryCount,
        int distinctQueryCount,
        Map<Long, Map<String, Integer>> distinctQueryCounts,
        List<String> problems) {

    /**
     * Samples {@code sampleSize} distinct queries, spread evenly over the windows and query types, and scans for those that
     * {@code cache} lacks. Then compares every answer whose query has a scan in the cache.
     *
     * @param rowCounts the row count of each version that answered
     */
    public static AnswerCheck checkAnswers(
            ClusterApi api,
            String dataset,
            Map<Long, Long> rowCounts,
            ResultCache cache,
            List<Window> windows,
            List<QueryOutcome> outcomes,
            int sampleSize) {
        List<QueryOutcome> answered =
                outcomes.stream().filter(outcome -> outcome.answer() != null).toList();
        Function<QueryOutcome, PrefixScan> toScan = outcome -> createScan(outcome, rowCounts);
        List<QueryOutcome> unscanned = drawSample(cache, toScan, windows, answered, sampleSize).stream()
                .filter(outcome -> cache.findScan(toScan.apply(outcome)).isEmpty())
                .toList();
        List<List<PrefixScan>> batches = unscanned.stream()
                .map(toScan)
                .gather(Gatherers.windowFixed(selectBatchSize(unscanned)))
                .toList();
        ScanGaps gaps = runScans(api, dataset, Collections.max(rowCounts.values()), cache, batches);
        return compareAnswers(cache, toScan, answered, gaps);
    }

    private static PrefixScan createScan(QueryOutcome outcome, Map<Long, Long> rowCounts) {
        long version = Objects.requireNonNull(outcome.answer()).version();
        Long rowCount = rowCounts.get(version);
        if (rowCount == null) {
            throw new IllegalArgumentException("version " + version + " answered, but the benchmark did not build it");
        }
        return new PrefixScan(getRequest(outcome), rowCount);
    }

    private static AnswerCheck compareAnswers(
            ResultCache cache, Function<QueryOutcome, PrefixScan> toScan, List<QueryOutcome> answered, ScanGaps gaps) {
        List<String> scanFailures = gaps.failures;
        List<String> problems = new ArrayList<>(scanFailures);
        Set<String> queries = new HashSet<>();
        Set<String> versionedQueries = new HashSet<>();
        Map<Long, Map<String, Integer>> counts = new TreeMap<>();
        int matchCount = 0;
        for (QueryOutcome outcome : answered) {
            QueryRequest request = getRequest(outcome);
            AnswerSummary expected = cache.findScan(toScan.apply(outcome)).orElse(null);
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
                gaps.skippedQueryCount,
                queries.size(),
                counts,
                problems);
    }

    /** Adds the scans to {@code cache}. */
    private static ScanGaps runScans(
            ClusterApi api, String dataset, long latestRowCount, ResultCache cache, List<List<PrefixScan>> batches) {
        List<String> failures = new ArrayList<>();
        int skippedQueryCount = 0;
        for (List<PrefixScan> batch : batches) {
            List<QueryRequest> requests = batch.stream()
                    .map(scan -> scan.createRequest(latestRowCount))
                    .toList();
            try {
                List<Answer> scans = api.runScanBatch(dataset, QueryBatchRequest.create(requests));
                for (int index = 0; index < batch.size(); index++) {
                    PrefixScan scan = batch.get(index);
                    Optional<Answer> restricted = scan.restrictAnswer(scans.get(index));
                    restricted.ifPresent(answer -> cache.putScan(scan, AnswerSummary.summarizeAnswer(answer)));
                    skippedQueryCount += restricted.isEmpty() ? 1 : 0;
                }
            } catch (ApiException exception) {
                failures.add("The scan failed: " + exception.getMessage());
            }
        }
        return new ScanGaps(failures, skippedQueryCount);
    }

    /** The queries of a batch share the limits of neighbours and of hits, which must also cover appended rows. */
    private static int selectBatchSize(List<QueryOutcome> sample) {
        int batchSize = QueryBatchRequest.MAX_QUERY_COUNT;
        for (QueryOutcome outcome : sample) {
            Integer k = getRequest(outcome).k();
            int hitCount = Math.max(1, Objects.requireNonNull(outcome.answer()).hitCount());
            int limit = k == null ? Query.MAX_HIT_COUNT / hitCount : QueryBatchRequest.MAX_NEIGHBOUR_COUNT / k;
            batchSize = Math.clamp(limit / PrefixScan.NEIGHBOUR_FACTOR, 1, batchSize);
        }
        return batchSize;
    }

    /** Takes from each pair of type and window in turn, and within it first the queries that have a scan already. */
    private static List<QueryOutcome> drawSample(
            ResultCache cache,
            Function<QueryOutcome, PrefixScan> toScan,
            List<Window> windows,
            List<QueryOutcome> answered,
            int sampleSize) {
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
                    if (cache.findScan(toScan.apply(outcome)).isPresent()) {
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

    /** {@code failures} has a message for each batch that failed. */
    private record ScanGaps(List<String> failures, int skippedQueryCount) {}
}
