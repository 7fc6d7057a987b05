package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;

/** Checks that the reported status of each build only advances, whichever client reads it from whichever node. */
final class ProgressCheck {
    private ProgressCheck() {}

    static void checkBuild(List<BuildObservation> observations, Report report) {
        List<RealTimeOrder.Reading> progressReadings = new ArrayList<>();
        List<RealTimeOrder.Reading> stageReadings = new ArrayList<>();
        Set<BuildState> finalStates = new TreeSet<>();
        for (BuildObservation observation : observations) {
            BuildStatus status = observation.status();
            boolean isInRange = status.state() == BuildState.COMMITTED
                    ? status.progress() == 1
                    : status.progress() >= 0 && status.progress() < 1;
            if (!isInRange) {
                report.addViolation(Property.MONOTONIC_PROGRESS, observation.describeStatus());
            }
            if (status.state().isFinal()) {
                finalStates.add(status.state());
            } else {
                report.countCase(Property.MONOTONIC_PROGRESS);
            }
            progressReadings.add(new RealTimeOrder.Reading(observation.operation(), status.progress()));
            stageReadings.add(new RealTimeOrder.Reading(observation.operation(), getStage(status.state())));
        }
        String build = "build " + observations.getFirst().status().id();
        RealTimeOrder.checkMonotonic(progressReadings, "progress of " + build, Property.MONOTONIC_PROGRESS, report);
        RealTimeOrder.checkMonotonic(
                stageReadings, "state (0 queued, 1 running, 2 final) of " + build, Property.MONOTONIC_PROGRESS, report);
        if (finalStates.size() > 1) {
            report.addViolation(Property.MONOTONIC_PROGRESS, build + " has the final states " + finalStates);
        }
    }

    private static int getStage(BuildState state) {
        return switch (state) {
            case QUEUED -> 0;
            case RUNNING -> 1;
            case COMMITTED, FAILED, CANCELLED -> 2;
        };
    }
}
