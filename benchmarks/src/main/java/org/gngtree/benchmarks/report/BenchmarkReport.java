package org.gngtree.benchmarks.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gngtree.benchmarks.load.LargeQueryClient;
import org.gngtree.benchmarks.load.LoadProfile;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark.
 *
 * @param reusedRangeQueryCount range queries that were sent again because the run outlasted its calibration
 * @param rebuild present for the rebuild benchmark
 * @param largeQueries present for the large-query benchmark, by window
 */
public record BenchmarkReport(
        int formatVersion,
        String dataset,
        long rowCount,
        long workerCount,
        int endpointCount,
        LoadProfile load,
        double calibrationSeconds,
        long reusedRangeQueryCount,
        Map<String, WindowReport> windows,
        AnswerCheck answerCheck,
        MembershipReport membership,
        @Nullable RebuildReport rebuild,
        @Nullable Map<String, LargeQueryClient.Summary> largeQueries) {
    public static final int FORMAT_VERSION = 2;

    public BenchmarkReport withRebuild(RebuildReport newRebuild) {
        return new BenchmarkReport(
                formatVersion,
                dataset,
                rowCount,
                workerCount,
                endpointCount,
                load,
                calibrationSeconds,
                reusedRangeQueryCount,
                windows,
                answerCheck,
                membership,
                newRebuild,
                largeQueries);
    }

    public BenchmarkReport withLargeQueries(Map<String, LargeQueryClient.Summary> newLargeQueries) {
        return new BenchmarkReport(
                formatVersion,
                dataset,
                rowCount,
                workerCount,
                endpointCount,
                load,
                calibrationSeconds,
                reusedRangeQueryCount,
                windows,
                answerCheck,
                membership,
                rebuild,
                newLargeQueries);
    }

    /** Returns the reasons why the figures are invalid. Some failed queries are a figure, not such a reason. */
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>(answerCheck.problems());
        windows.forEach((name, window) -> {
            if (window.firstError() != null && window.versionCounts().isEmpty()) {
                problems.add("Every query of window '" + name + "' failed, the first with: " + window.firstError());
            }
        });
        if (rebuild != null) {
            problems.addAll(rebuild.listProblems());
        }
        return problems;
    }

    /** Returns the main figures as {@code name value} lines. */
    public String formatSummary() {
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("row_count", rowCount);
        windows.forEach((name, window) -> {
            figures.put(name + "_query_count", window.all().queryCount());
            figures.put(name + "_error_count", window.all().errorCount());
            figures.put(name + "_p50_ms", window.all().p50Ms());
            figures.put(name + "_p99_ms", window.all().p99Ms());
        });
        figures.put("matching_answer_count", answerCheck.matchCount());
        figures.put("mismatching_answer_count", answerCheck.mismatchCount());
        if (rebuild != null) {
            rebuild.addFigures(figures);
        }
        return figures.entrySet().stream()
                .filter(figure -> figure.getValue() != null)
                .map(figure -> figure.getKey() + " " + figure.getValue())
                .collect(Collectors.joining("\n"));
    }
}
