package org.gngtree.benchmarks;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.NodeRole;
import org.gngtree.benchmarks.report.MembershipReport;

/** Counts changes of the cluster's status, because the API has no history of them. */
final class MembershipMonitor implements AutoCloseable {
    /** The leader visits every file for a status, so the poll interval is one second for each this many nodes. */
    private static final int NODES_PER_INTERVAL_SECOND = 100;

    private final ClusterApi api;
    private final int pollIntervalSeconds;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Set<String> liveWorkers = new HashSet<>();
    private String leader;
    private int workerDownCount;
    private int leaderChangeCount;
    private int failedPollCount;

    MembershipMonitor(ClusterApi api, ClusterStatus initialStatus) {
        this.api = api;
        pollIntervalSeconds = Math.max(1, initialStatus.nodes().size() / NODES_PER_INTERVAL_SECOND);
        leader = initialStatus.leader();
        recordStatus(initialStatus);
    }

    void startPolling() {
        var _ = executor.scheduleWithFixedDelay(this::pollStatus, 0, pollIntervalSeconds, TimeUnit.SECONDS);
    }

    void pollStatus() {
        try {
            recordStatus(api.getClusterStatus());
        } catch (RuntimeException exception) {
            synchronized (this) {
                failedPollCount++;
            }
        }
    }

    synchronized MembershipReport createReport() {
        return new MembershipReport(workerDownCount, leaderChangeCount, failedPollCount);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private synchronized void recordStatus(ClusterStatus status) {
        leaderChangeCount += status.leader().equals(leader) ? 0 : 1;
        leader = status.leader();
        for (ClusterStatus.Node node : status.nodes()) {
            if (node.role() == NodeRole.WORKER && node.alive()) {
                liveWorkers.add(node.name());
            } else if (!node.heartbeatPending() && liveWorkers.remove(node.name())) {
                workerDownCount++;
            }
        }
    }
}
