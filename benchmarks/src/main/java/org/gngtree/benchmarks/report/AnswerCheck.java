package org.gngtree.benchmarks.report;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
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

/**
 * The comparison of sampled answers with a full scan of the version that each names. Ids and distances must be equal
 * bit for bit. {@code problems} has one entry for each mismatch and each failed scan.
 */
public record AnswerCheck(int matchCount, int mismatchCount, int failedScanCount, List<String> problems) {
    /** A scan batch of this size allows each range query more hits than a load can request. */
    private static final int MAX_BATCH_QUERY_COUNT = 10;

    /** Checks at most {@code sampleSize} answers, spread evenly over the windows and query types. Those of one version share scans. */
    public static AnswerCheck checkAnswers(
            ClusterApi api, String dataset, List<Window> windows, List<QueryOutcome> outcomes, int sampleSize) {
        Map<Long, List<QueryOutcome>> samplesByVersion = drawSample(windows, outcomes, sampleSize).stream()
                .collect(Collectors.groupingBy(
                        outcome -> Objects.requireNonNull(outcome.answer()).version()));
        List<AnswerCheck> checks = new ArrayList<>();
        samplesByVersion.forEach((version, sample) -> sample.stream()
                .gather(Gatherers.windowFixed(MAX_BATCH_QUERY_COUNT))
                .forEach(batch -> checks.add(checkBatch(api, dataset, version, batch))));
        return new AnswerCheck(
                checks.stream().mapToInt(AnswerCheck::matchCount).sum(),
                checks.stream().mapToInt(AnswerCheck::mismatchCount).sum(),
                checks.stream().mapToInt(AnswerCheck::failedScanCount).sum(),
                checks.stream().flatMap(check -> check.problems.stream()).toList());
    }

    private static AnswerCheck checkBatch(ClusterApi api, String dataset, long version, List<QueryOutcome> batch) {
        List<QueryRequest> requests = batch.stream()
                .map(outcome -> outcome.arrival().query().request())
                .toList();
        List<Answer> scans;
        try {
            scans = api.runScanBatch(dataset, new QueryBatchRequest(requests, version, null, null));
        } catch (ApiException exception) {
            return new AnswerCheck(
                    0, 0, 1, List.of("The scan of version %d failed: %s".formatted(version, exception.getMessage())));
        }
        List<String> problems = new ArrayList<>();
        for (int index = 0; index < batch.size(); index++) {
            AnswerSummary actual = Objects.requireNonNull(batch.get(index).answer());
            AnswerSummary expected = AnswerSummary.summarizeAnswer(scans.get(index));
            if (!expected.digest().equals(actual.digest())) {
                problems.add("The answer with %d hits differs from the scan with %d hits: %s"
                        .formatted(
                                actual.hitCount(),
                                expected.hitCount(),
                                ApiJson.MAPPER.writeValueAsString(
                                        requests.get(index).withVersion(version))));
            }
        }
        return new AnswerCheck(batch.size() - problems.size(), problems.size(), 0, problems);
    }

    private static List<QueryOutcome> drawSample(List<Window> windows, List<QueryOutcome> outcomes, int sampleSize) {
        Random random = new Random(1);
        Deque<Deque<QueryOutcome>> strata = new ArrayDeque<>();
        for (QueryType type : QueryType.values()) {
            for (Window window : windows) {
                List<QueryOutcome> stratum = new ArrayList<>(window.selectOutcomes(outcomes));
                stratum.removeIf(outcome ->
                        outcome.answer() == null || outcome.arrival().query().type() != type);
                Collections.shuffle(stratum, random);
                strata.add(new ArrayDeque<>(stratum));
            }
        }
        List<QueryOutcome> sample = new ArrayList<>();
        while (sample.size() < sampleSize && !strata.isEmpty()) {
            Deque<QueryOutcome> stratum = strata.remove();
            if (!stratum.isEmpty()) {
                sample.add(stratum.remove());
                strata.add(stratum);
            }
        }
        return sample;
    }
}
