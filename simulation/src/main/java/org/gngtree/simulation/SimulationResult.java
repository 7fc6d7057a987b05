package org.gngtree.simulation;

import java.util.Locale;
import java.util.SortedMap;
import org.gngtree.simulation.runtime.Trace;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param violation the first failed check, or null if the seed passed
 * @param traceHash identifies the sequence of events, their times, and the methods and sizes of all messages
 * @param counters how often each fault and check occurred
 */
public record SimulationResult(
        long seed,
        Trace.@Nullable Violation violation,
        long traceHash,
        long eventCount,
        double simulatedSeconds,
        SortedMap<String, Long> counters) {

    /** Returns a description for the console. */
    public String describeOutcome() {
        String outcome = violation == null
                ? "passed"
                : "FAILED " + violation.check() + " at " + violation.timeSeconds() + " s: " + violation.detail();
        return String.format(
                Locale.ROOT,
                "seed %d (trace %016x, %d events, %.0f simulated seconds) %s",
                seed,
                traceHash,
                eventCount,
                simulatedSeconds,
                outcome);
    }
}
