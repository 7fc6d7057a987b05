package org.gngtree.server.monitor;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.NodeRole;
import org.gngtree.api.ScheduleStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metrics of the whole cluster. Only the leader exports them. Their labels are datasets, workers and states. */
final class ClusterMetrics {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterMetrics.class);

    private final Gauges gauges;
    private final Instant now;

    private ClusterMetrics(Gauges gauges, Instant now) {
        this.gauges = gauges;
        this.now = now;
    }

    /**
     * Omits the series that cannot be read, so that the others are still exported. A leader whose history is unconfirmed
     * reports only its nodes and files.
     */
    static void addMetrics(Gauges gauges, ClusterApi api, Instant now) {
        try {
            var metrics = new ClusterMetrics(gauges, now);
            metrics.addNodes(api.getClusterStatus());
            List<DatasetStatus> datasets = api.listDatasets();
            List<BuildStatus> builds = api.listBuilds();
            List<ScheduleStatus> schedules = api.listSchedules();
            metrics.addQueue(builds);
            datasets.forEach(dataset -> metrics.addDataset(dataset, builds));
            schedules.forEach(metrics::addSchedule);
        } catch (ApiException error) {
            LOGGER.warn("cannot read the metrics of the cluster: {}", error.getMessage());
        }
    }

    private void addNodes(ClusterStatus cluster) {
        gauges.addValue(
                "gngtree.replication.factor", "The replicas that each file should have", cluster.replicaCount());
        gauges.addValue(
                "gngtree.blobs.under.replicated",
                "Files with too few replicas on live workers",
                cluster.underReplicatedBlobCount());
        gauges.addValue(
                "gngtree.blobs.unavailable", "Files with no replica on a live worker", cluster.unavailableBlobCount());
        gauges.addValue(
                "gngtree.blobs.zone.violations",
                "Files whose replicas are in too few zones",
                cluster.zoneViolationCount());
        for (ClusterStatus.Node node : cluster.nodes()) {
            String[] tags = {"node", node.name(), "role", formatConstant(node.role())};
            if (!node.heartbeatPending()) {
                gauges.addFlag(
                        "gngtree.member.alive",
                        "Whether the leader receives the node's heartbeats",
                        node.alive(),
                        tags);
            }
            gauges.addValue(
                    "gngtree.member.orphaned.files",
                    "The files that the node keeps from before a restore or forced recovery",
                    node.orphanedFileCount(),
                    tags);
            gauges.addValue("gngtree.member.orphaned.bytes", "The size of those files", node.orphanedBytes(), tags);
            if (node.role() == NodeRole.WORKER) {
                gauges.addFlag(
                        "gngtree.member.draining", "Whether data is moving off the worker", node.draining(), tags);
                gauges.addValue(
                        "gngtree.member.blobs",
                        "The files that the catalog lists for the worker",
                        node.blobCount(),
                        tags);
            }
            if (node.role() == NodeRole.WORKER && !node.heartbeatPending()) {
                gauges.addValue(
                        "gngtree.member.usable.disk.bytes",
                        "The free disk space that the worker last reported",
                        node.usableDiskBytes(),
                        tags);
            }
        }
    }

    private void addQueue(List<BuildStatus> builds) {
        for (BuildState state : BuildState.values()) {
            List<BuildStatus> matches =
                    builds.stream().filter(build -> build.state() == state).toList();
            String[] tags = {"state", formatConstant(state)};
            gauges.addValue("gngtree.builds", "The builds that the catalog lists", matches.size(), tags);
            if (!state.isFinal()) {
                gauges.addValue(
                        "gngtree.build.age.seconds",
                        "The time since the submission of the oldest build in this state, or 0",
                        matches.isEmpty() ? 0 : getAgeSeconds(matches.getFirst().submitTime()),
                        tags);
            }
            if (state == BuildState.RUNNING) {
                matches.forEach(this::addRunningBuild);
            }
        }
    }

    private void addRunningBuild(BuildStatus build) {
        String[] tags = {"dataset", build.dataset()};
        gauges.addValue("gngtree.build.progress.ratio", "The progress of the running build", build.progress(), tags);
        gauges.addFlag(
                "gngtree.build.waiting",
                "Whether the running build lacks a resource",
                build.waitingReason() != null,
                tags);
    }

    private void addDataset(DatasetStatus dataset, List<BuildStatus> builds) {
        String[] tags = {"dataset", dataset.name()};
        gauges.addValue("gngtree.dataset.rows", "The rows of the dataset", dataset.rowCount(), tags);
        builds.reversed().stream()
                .filter(build -> build.dataset().equals(dataset.name())
                        && build.id() >= dataset.firstBuildId()
                        && build.state().isFinal())
                .findFirst()
                .ifPresent(build -> gauges.addFlag(
                        "gngtree.dataset.last.build.failed",
                        "Whether the dataset's latest finished build failed",
                        build.state() == BuildState.FAILED,
                        tags));
        if (dataset.versions().isEmpty()) {
            return;
        }
        DatasetStatus.Version version = dataset.versions().getLast();
        gauges.addValue("gngtree.version.number", "The version that answers by default", version.version(), tags);
        gauges.addValue("gngtree.version.rows", "The rows of that version", version.rowCount(), tags);
        for (BuildStatus build : builds) {
            if (build.id() == version.buildId() && build.elapsedSeconds() != null) {
                gauges.addValue(
                        "gngtree.version.age.seconds",
                        "The time since the submission of that version's build",
                        getAgeSeconds(build.submitTime()),
                        tags);
                gauges.addValue(
                        "gngtree.version.build.duration.seconds",
                        "The time from the submission of that build to its commit, the wait in the queue included",
                        build.elapsedSeconds(),
                        tags);
            }
        }
    }

    private void addSchedule(ScheduleStatus schedule) {
        String[] tags = {"dataset", schedule.dataset()};
        gauges.addFlag(
                "gngtree.schedule.failed",
                "Whether the latest finished scheduled build failed",
                schedule.failed(),
                tags);
        gauges.addFlag("gngtree.schedule.overdue", "Whether a scheduled build is overdue", schedule.overdue(), tags);
        gauges.addValue(
                "gngtree.schedule.next.due.timestamp.seconds",
                "The Unix time at which the next build is due",
                schedule.nextDueTime().getEpochSecond(),
                tags);
    }

    private double getAgeSeconds(Instant time) {
        return Math.max(0, Duration.between(time, now).toMillis() / 1e3);
    }

    private static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
