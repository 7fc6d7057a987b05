package org.gngtree.cluster.profile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildState;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.TrafficMeter;
import org.gngtree.cluster.runtime.Scheduler;

/** Records, in memory, the work and the resource usage of this node during the last few builds. */
public final class BuildRecorder {
    private static final int MAX_BUILD_COUNT = 4;
    private static final int MAX_ENTRY_COUNT = 10_000;
    private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(100);

    private final NodeContext node;
    private final long creationNanoTime;
    private final NavigableMap<Long, Recording> recordings = new TreeMap<>();

    public BuildRecorder(NodeContext node) {
        this.node = node;
        this.creationNanoTime = node.scheduler().getNanoTime();
    }

    /** Runs {@code work} and records it as a span, unless it repairs the version of a finished build. */
    public <T> T recordSpan(long buildId, String name, Supplier<T> work) {
        if (!node.getCatalog().isOwnerActive(buildId)) {
            return work.get();
        }
        long startNanoTime = node.scheduler().getNanoTime();
        Interval openSpan = new Interval(name, startNanoTime, startNanoTime);
        beginSpan(buildId, openSpan);
        takeSample(buildId);
        try {
            return work.get();
        } finally {
            takeSample(buildId);
            endSpan(buildId, openSpan);
        }
    }

    /** Records that the leader is in {@code phase}, and was in the previous phase until now. */
    public synchronized void recordPhase(long buildId, String phase) {
        Recording recording = getRecording(buildId);
        List<Interval> phases = recording.phases;
        long nanoTime = node.scheduler().getNanoTime();
        if (!phases.isEmpty()) {
            phases.add(phases.removeLast().extendTo(nanoTime));
        }
        if ((phases.isEmpty() || !phases.getLast().name().equals(phase)) && phases.size() < MAX_ENTRY_COUNT) {
            phases.add(new Interval(phase, nanoTime, nanoTime));
            node.getCatalog().members().forEach((name, member) -> {
                if (member.descriptor().role() == NodeRole.WORKER
                        && !node.catalogClient().hasHeartbeatTimedOut(name)) {
                    recording.workers.add(name);
                }
            });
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

    /** Returns the workers that were up at the start of a phase that this node led. */
    synchronized List<String> getWorkers(long buildId) {
        return List.copyOf(recordings.getOrDefault(buildId, new Recording()).workers);
    }

    /** Returns the spans of this node, relative to the present. Unfinished work ends at the present. */
    synchronized List<Interval> getSpans(long buildId) {
        Recording recording = recordings.getOrDefault(buildId, new Recording());
        List<Interval> spans = new ArrayList<>(recording.spans);
        long nanoTime = node.scheduler().getNanoTime();
        recording.openSpans.forEach(span -> spans.add(span.extendTo(nanoTime)));
        return shiftToPresent(spans);
    }

    /** Returns for how long before the present no span of the build is missing: the uptime, unless some were dropped. */
    synchronized long getCoveredNanos(long buildId) {
        boolean isEvicted = recordings.size() == MAX_BUILD_COUNT && buildId < recordings.firstKey();
        boolean isFull = recordings.getOrDefault(buildId, new Recording()).spans.size() == MAX_ENTRY_COUNT;
        return isEvicted || isFull ? 0 : node.scheduler().getNanoTime() - creationNanoTime;
    }

    /**
     * Returns the usage of this node in each of {@code phases}, which are relative to the present. Phases that began
     * before this process are omitted, because their idle time of 0 would make it the busiest worker.
     */
    public Map<String, BuildProfile.Usage> measurePhases(long buildId, List<Interval> phases) {
        if (node.getCatalog().isOwnerActive(buildId)) {
            takeSample(buildId);
        }
        List<UsageSample> samples = listSamples(buildId);
        Map<String, BuildProfile.Usage> usages = new LinkedHashMap<>();
        long nanoTime = node.scheduler().getNanoTime();
        for (Interval phase : samples.isEmpty() ? List.<Interval>of() : phases) {
            if (nanoTime + phase.startNanoTime() - creationNanoTime < 0) {
                continue;
            }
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

    private synchronized void beginSpan(long buildId, Interval openSpan) {
        getRecording(buildId).openSpans.add(openSpan);
    }

    private synchronized void endSpan(long buildId, Interval openSpan) {
        Recording recording = getRecording(buildId);
        recording.openSpans.remove(openSpan);
        if (recording.spans.size() < MAX_ENTRY_COUNT) {
            recording.spans.add(openSpan.extendTo(node.scheduler().getNanoTime()));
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
        private final List<Interval> openSpans = new ArrayList<>();
        private final Set<String> workers = new TreeSet<>();
        private final List<UsageSample> samples = new ArrayList<>();
    }
}
