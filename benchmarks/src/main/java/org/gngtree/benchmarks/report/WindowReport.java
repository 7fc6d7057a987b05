package org.gngtree.benchmarks.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.gngtree.benchmarks.load.AnswerSummary;
import org.gngtree.benchmarks.load.LoadQuery;
import org.gngtree.benchmarks.load.ProbeKind;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.QueryType;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one window.
 *
 * @param answersPerSecond the answers that arrived within the window, whenever their queries were sent
 * @param all every query of the window, bursts included
 * @param groups the queries by type and by probe kind; empty groups are omitted
 * @param sendDelayP99Ms the part of the latency that the load generator caused by sending late
 * @param errorCounts the failed queries by error code
 * @param versionCounts the answers by the version that they name
 * @param steps see {@link StepReport}; absent without explanations
 */
public record WindowReport(
        double seconds,
        double answersPerSecond,
        LatencySummary all,
        Map<String, LatencySummary> groups,
        double sendDelayP99Ms,
        Map<String, Integer> errorCounts,
        @Nullable String firstError,
        Map<Long, Integer> versionCounts,
        @Nullable StepReport steps) {
    private static final List<Map.Entry<String, Predicate<LoadQuery>>> GROUPS = List.of(
            Map.entry("knn", query -> query.type() == QueryType.KNN),
            Map.entry("single_knn", query -> query.type() == QueryType.KNN && query.kind() != ProbeKind.BURST),
            Map.entry("radius", query -> query.type() == QueryType.RADIUS),
            Map.entry("cube", query -> query.type() == QueryType.CUBE),
            Map.entry("partial_box", query -> query.type() == QueryType.PARTIAL_BOX),
            Map.entry("repeated", query -> query.kind() == ProbeKind.REPEATED),
            Map.entry("unique", query -> query.kind() != ProbeKind.REPEATED),
            Map.entry("ordinary", query -> query.kind() == ProbeKind.ORDINARY),
            Map.entry("distant", query -> query.kind() == ProbeKind.DISTANT),
            Map.entry("burst", query -> query.kind() == ProbeKind.BURST));

    public static WindowReport summarizeWindow(Window window, List<QueryOutcome> allOutcomes) {
        List<QueryOutcome> outcomes = window.selectOutcomes(allOutcomes);
        Map<String, LatencySummary> groups = new LinkedHashMap<>();
        for (Map.Entry<String, Predicate<LoadQuery>> group : GROUPS) {
            List<QueryOutcome> members = outcomes.stream()
                    .filter(outcome -> group.getValue().test(outcome.arrival().query()))
                    .toList();
            if (!members.isEmpty()) {
                groups.put(group.getKey(), LatencySummary.summarizeOutcomes(members));
            }
        }
        Map<String, Integer> errorCounts = new TreeMap<>();
        Map<Long, Integer> versionCounts = new TreeMap<>();
        String firstError = null;
        for (QueryOutcome outcome : outcomes) {
            AnswerSummary answer = outcome.answer();
            if (answer != null) {
                versionCounts.merge(answer.version(), 1, Integer::sum);
            }
            QueryOutcome.Failure failure = outcome.failure();
            if (failure != null) {
                errorCounts.merge(failure.code(), 1, Integer::sum);
                firstError = Objects.requireNonNullElse(firstError, failure.message());
            }
        }
        long answerCount = allOutcomes.stream()
                .filter(outcome -> outcome.answer() != null && window.containsTime(outcome.completedNanos()))
                .count();
        return new WindowReport(
                window.getSeconds(),
                answerCount / window.getSeconds(),
                LatencySummary.summarizeOutcomes(outcomes),
                groups,
                LatencySummary.getPercentileMillis(
                        LatencySummary.createHistogram(outcomes, QueryOutcome::getSendDelayNanos), 99),
                errorCounts,
                firstError,
                versionCounts,
                StepReport.summarizeSteps(outcomes));
    }
}
