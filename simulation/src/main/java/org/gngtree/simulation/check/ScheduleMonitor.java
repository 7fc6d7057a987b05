package org.gngtree.simulation.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.gngtree.api.BuildRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ScheduleCommands;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;

/**
 * Watches the committed log for the builds that a schedule queues. A due time must not have a second one, unless a
 * leader's clock has been before it since the first.
 */
public final class ScheduleMonitor implements ClusterListener {
    private final SimulatedCluster cluster;
    private final BuildHistory buildHistory;
    private final DatasetHistory dataset;
    private final BuildRequest request;
    private final List<Instant> dueTimes = new ArrayList<>();

    /** The due times that have run, and that no later reading of a leader's clock has preceded. */
    private final Set<Instant> passedDueTimes = new HashSet<>();

    private long lastId;

    /** Creates a monitor for a schedule of {@code dataset} that builds with {@code request}. */
    public ScheduleMonitor(
            SimulatedCluster cluster, BuildHistory buildHistory, DatasetHistory dataset, BuildRequest request) {
        this.cluster = cluster;
        this.buildHistory = buildHistory;
        this.dataset = dataset;
        this.request = request;
        this.lastId = cluster.getCommittedCatalog().lastId();
    }

    /** Returns the due times that have run, in the order of their builds. */
    public List<Instant> listDueTimes() {
        return List.copyOf(dueTimes);
    }

    @Override
    public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
        Catalog catalog = cluster.getCommittedCatalog();
        if (!committed && command instanceof ScheduleCommands.AdvanceSchedule advance) {
            long leaderEpochMillis = leader.getMachine().getProcess().getEpochMillis();
            Long dueEpochMillis = advance.dueEpochMillis();
            cluster.getTrace()
                    .require(
                            dueEpochMillis == null || dueEpochMillis <= leaderEpochMillis,
                            "schedule-once",
                            () -> advance + " precedes its due time on the leader's clock");
            passedDueTimes.removeIf(Instant.ofEpochMilli(leaderEpochMillis)::isBefore);
        }
        if (catalog.lastId() > lastId
                && command instanceof ScheduleCommands.AdvanceSchedule advance
                && advance.dataset().equals(dataset.getName())) {
            Instant dueTime = Instant.ofEpochMilli(Objects.requireNonNull(advance.dueEpochMillis()));
            cluster.getTrace()
                    .require(
                            passedDueTimes.add(dueTime),
                            "schedule-once",
                            () -> dueTime + " runs again after " + dueTimes);
            dueTimes.add(dueTime);
            buildHistory.recordSubmission(
                    dataset,
                    request,
                    dataset.getAcknowledgedRowCount(),
                    catalog.requireBuild(catalog.lastId()).toStatus());
            cluster.getTrace().incrementCounter("scheduled builds");
        }
        lastId = catalog.lastId();
    }
}
