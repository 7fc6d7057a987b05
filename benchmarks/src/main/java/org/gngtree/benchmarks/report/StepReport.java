package org.gngtree.benchmarks.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.gngtree.api.Explanation;
import org.gngtree.benchmarks.load.AnswerSummary;
import org.gngtree.benchmarks.load.ProbeKind;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.jspecify.annotations.Nullable;

/**
 * Where the explained queries of a window spent their time and their work, for single queries and for bursts. Each
 * figure is a list of its median, 90th and 99th percentile.
 */
public record StepReport(Map<String, List<Long>> single, Map<String, List<Long>> burst) {

    /** Returns null if no answer has an explanation. */
    static @Nullable StepReport summarizeSteps(List<QueryOutcome> outcomes) {
        Map<String, Histogram> single = new TreeMap<>();
        Map<String, Histogram> burst = new TreeMap<>();
        for (QueryOutcome outcome : outcomes) {
            AnswerSummary answer = outcome.answer();
            Explanation explanation = answer == null ? null : answer.explain();
            if (answer == null || explanation == null) {
                continue;
            }
            Map<String, Histogram> figures = outcome.arrival().query().kind() == ProbeKind.BURST ? burst : single;
            recordFigure(figures, "server_ms", answer.serverSeconds() * 1e3);
            recordFigure(figures, "client_ms", outcome.getLatencyNanos() / 1e6 - answer.serverSeconds() * 1e3);
            recordFigure(figures, "read_count", (double) explanation.readCount());
            recordFigure(figures, "worker_count", explanation.workerCount());
            for (Explanation.Step step : explanation.steps()) {
                recordFigure(figures, step.name() + "_ms", step.seconds() * 1e3);
                recordFigure(figures, step.name() + "_worker_ms", step.workerSeconds() * 1e3);
                recordFigure(figures, step.name() + "_call_count", step.callCount());
            }
        }
        return single.isEmpty() && burst.isEmpty()
                ? null
                : new StepReport(computePercentiles(single), computePercentiles(burst));
    }

    private static void recordFigure(Map<String, Histogram> figures, String name, double value) {
        figures.computeIfAbsent(name, _ -> new Histogram(3)).recordValue(Math.max(0, Math.round(value)));
    }

    private static Map<String, List<Long>> computePercentiles(Map<String, Histogram> figures) {
        Map<String, List<Long>> percentiles = new TreeMap<>();
        figures.forEach((name, histogram) -> percentiles.put(
                name,
                Stream.of(50.0, 90.0, 99.0).map(histogram::getValueAtPercentile).toList()));
        return percentiles;
    }
}
