package org.gngtree.benchmarks.report;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import org.gngtree.benchmarks.load.AnswerSummary;
import org.gngtree.benchmarks.load.QueryOutcome;

/**
 * The latencies of a group of queries, to three significant digits. A failed query counts with the time until its
 * error, so that timeouts cannot improve a percentile. The hit counts are those of the answered queries.
 */
public record LatencySummary(
        int queryCount,
        int errorCount,
        double p50Ms,
        double p90Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        long meanHitCount,
        long maxHitCount) {
    static LatencySummary summarizeOutcomes(List<QueryOutcome> outcomes) {
        Histogram latencies = createHistogram(outcomes, QueryOutcome::getLatencyNanos);
        LongSummaryStatistics hitCounts = outcomes.stream()
                .map(QueryOutcome::answer)
                .filter(Objects::nonNull)
                .mapToLong(AnswerSummary::hitCount)
                .summaryStatistics();
        return new LatencySummary(
                outcomes.size(),
                outcomes.size() - (int) hitCounts.getCount(),
                getPercentileMillis(latencies, 50),
                getPercentileMillis(latencies, 90),
                getPercentileMillis(latencies, 99),
                getPercentileMillis(latencies, 99.9),
                getPercentileMillis(latencies, 100),
                Math.round(hitCounts.getAverage()),
                Math.max(0, hitCounts.getMax()));
    }

    /** Returns a histogram of microseconds. */
    static Histogram createHistogram(List<QueryOutcome> outcomes, ToLongFunction<QueryOutcome> durationNanos) {
        Histogram histogram = new Histogram(3);
        outcomes.forEach(outcome -> histogram.recordValue(durationNanos.applyAsLong(outcome) / 1000));
        return histogram;
    }

    static double getPercentileMillis(Histogram histogram, double percentile) {
        return histogram.getValueAtPercentile(percentile) / 1000.0;
    }
}
