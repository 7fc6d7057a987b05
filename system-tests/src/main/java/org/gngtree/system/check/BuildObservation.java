package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;

/** The status of a build in the reply of an operation. */
record BuildObservation(Operation operation, BuildStatus status) {
    /** Returns the observations of each build of the history's dataset, by build id, in order of invocation. */
    static SortedMap<Long, List<BuildObservation>> groupByBuild(History history) {
        SortedMap<Long, List<BuildObservation>> builds = new TreeMap<>();
        for (Operation operation : history.operations()) {
            for (BuildStatus status : operation.parseBuilds()) {
                if (status.dataset().equals(history.header().dataset())) {
                    builds.computeIfAbsent(status.id(), _ -> new ArrayList<>())
                            .add(new BuildObservation(operation, status));
                }
            }
        }
        return builds;
    }

    String describeStatus() {
        return "build %d is %s with progress %s %s"
                .formatted(status.id(), status.state(), status.progress(), operation.describeExchange());
    }
}
