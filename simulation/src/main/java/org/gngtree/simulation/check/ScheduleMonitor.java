package org.gngtree.simulation.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.catalog.ScheduleCommands;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;

/**
 * Watches the committed log for the builds that a schedule queues, and checks that each due time has at most one, and none
 * before the median clock has reached it. A build that preceded its due time on the true clock does not count if it has
 * failed, or lacks a later change of the rows.
 */
public final class ScheduleMonitor implements ClusterListener {
    private final SimulatedCluster cluster;
    private final BuildHistory buildHistory;
    private final DatasetHistory dataset;
    private final BuildRequest request;
    private final ClockPollMonitor clockPolls;
    private final List<Instant> dueTimes = new ArrayList<>();
    private final Set<Instant> earlyDueTimes = new HashSet<>();
    private long lastRunBuildId;
    private long lastId;

    /** Creates a monitor for a schedule of {@code dataset} that builds with {@code request}. */
    public ScheduleMonitor(
            SimulatedCluster cluster, BuildHistory buildHistory, DatasetHistory dataset, BuildRequest request) {
        this.cluster = cluster;
        this.buildHistory = buildHistory;
        this.dataset = dataset;
        this.request = request;
        clockPolls = new ClockPollMonitor(cluster);
        this.lastId = cluster.getCommittedCatalog().lastId();
    }

    /** Returns the due times that have run, in the order of their builds. */
    public List<Instant> listDueTimes() {
        return List.copyOf(dueTimes);
    }

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        clockPolls.observeMessage(source, target, method, reply, size);
    }

    @Override
    public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
        if (!committed) {
            checkProposal(leader, command);
        }
        Catalog catalog = cluster.getCommittedCatalog();
        if (catalog.lastId() > lastId
                && command instanceof ScheduleCommands.AdvanceSchedule advance
                && advance.dataset().equals(dataset.getName())) {
            Instant dueTime = Instant.ofEpochMilli(Objects.requireNonNull(advance.dueEpochMillis()));
            cluster.getTrace()
                    .require(
                            !dueTimes.contains(dueTime)
                                    || (earlyDueTimes.remove(dueTime) && isLastRunOutdated(catalog)),
                            "schedule-once",
                            () -> dueTime + " runs again after " + dueTimes);
            dueTimes.add(dueTime);
            if (cluster.getClientProcess().getEpochMillis() < dueTime.toEpochMilli()) {
                earlyDueTimes.add(dueTime);
            }
            lastRunBuildId = catalog.lastId();
            buildHistory.recordSubmission(
                    dataset,
                    request,
                    dataset.getAcknowledgedRowCount(),
                    catalog.requireBuild(catalog.lastId()).toStatus());
            cluster.getTrace().incrementCounter("scheduled builds");
        }
        lastId = catalog.lastId();
    }

    private void checkProposal(SimulatedNode leader, Command command) {
        if (command instanceof ScheduleCommands.AdvanceSchedule advance
                && advance.dataset().equals(dataset.getName())
                && advance.dueEpochMillis() != null) {
            Instant dueTime = Instant.ofEpochMilli(advance.dueEpochMillis());
            cluster.getTrace()
                    .require(
                            clockPolls.hasReachedTime(leader, dueTime),
                            "schedule-once",
                            () -> advance + " precedes its due time on the median clock of " + leader.getName());
        }
    }

    private boolean isLastRunOutdated(Catalog catalog) {
        Build lastRun = catalog.requireBuild(lastRunBuildId);
        if (!lastRun.state().isFinal()) {
            return false;
        }
        DatasetInput input = catalog.requireDataset(dataset.getName()).input();
        return lastRun.state() != BuildState.COMMITTED
                || lastRun.specification().rowCount()
                        != catalog.requireBuild(catalog.lastId())
                                .specification()
                                .rowCount()
                || !input.listChunks(lastRunBuildId).equals(input.listChunks(catalog.lastId()));
    }
}
