package org.gngtree.cluster.build;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.jspecify.annotations.Nullable;

/** Tracks the phase and the progress of the running build on the leader, and commits them twice per second. */
final class ProgressReporter {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final NodeContext node;
    private final Leadership leadership;
    private final BuildRecorder recorder;
    private final long buildId;
    private final Map<String, Double> phaseSeconds;
    private Phase phase = Phase.SCAN;
    private long phaseStartNanoTime;
    private double fraction;
    private @Nullable String waitingReason;

    ProgressReporter(NodeContext node, Leadership leadership, BuildRecorder recorder, Build build) {
        this.recorder = recorder;
        this.node = node;
        this.leadership = leadership;
        this.buildId = build.id();
        this.phaseSeconds = new LinkedHashMap<>(build.progress().phaseSeconds());
        this.phaseStartNanoTime = node.scheduler().getNanoTime();
        this.fraction = build.progress().fraction();
    }

    void startReporting(BooleanSupplier isActive) {
        node.tasks().repeatWhile("Reporting progress", isActive, INTERVAL, () -> {
            Build.Progress committed =
                    leadership.getCatalog().requireBuild(buildId).progress();
            Build.Progress current = getProgress();
            if (current.fraction() > committed.fraction()
                    || !current.phase().equals(committed.phase())
                    || !Objects.equals(current.waitingReason(), committed.waitingReason())) {
                commitProgress();
            }
        });
    }

    void commitProgress() {
        leadership.commitCommand(new BuildCommands.ReportProgress(buildId, getProgress()));
    }

    /** Enters or continues {@code newPhase}, of which {@code phaseFraction} is done. An advance ends any waiting. */
    synchronized void advanceTo(Phase newPhase, double phaseFraction) {
        accountTime();
        phase = newPhase;
        recorder.recordPhase(buildId, phase.getName());
        double newFraction = newPhase.start + phaseFraction * (newPhase.end - newPhase.start);
        if (newFraction > fraction) {
            fraction = newFraction;
            waitingReason = null;
        }
    }

    synchronized void setWaitingReason(@Nullable String reason) {
        waitingReason = reason;
    }

    synchronized Build.Progress getProgress() {
        accountTime();
        return new Build.Progress(fraction, phase.getName(), waitingReason, new LinkedHashMap<>(phaseSeconds));
    }

    private void accountTime() {
        long nanoTime = node.scheduler().getNanoTime();
        phaseSeconds.merge(phase.getName(), (nanoTime - phaseStartNanoTime) / 1e9, Double::sum);
        phaseStartNanoTime = nanoTime;
        recorder.recordPhase(buildId, phase.getName());
    }

    /** The phases of a build, each with its range of the progress scale. */
    enum Phase {
        SCAN(0, 0.04),
        TRAIN(0.04, 0.2),
        PARTITION(0.2, 0.25),
        SHARDS(0.25, 0.96),
        COMMIT(0.96, 0.99),
        ACTIVATE(0.99, 0.999);

        private final double start;
        private final double end;

        Phase(double start, double end) {
            this.start = start;
            this.end = end;
        }

        String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
