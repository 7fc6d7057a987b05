package org.gngtree.cli.profile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gngtree.api.BuildProfile;
import org.jspecify.annotations.Nullable;

/**
 * Converts a {@link BuildProfile} to the JSON object form of the Chrome trace event format. The phases are process 1,
 * and each node is a further process. A viewer requires the spans of a thread to nest, so spans that overlap get
 * separate threads.
 */
public final class ChromeTrace {
    private static final BuildProfile.Usage NO_USAGE = new BuildProfile.Usage(0, 0, 0, 0);

    private final List<Event> events = new ArrayList<>();
    private int processId;

    private ChromeTrace() {}

    public static Object convertProfile(BuildProfile profile) {
        var trace = new ChromeTrace();
        trace.addProcess("build " + profile.buildId(), "phases", profile.phases());
        for (BuildProfile.Node node : profile.nodes()) {
            trace.addProcess(node.name(), "tasks", node.spans());
            trace.addCounters(node, profile.phases());
        }
        return Map.of("traceEvents", trace.events);
    }

    private void addProcess(String name, String trackName, List<BuildProfile.Span> spans) {
        processId++;
        addMetadata("process_name", null, Map.of("name", name));
        addMetadata("process_sort_index", null, Map.of("sort_index", processId));
        List<Long> trackEndMicros = new ArrayList<>();
        for (BuildProfile.Span span : spans.stream()
                .sorted(Comparator.comparingDouble(BuildProfile.Span::startSeconds))
                .toList()) {
            long startMicros = toMicros(span.startSeconds());
            long endMicros = toMicros(span.startSeconds() + span.durationSeconds());
            int track = 0;
            while (track < trackEndMicros.size() && trackEndMicros.get(track) > startMicros) {
                track++;
            }
            if (track == trackEndMicros.size()) {
                trackEndMicros.add(endMicros);
                addMetadata("thread_name", getThreadId(track), Map.of("name", trackName));
            }
            trackEndMicros.set(track, endMicros);
            events.add(new Event(
                    span.name(), "X", processId, getThreadId(track), startMicros, endMicros - startMicros, null));
        }
    }

    /** The profile has one total per phase, so a counter is the mean rate of its phase. */
    private void addCounters(BuildProfile.Node node, List<BuildProfile.Span> phases) {
        Map<String, Double> phaseSeconds = phases.stream()
                .collect(Collectors.toMap(BuildProfile.Span::name, BuildProfile.Span::durationSeconds, Double::sum));
        for (BuildProfile.Span phase : phases) {
            double seconds = phaseSeconds.getOrDefault(phase.name(), 0.0);
            if (seconds > 0) {
                addRates(phase.startSeconds(), node.phases().getOrDefault(phase.name(), NO_USAGE), seconds);
            }
        }
        if (!phases.isEmpty()) {
            addRates(phases.getLast().startSeconds() + phases.getLast().durationSeconds(), NO_USAGE, 1);
        }
    }

    private void addRates(double startSeconds, BuildProfile.Usage usage, double seconds) {
        addCounter(startSeconds, "cpu", "cores", usage.cpuSeconds() / seconds);
        addCounter(startSeconds, "idle", "percent", 100 * usage.idleSeconds() / seconds);
        addCounter(startSeconds, "sent", "MB/s", usage.sentBytes() / 1e6 / seconds);
        addCounter(startSeconds, "received", "MB/s", usage.receivedBytes() / 1e6 / seconds);
    }

    private void addCounter(double startSeconds, String name, String unit, double value) {
        events.add(new Event(name, "C", processId, null, toMicros(startSeconds), null, Map.of(unit, value)));
    }

    private void addMetadata(String name, @Nullable Integer threadId, Map<String, Object> arguments) {
        events.add(new Event(name, "M", processId, threadId, null, null, arguments));
    }

    /** Perfetto treats thread ids as global. A node records at most 10,000 spans, and so has no more tracks. */
    private int getThreadId(int track) {
        return processId * 100_000 + track;
    }

    private static long toMicros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    /** The format defines these field names: the event type, process, thread, start, duration and arguments. */
    private record Event(
            String name,
            String ph,
            int pid,
            @Nullable Integer tid,
            @Nullable Long ts,
            @Nullable Long dur,
            @Nullable Map<String, Object> args) {}
}
