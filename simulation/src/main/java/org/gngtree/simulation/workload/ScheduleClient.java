package org.gngtree.simulation.workload;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.simulation.check.BuildHistory;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.check.ScheduleMonitor;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.jspecify.annotations.Nullable;

/** Keeps a schedule on one dataset, with a {@link ScheduleMonitor} on its runs. */
public final class ScheduleClient {
    private static final Duration MAX_RUN_AGE = Duration.ofMinutes(1);

    private final SimulatedCluster cluster;
    private final Client client;
    private final String datasetName;
    private final BuildRequest request;
    private final ScheduleMonitor monitor;
    private int keyCount;

    public ScheduleClient(SimulatedCluster cluster, BuildHistory buildHistory, DatasetHistory dataset) {
        this.cluster = cluster;
        this.client = new Client(cluster);
        this.datasetName = dataset.getName();
        this.request = new BuildRequest(cluster.getRandom().nextLong(), null, 64);
        this.monitor = new ScheduleMonitor(cluster, buildHistory, dataset, request);
        cluster.addListener(monitor);
    }

    /** Returns the due times that have run, in the order of their builds. */
    public List<Instant> listDueTimes() {
        return monitor.listDueTimes();
    }

    /** Sets a schedule whose runs are overdue after a minute. */
    public ScheduleStatus setSchedule(String cron) {
        ScheduleRequest schedule = new ScheduleRequest(cron, "Europe/Berlin", request, 60);
        String key = "schedule-" + keyCount++;
        return client.callWithRetries("set schedule", api -> api.setSchedule(datasetName, schedule, key));
    }

    public ScheduleStatus getStatus() {
        return client.callWithRetries("get schedule", api -> api.getSchedule(datasetName));
    }

    public void deleteSchedule() {
        String key = "schedule-" + keyCount++;
        client.runWithRetries("delete schedule", api -> api.deleteSchedule(datasetName, key));
    }

    /** Describes the status unless it is healthy and its last run was due within the past minute of the true clock. */
    public @Nullable String findProblem() {
        ScheduleStatus status = getStatus();
        Instant now = Instant.ofEpochMilli(cluster.getClientProcess().getEpochMillis());
        Instant lastDueTime = status.lastDueTime();
        boolean isCurrent = lastDueTime != null
                && !lastDueTime.isAfter(now)
                && lastDueTime.plus(MAX_RUN_AGE).isAfter(now);
        return isCurrent && !status.failed() && !status.overdue() ? null : status + " at " + now;
    }
}
