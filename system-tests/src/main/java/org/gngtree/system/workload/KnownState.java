package org.gngtree.system.workload;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/** The newest build and version that any client has seen, from which the clients derive their requests. Thread-safe. */
final class KnownState implements Consumer<Operation> {
    private final String dataset;
    private final AtomicLong latestVersion = new AtomicLong();
    private final AtomicLong latestBuildId = new AtomicLong();

    KnownState(String dataset) {
        this.dataset = dataset;
    }

    long getLatestVersion() {
        return latestVersion.get();
    }

    long getLatestBuildId() {
        return latestBuildId.get();
    }

    @Override
    public void accept(Operation operation) {
        boolean isInspection = operation.client().equals(Operation.INSPECTOR);
        for (BuildStatus build : operation.parseBuilds()) {
            if (!build.dataset().equals(dataset)) {
                continue;
            }
            if (isInspection || operation.hasType(OperationType.SUBMIT_BUILD)) {
                latestBuildId.accumulateAndGet(build.id(), Math::max);
            }
            if (build.state() == BuildState.COMMITTED && build.version() != null) {
                latestVersion.accumulateAndGet(build.version(), Math::max);
            }
        }
        if (isInspection || operation.hasType(OperationType.ROLLBACK)) {
            operation.parseDataset().stream()
                    .flatMap(status -> status.versions().stream())
                    .forEach(version -> latestVersion.accumulateAndGet(version.version(), Math::max));
        }
    }
}
