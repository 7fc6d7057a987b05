package org.gngtree.cluster.profile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.TrafficMeter;
import org.gngtree.cluster.runtime.Scheduler;

/** Records, in memory, the work and the resource usage of this node during the last few builds. */
public final class BuildRecorder {
    private static final int MAX_BUILD_COUNT = 4;
    private static final int MAX_ENTRY_COUNT = 10_000;
    private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(100);

    private final NodeContext node;
    private final NavigableMap<Long, Recording> recordings = new TreeMap<>();

    public BuildRecorder(NodeContext node) {
        this.node = node;
    }

    /** Runs {@code work} and records it as a span. */
    public <T> T recordSpan(long buildId, String name, Supplier<T> work) {
        long startNanoTime = node.scheduler().getNanoTime();
        takeSample(buildId);
        try {
            return work.get();
        } finally {
            takeSample(buildId);
            addSpan(buildId, new Interval(name, startNanoTime, node.scheduler().getNanoTime()));
        }
    }

    /** Records that the leader is in {@code phase}, and was in the previous phase until now. */
    public synchronized void recordPhase(long buildId, String phase) {
        List<Interval> phases = getRecording(buildId).phases;
        long nanoTime = node.scheduler().getNanoTime();
        if (!phases.isEmpty()) {
            Interval last = phases.removeLast();
            phases.add(new Interval(last.name(), last.startNanoTime(), nanoTime));
        }
        if ((phases.isEmpty() || !phases.getLast().name().equals(phase)) && phases.size() < MAX_ENTRY_COUNT) {
            phases.add(new Interval(phase, nanoTime, nanoTime));
        }
    }

    /** Samples the usage if a build is running. Call it periodically. */
    public void sampleActiveBuild() {
        node.getCatalog()
                .findActiveBuild()
                .filter(build -> build.state() == BuildState.RUNNING)
                .ifPresent(build -> takeSample(build.id()));
    }

    /** Returns the phases that this node led, relative to the present. */
    public synchronized List<Interval> getPhases(long buildId) {
        return shiftToPresent(recordings.getOrDefault(buildId, new Recording()).phases);
    }

    /** Returns the spans of this node, relative to the present. */
    synchronized List<Interval> getSpans(long buildId) {
        return shiftToPresent(recordings.getOrDefault(buildId, new Recording()).spans);
    }

    /** Returns the usage of this node in each of {@code phases}, which are relative to the present. */
    public Map<String, BuildProfile.Usage> measurePhases(long buildId, List<Interval> phases) {
        if (node.getCatalog().isOwnerActive(buildId)) {
            takeSample(buildId);
        }
        List<UsageSample> samples = listSamples(buildId);
        Map<String, BuildProfile.Usage> usages = new LinkedHashMap<>();
        long nanoTime = node.scheduler().getNanoTime();
        for (Interval phase : samples.isEmpty() ? List.<Interval>of() : phases) {
            usages.merge(
                    phase.name(),
                    UsageSample.measureUsage(samples, nanoTime + phase.startNanoTime(), nanoTime + phase.endNanoTime()),
                    (first, second) -> BuildProfiler.combineUsage(first, second, Double::sum));
        }
        return usages;
    }

    private synchronized List<UsageSample> listSamples(long buildId) {
        return List.copyOf(recordings.getOrDefault(buildId, new Recording()).samples);
    }

    private List<Interval> shiftToPresent(List<Interval> intervals) {
        long nanoTime = node.scheduler().getNanoTime();
        return intervals.stream().map(interval -> interval.shiftBy(-nanoTime)).toList();
    }

    private synchronized void addSpan(long buildId, Interval span) {
        List<Interval> spans = getRecording(buildId).spans;
        if (spans.size() < MAX_ENTRY_COUNT) {
            spans.add(span);
        }
    }

    private synchronized void takeSample(long buildId) {
        List<UsageSample> samples = getRecording(buildId).samples;
        if (samples.isEmpty()
                || (samples.size() < MAX_ENTRY_COUNT
                        && node.tasks().hasElapsed(samples.getLast().nanoTime(), MIN_SAMPLE_INTERVAL))) {
            Scheduler.ProcessorUsage usage = node.scheduler().getProcessorUsage();
            TrafficMeter meter = node.rpc().getTrafficMeter();
            samples.add(new UsageSample(
                    node.scheduler().getNanoTime(),
                    usage.cpuSeconds(),
                    usage.idleSeconds(),
                    meter.getSentBytes(),
                    meter.getReceivedBytes()));
        }
    }

    private Recording getRecording(long buildId) {
        Recording recording = recordings.computeIfAbsent(buildId, id -> new Recording());
        if (recordings.size() > MAX_BUILD_COUNT) {
            recordings.pollFirstEntry();
        }
        return recording;
    }

    private static final class Recording {
        private final List<Interval> phases = new ArrayList<>();
        private final List<Interval> spans = new ArrayList<>();
        private final List<UsageSample> samples = new ArrayList<>();
    }
}
