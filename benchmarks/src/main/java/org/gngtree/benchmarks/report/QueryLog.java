package org.gngtree.benchmarks.report;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.AnswerSummary;
import org.gngtree.benchmarks.load.Arrival;
import org.gngtree.benchmarks.load.LoadQuery;
import org.gngtree.benchmarks.load.ProbeKind;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.QueryType;
import org.jspecify.annotations.Nullable;

/** Writes one JSON line per query. {@code window} is absent for a query outside all windows, as in the warm-up. */
public final class QueryLog {
    private record Entry(
            int formatVersion,
            @Nullable String window,
            long intendedUnixMs,
            int client,
            QueryType type,
            ProbeKind probe,
            double latencyMs,
            double sendDelayMs,
            @Nullable AnswerSummary answer,
            QueryOutcome.@Nullable Failure error,
            QueryRequest request) {}

    private static final int FORMAT_VERSION = 2;

    private QueryLog() {}

    public static void writeLog(Writer writer, Instant startTime, List<Window> windows, List<QueryOutcome> outcomes)
            throws IOException {
        for (QueryOutcome outcome : outcomes) {
            Arrival arrival = outcome.arrival();
            Entry entry = new Entry(
                    FORMAT_VERSION,
                    windows.stream()
                            .filter(window -> window.containsOutcome(outcome))
                            .map(Window::name)
                            .findFirst()
                            .orElse(null),
                    startTime.plusNanos(arrival.intendedNanos()).toEpochMilli(),
                    arrival.clientIndex(),
                    arrival.query().type(),
                    arrival.query().kind(),
                    outcome.getLatencyNanos() / 1e6,
                    outcome.getSendDelayNanos() / 1e6,
                    outcome.answer(),
                    outcome.failure(),
                    arrival.query().request());
            writer.write(ApiJson.MAPPER.writeValueAsString(entry));
            writer.write('\n');
        }
    }

    /** Reads a log. The times of the outcomes are relative to the Unix epoch. */
    public static List<QueryOutcome> readLog(Path file) throws IOException {
        try (Stream<String> lines = Files.lines(file)) {
            return lines.map(line -> createOutcome(ApiJson.MAPPER.readValue(line, Entry.class)))
                    .toList();
        }
    }

    private static QueryOutcome createOutcome(Entry entry) {
        long intendedNanos = entry.intendedUnixMs * 1_000_000;
        return new QueryOutcome(
                new Arrival(intendedNanos, entry.client, new LoadQuery(entry.type, entry.probe, entry.request)),
                intendedNanos + Math.round(entry.sendDelayMs * 1e6),
                intendedNanos + Math.round(entry.latencyMs * 1e6),
                entry.answer,
                entry.error);
    }
}
