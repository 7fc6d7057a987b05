package org.gngtree.simulation.runtime;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Collections;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one simulation observed: a hash of its events, counters, the first violation and an optional log. */
public final class Trace {
    private final LongSupplier clock;
    private final @Nullable Consumer<String> logSink;
    private final SortedMap<String, Long> counters = new TreeMap<>();
    private @Nullable Violation violation;
    private final Set<String> expectedErrorTexts = new HashSet<>();
    private long hash;
    private long eventCount;

    Trace(LongSupplier clock, @Nullable Consumer<String> logSink) {
        this.clock = clock;
        this.logSink = logSink;
    }

    /** Adds an event, identified by {@code value} and the current time, to the hash. */
    void addEvent(long value) {
        hash = Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 29) + clock.getAsLong();
        eventCount++;
    }

    public long getHash() {
        return hash;
    }

    public long getEventCount() {
        return eventCount;
    }

    public boolean isLogging() {
        return logSink != null;
    }

    public void writeLog(String source, String message) {
        if (logSink != null) {
            logSink.accept(String.format(Locale.ROOT, "%11.6f %-14s %s", clock.getAsLong() / 1e9, source, message));
        }
    }

    public void incrementCounter(String name) {
        addToCounter(name, 1);
    }

    public void addToCounter(String name, long amount) {
        counters.merge(name, amount, Long::sum);
    }

    public SortedMap<String, Long> getCounters() {
        return Collections.unmodifiableSortedMap(counters);
    }

    /** Records that {@code check} failed. The first violation ends the simulation. */
    public void reportViolation(String check, String detail) {
        if (violation == null) {
            violation = new Violation(check, clock.getAsLong() / 1e9, detail);
            writeLog("VIOLATION", check + ": " + detail);
        }
    }

    /** Declares that the scenario provokes a logged error that contains {@code text}. */
    public void expectLoggedError(String text) {
        expectedErrorTexts.add(text);
    }

    /** Reports a violation unless the error is expected. */
    void reportLoggedError(String message) {
        require(expectedErrorTexts.stream().anyMatch(message::contains), "logged-error", () -> message);
    }

    /** Reports a violation of {@code check} unless {@code condition} holds. */
    public void require(boolean condition, String check, Supplier<String> detail) {
        if (!condition) {
            reportViolation(check, detail.get());
        }
    }

    void reportException(String source, Throwable exception) {
        reportViolation("uncaught-exception", source + " threw " + formatStackTrace(exception));
    }

    static String formatStackTrace(Throwable exception) {
        StringWriter text = new StringWriter();
        exception.printStackTrace(new PrintWriter(text));
        return text.toString();
    }

    public boolean hasViolation() {
        return violation != null;
    }

    public @Nullable Violation getViolation() {
        return violation;
    }

    /** A failed check, with the simulated time of the failure. */
    public record Violation(String check, double timeSeconds, String detail) {}
}
