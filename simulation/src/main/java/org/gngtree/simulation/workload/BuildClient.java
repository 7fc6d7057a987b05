package org.gngtree.simulation.workload;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.simulation.check.BuildHistory;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.SimulationRandom;

/** Submits, follows and cancels builds, and passes every reply to the {@link BuildHistory}. */
public final class BuildClient {
    private final Client client;
    private final SimulationRandom random;
    private final BuildHistory history;
    private final boolean largeCluster;
    private final Map<String, BuildRequest> lastRequests = new HashMap<>();
    private int keyCount;

    public BuildClient(SimulatedCluster cluster, BuildHistory history) {
        this.client = new Client(cluster);
        this.random = cluster.getRandom();
        this.history = history;
        this.largeCluster = cluster.getShape().isLarge();
    }

    /** Submits a build with random parameters and returns its id. */
    public long submitBuild(DatasetHistory dataset) {
        return submitBuild(dataset, drawRequest(List.of(ExecutionPlan.RowFiles.values())));
    }

    /** Submits {@code request} and returns the id of the build. */
    public long submitBuild(DatasetHistory dataset, BuildRequest request) {
        String key = "build-" + keyCount++;
        long minRowCount = dataset.getAcknowledgedRowCount();
        BuildStatus status = client.callWithRetries(key, api -> api.submitBuild(dataset.getName(), request, key));
        history.recordSubmission(dataset, request, minRowCount, status);
        lastRequests.put(dataset.getName(), request);
        return status.id();
    }

    /** Submits a nightly build, which has the parameters of the previous one if there is any, and returns its id. */
    public long repeatBuild(DatasetHistory dataset) {
        BuildRequest request = lastRequests.get(dataset.getName());
        return request == null ? submitBuild(dataset) : submitBuild(dataset, request);
    }

    /** Like {@link #submitBuild(DatasetHistory)}, with a plan that writes row files. */
    public long submitBuildWithRowFiles(DatasetHistory dataset) {
        return submitBuild(dataset, drawRequest(List.of(ExecutionPlan.RowFiles.ON_BUILDER)));
    }

    private BuildRequest drawRequest(List<ExecutionPlan.RowFiles> rowFilePlans) {
        Integer partitionCount = random.nextBoolean() ? null : (int) random.drawLogUniform(1, 64);
        // Each shard costs one call per worker, and no shard limit is below the leaf size, so large leaves bound the
        // run time.
        int leafSize = (int) (largeCluster ? random.drawLogUniform(100, 400) : random.drawLogUniform(8, 128));
        ExecutionPlan plan = largeCluster || random.nextBoolean()
                ? ExecutionPlan.DEFAULT
                : new ExecutionPlan(
                        random.drawElement(List.of(ExecutionPlan.Placement.values())),
                        random.drawElement(rowFilePlans));
        return new BuildRequest(random.nextLong(), partitionCount, leafSize, plan);
    }

    public BuildStatus getStatus(long buildId) {
        Map<Long, BuildStatus> earlierStatuses = history.captureStatuses();
        BuildStatus status = client.callWithRetries("get build " + buildId, api -> api.getBuild(buildId));
        history.checkStatus(status, earlierStatuses);
        return status;
    }

    public List<BuildStatus> listBuilds() {
        Map<Long, BuildStatus> earlierStatuses = history.captureStatuses();
        List<BuildStatus> statuses = client.callWithRetries("list builds", ClusterApi::listBuilds);
        history.checkListing(statuses, earlierStatuses);
        return statuses;
    }

    /** Polls until the build is final. */
    public BuildStatus awaitBuild(long buildId) {
        BuildStatus status = getStatus(buildId);
        while (!status.state().isFinal()) {
            client.sleepBetween(Duration.ofMillis(50), Duration.ofSeconds(2));
            status = getStatus(buildId);
        }
        return status;
    }

    /** Requests a cancellation, which is refused if the build has published its version. */
    public void cancelBuild(long buildId) {
        Map<Long, BuildStatus> earlierStatuses = history.captureStatuses();
        history.recordCancelRequest(buildId);
        client.tryWithRetries("cancel build " + buildId, ErrorCode.CONFLICT, api -> api.cancelBuild(buildId))
                .ifPresent(status -> history.checkStatus(status, earlierStatuses));
    }
}
