package org.gngtree.benchmarks.report;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.AnswerSummary;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.QueryType;

/**
 * The comparison of sampled answers with a full scan of the version that each names. Ids and distances must be equal
 * bit for bit. {@code problems} has one entry for each mismatch and each failed scan.
 */
public record AnswerCheck(int matchCount, int mismatchCount, int failedScanCount, List<String> problems) {
    /** Scans sequentially for at most {@code sampleSize} answers, spread evenly over the windows and query types. */
    public static AnswerCheck checkAnswers(
            ClusterApi api, String dataset, List<Window> windows, List<QueryOutcome> outcomes, int sampleSize) {
        int matchCount = 0;
        int mismatchCount = 0;
        int failedScanCount = 0;
        List<String> problems = new ArrayList<>();
        for (QueryOutcome outcome : drawSample(windows, outcomes, sampleSize)) {
            AnswerSummary actual = Objects.requireNonNull(outcome.answer());
            QueryRequest request = outcome.arrival().query().request().withVersion(actual.version());
            try {
                AnswerSummary expected = AnswerSummary.summarizeAnswer(api.runScan(dataset, request));
                if (expected.digest().equals(actual.digest())) {
                    matchCount++;
                } else {
                    mismatchCount++;
                    problems.add("The answer with %d hits differs from the scan with %d hits: %s"
                            .formatted(
                                    actual.hitCount(),
                                    expected.hitCount(),
                                    ApiJson.MAPPER.writeValueAsString(request)));
                }
            } catch (ApiException exception) {
                failedScanCount++;
                problems.add("The scan of version %d failed: %s".formatted(actual.version(), exception.getMessage()));
            }
        }
        return new AnswerCheck(matchCount, mismatchCount, failedScanCount, problems);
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
