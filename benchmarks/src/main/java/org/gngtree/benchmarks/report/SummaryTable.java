package org.gngtree.benchmarks.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The main figures of a report, for a terminal: one line per window, and then the totals. */
public final class SummaryTable {
    private static final List<String> GROUPS = List.of("single_knn", "burst", "radius", "cube", "partial_box");
    private static final String ROW_FORMAT = "%-11s%8s%7s" + " %12s".repeat(1 + GROUPS.size());

    private SummaryTable() {}

    public static String formatTable(BenchmarkReport report) {
        List<String> header = new ArrayList<>(List.of("p50/p99 ms", "queries", "errors", "all"));
        header.addAll(GROUPS);
        List<String> lines = new ArrayList<>(List.of(ROW_FORMAT.formatted(header.toArray())));
        Map<String, Integer> errorCounts = new TreeMap<>();
        report.windows().forEach((name, window) -> {
            LatencySummary all = window.all();
            List<Object> cells = new ArrayList<>(List.of(name, all.queryCount(), all.errorCount(), formatLatency(all)));
            GROUPS.forEach(group -> cells.add(formatLatency(window.groups().get(group))));
            lines.add(ROW_FORMAT.formatted(cells.toArray()));
            window.errorCounts().forEach((code, count) -> errorCounts.merge(code, count, Integer::sum));
        });
        lines.add("query errors: " + (errorCounts.isEmpty() ? "none" : errorCounts));
        MembershipReport membership = report.membership();
        lines.add("workers declared down: %d; leader changes: %d; failed status polls: %d"
                .formatted(membership.workerDownCount(), membership.leaderChangeCount(), membership.failedPollCount()));
        AnswerCheck check = report.answerCheck();
        lines.add(
                "compared with a scan: %d distinct queries; %d answers equal, %d different; %d sampled queries skipped"
                        .formatted(
                                check.distinctQueryCount(),
                                check.matchCount(),
                                check.mismatchCount(),
                                check.skippedQueryCount()));
        check.distinctQueryCounts().forEach((version, counts) -> lines.add("  version " + version + ": " + counts));
        RebuildReport rebuild = report.rebuild();
        if (rebuild != null && rebuild.wallSeconds() != null) {
            lines.add(String.format(
                    Locale.ROOT,
                    "rebuild: %.1f s; phases: %s",
                    rebuild.wallSeconds(),
                    rebuild.build().phaseSeconds()));
        }
        return String.join("\n", lines);
    }

    private static String formatLatency(@Nullable LatencySummary summary) {
        return summary == null ? "-" : Math.round(summary.p50Ms()) + "/" + Math.round(summary.p99Ms());
    }
}
