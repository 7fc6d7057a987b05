package org.gngtree.cluster.build.workspace;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildPhase;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.jspecify.annotations.Nullable;

/** Tracks the phase and the progress of the running build on the leader, and commits them twice per second. */
public final class ProgressReporter {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    /** A slow worker is named once the progress has been constant for this long. */
    private static final Duration MIN_REPORTED_DELAY = Duration.ofSeconds(5);

    private final NodeContext node;
    private final Leadership leadership;
    private final BuildRecorder recorder;
    private final long buildId;
    private final Map<String, Double> phaseSeconds;
    private BuildPhase phase = BuildPhase.SCAN;
    private long phaseStartNanoTime;
    private double fraction;
    private long advanceNanoTime;
    private @Nullable String waitingReason;

    public ProgressReporter(NodeContext node, Leadership leadership, BuildRecorder recorder, Build build) {
        this.recorder = recorder;
        this.node = node;
        this.leadership = leadership;
        this.buildId = build.id();
        this.phaseSeconds = new LinkedHashMap<>(build.progress().phaseSeconds());
        this.advanceNanoTime = node.scheduler().getNanoTime();
        this.phaseStartNanoTime = node.scheduler().getNanoTime();
        this.fraction = build.progress().fraction();
    }

    public void startReporting(BooleanSupplier isActive) {
        node.tasks().repeatWhile("Reporting progress", isActive, INTERVAL, () -> {
            Build build = leadership.getCatalog().requireBuild(buildId);
            if (build.state().isFinal()) {
                return;
            }
            Build.Progress committed = build.progress();
            Build.Progress current = committed.advanceTo(getProgress());
            if (current.fraction() > committed.fraction()
                    || !current.phase().equals(committed.phase())
                    || !Objects.equals(current.waitingReason(), committed.waitingReason())
                    || !Objects.equals(current.delayReason(), committed.delayReason())) {
                commitProgress();
            }
        });
    }

    public void commitProgress() {
        leadership.commitCommand(new BuildCommands.ReportProgress(buildId, getProgress()));
    }

    /** Enters or continues {@code newPhase}, of which {@code phaseFraction} is done. An advance ends any waiting. */
    public synchronized void advanceTo(BuildPhase newPhase, double phaseFraction) {
        accountTime();
        phase = newPhase;
        recorder.recordPhase(buildId, phase.getName());
        double newFraction = newPhase.getProgress(phaseFraction);
        if (newFraction > fraction) {
            fraction = newFraction;
            advanceNanoTime = node.scheduler().getNanoTime();
            waitingReason = null;
        }
    }

    public synchronized void setWaitingReason(@Nullable String reason) {
        waitingReason = reason;
    }

    public synchronized Build.Progress getProgress() {
        accountTime();
        String delayReason = node.tasks().hasElapsed(advanceNanoTime, MIN_REPORTED_DELAY)
                ? leadership.getSpeedTracker().describeDelay().orElse(null)
                : null;
        return new Build.Progress(
                fraction, phase.getName(), waitingReason, new LinkedHashMap<>(phaseSeconds), delayReason);
    }

    private void accountTime() {
        long nanoTime = node.scheduler().getNanoTime();
        phaseSeconds.merge(phase.getName(), (nanoTime - phaseStartNanoTime) / 1e9, Double::sum);
        phaseStartNanoTime = nanoTime;
        recorder.recordPhase(buildId, phase.getName());
    }
}
