package org.gngtree.benchmarks.load;

import org.jspecify.annotations.Nullable;

/**
 * The record of one query. Times are relative to the start of the load. Exactly one of {@code answer} and
 * {@code failure} is present.
 */
public record QueryOutcome(
        Arrival arrival,
        long sentNanos,
        long completedNanos,
        @Nullable AnswerSummary answer,
        @Nullable Failure failure) {
    /** An API error code in snake_case, or a code with the prefix {@code client_}, and the error's message. */
    public record Failure(String code, String message) {}

    /** Returns the time from the intended send time to the answer or the error, including any failover. */
    public long getLatencyNanos() {
        return completedNanos - arrival.intendedNanos();
    }

    /** Returns how late the load generator sent the query. */
    public long getSendDelayNanos() {
        return sentNanos - arrival.intendedNanos();
    }
}
