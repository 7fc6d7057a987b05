package org.gngtree.cluster.build;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the queued builds on the leader, one at a time in submission order.
 *
 * <p>A build that meets an unavailable resource waits and says why. It fails only if its input is confirmed lost or a
 * defect recurs.
 */
public final class BuildQueue {
    private static final Logger LOG = LoggerFactory.getLogger(BuildQueue.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    /** A worker rereads a file that failed one read, so a report of loss must persist before it is believed. */
    private static final Duration LOSS_CONFIRMATION_DELAY = Duration.ofSeconds(30);

    private static final int MAX_DEFECT_COUNT = 3;

    private final BuildServices services;
    private final NodeContext node;
    private final Leadership leadership;

    private final Map<String, Long> lossNanoTimes = new HashMap<>();

    public BuildQueue(BuildServices services, Leadership leadership) {
        this.services = services;
        this.node = services.node;
        this.leadership = leadership;
    }

    /** Runs builds until the leadership ends. */
    public void runBuilds() {
        while (leadership.isCurrent()) {
            Catalog catalog = leadership.getCatalog();
            Optional<Build> build = catalog.findActiveBuild();
            if (build.isEmpty()) {
                leadership.awaitChange(catalog.revision(), RETRY_DELAY);
            } else if (!Tasks.tryAction("Build " + build.get().id(), () -> runBuild(build.get()))) {
                node.tasks().sleep(RETRY_DELAY);
            }
        }
    }

    private void runBuild(Build build) {
        if (build.state() == BuildState.QUEUED) {
            startBuild(build);
        }
        BuildJob job = new BuildJob(build.id(), leadership.getCatalog().revision(), false, node.getName());
        services.workspaces.useWorkspace(job, workspace -> {
            ProgressReporter progress = new ProgressReporter(node, leadership, services.recorder, build);
            AtomicBoolean isRunning = new AtomicBoolean(true);
            progress.startReporting(isRunning::get);
            try {
                retryUntilFinal(build.id(), new BuildRun(services, leadership, workspace, job, progress), progress);
            } finally {
                isRunning.set(false);
            }
            return true;
        });
    }

    private void startBuild(Build build) {
        Build.Specification specification = build.specification();
        Catalog catalog =
                node.catalogClient().awaitRevision(leadership.getCatalog().revision());
        int dimension = catalog.requireDataset(specification.dataset()).dimension();
        List<String> workers = node.peers().listAvailableWorkers();
        int replicaCount = services.replicator.getPlacement(catalog).getReplicaCount();
        long requiredBytes = BuildSizing.estimateDiskBytes(specification.rowCount(), dimension, replicaCount);
        double usableBytes = workers.stream()
                .flatMap(worker -> leadership.findHeartbeat(worker).stream())
                .mapToDouble(Heartbeat::usableDiskBytes)
                .sum();
        if (usableBytes < requiredBytes) {
            String reason = "the build needs " + requiredBytes + " bytes of disk space, and the " + workers.size()
                    + " reachable workers report " + (long) usableBytes
                    + "; add workers, or lower the retained version count";
            if (!reason.equals(build.progress().waitingReason())) {
                leadership.commitCommand(new BuildCommands.ReportProgress(
                        build.id(), new Build.Progress(0, "queued", reason, Map.of())));
            }
            throw new ApiException(ErrorCode.UNAVAILABLE, reason);
        }
        long limit =
                BuildSizing.chooseSubtreeRowLimit(node.settings(), specification.rowCount(), dimension, workers.size());
        leadership.commitCommand(new BuildCommands.StartBuild(build.id(), Math.max(limit, specification.leafSize())));
    }

    private void retryUntilFinal(long buildId, BuildRun run, ProgressReporter progress) {
        int defectCount = 0;
        while (leadership.isCurrent() && leadership.getCatalog().isOwnerActive(buildId)) {
            try {
                run.advanceToCommit();
            } catch (RuntimeException cause) {
                ApiException error = Tasks.toApiException(cause);
                if (!leadership.isCurrent() || !leadership.getCatalog().isOwnerActive(buildId)) {
                    return;
                }
                LOG.info("Build {} is waiting: {}", buildId, error.getMessage());
                progress.setWaitingReason(error.getMessage());
                Optional<String> failure = error.getCode() == ErrorCode.INTERNAL && ++defectCount >= MAX_DEFECT_COUNT
                        ? Optional.of("internal error: " + error.getMessage())
                        : findLostInput(buildId).map(name -> "every replica of input file " + name + " is lost");
                if (failure.isPresent()
                        && leadership.getCatalog().requireBuild(buildId).version() == null) {
                    leadership.commitCommand(new BuildCommands.FinishBuild(
                            buildId, BuildState.FAILED, Build.Outcome.createUncommitted(failure.get())));
                } else {
                    node.tasks().sleep(RETRY_DELAY);
                }
            }
        }
    }

    private Optional<String> findLostInput(long buildId) {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        List<String> lostNames = catalog.getInput(buildId).stream()
                .map(Chunk::blobName)
                .filter(name -> health.isLost(catalog.requireBlob(name)))
                .toList();
        lossNanoTimes.keySet().retainAll(new HashSet<>(lostNames));
        return lostNames.stream()
                .filter(name -> node.tasks()
                        .hasElapsed(
                                lossNanoTimes.computeIfAbsent(
                                        name, key -> node.scheduler().getNanoTime()),
                                LOSS_CONFIRMATION_DELAY))
                .findFirst();
    }
}
