package org.gngtree.benchmarks.report;

import java.util.List;
import org.gngtree.benchmarks.load.QueryOutcome;

/** A half-open interval of the load. A query belongs to the window of its intended send time. */
public record Window(String name, long startNanos, long endNanos) {
    public double getSeconds() {
        return (endNanos - startNanos) / 1e9;
    }

    boolean containsOutcome(QueryOutcome outcome) {
        return containsTime(outcome.arrival().intendedNanos());
    }

    boolean containsTime(long nanos) {
        return nanos >= startNanos && nanos < endNanos;
    }

    List<QueryOutcome> selectOutcomes(List<QueryOutcome> outcomes) {
        return outcomes.stream().filter(this::containsOutcome).toList();
    }
}
