package org.gngtree.cluster.build;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.publish.RowFilePlan;
import org.gngtree.cluster.build.workspace.BuildColumns;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.PayloadProfile;
import org.gngtree.cluster.build.workspace.ProgressReporter;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildPhase;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.repair.InputRepair;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.DiskSpace;
import org.gngtree.cluster.storage.LostEdits;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.rows.RowFileFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the queued builds on the leader, one at a time. The builds of a dataset run in submission order.
 *
 * <p>A build that meets an unavailable resource waits, says why, and lets the builds of other datasets overtake it. It
 * fails only if rows, values or edits of its input cannot be restored or a defect recurs.
 */
public final class BuildQueue {
    private static final Logger LOG = LoggerFactory.getLogger(BuildQueue.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    /** A worker rereads a file that failed one read, so a report of loss must persist before it is believed. */
    private static final Duration LOSS_CONFIRMATION_DELAY = Duration.ofSeconds(30);

    /** A running build that yields resumes from its checkpoint, so it first waits for a short outage to end. */
    private static final Duration YIELD_DELAY = Duration.ofSeconds(60);

    private static final int MAX_DEFECT_COUNT = 3;

    private final BuildServices services;
    private final NodeContext node;
    private final Leadership leadership;
    private final InputRepair inputRepair;
    private final Predicate<String> isRecovering;

    private final LostFileDetector lostFiles;
    private final Map<String, Long> lossNanoTimes = new HashMap<>();

    /** {@code isRecovering} accepts the name of a dataset whose lost input is being recovered from orphaned files. */
    public BuildQueue(
            BuildServices services, Leadership leadership, InputRepair inputRepair, Predicate<String> isRecovering) {
        this.isRecovering = isRecovering;
        this.services = services;
        this.node = services.node;
        this.leadership = leadership;
        this.inputRepair = inputRepair;
        this.lostFiles = new LostFileDetector(node, leadership, LOSS_CONFIRMATION_DELAY);
    }

    /** Runs builds until the leadership ends. */
    public void runBuilds() {
        Set<Long> waitingIds = new HashSet<>();
        while (leadership.isCurrent()) {
            Catalog catalog = leadership.getCatalog();
            Optional<Build> next = catalog.listEligibleBuilds().stream()
                    // The workers discard the workspaces of all builds but the progressing one, so no other may run.
                    .filter(build -> build.isProgressing() || !waitingIds.contains(build.id()))
                    .findFirst();
            if (next.isPresent()) {
                long buildId = next.get().id();
                runUntilYield(buildId);
                if (isUnfinished(buildId)) {
                    waitingIds.add(buildId);
                } else {
                    waitingIds.clear();
                }
            } else if (waitingIds.isEmpty()) {
                leadership.awaitChange(catalog.revision(), RETRY_DELAY);
            } else {
                waitingIds.clear();
                node.tasks().sleep(RETRY_DELAY);
            }
        }
    }

    private boolean isUnfinished(long buildId) {
        return leadership.isCurrent() && leadership.getCatalog().isOwnerActive(buildId);
    }

    /** Retries a build that cannot be started or resumed, so that it is overtaken only once it shows why it waits. */
    private void runUntilYield(long buildId) {
        long startNanoTime = node.scheduler().getNanoTime();
        while (isUnfinished(buildId)) {
            try {
                runBuild(buildId);
                return;
            } catch (RuntimeException cause) {
                String reason = String.valueOf(Tasks.toApiException(cause).getMessage());
                LOG.debug("Build {} cannot run: {}", buildId, reason);
                Tasks.tryAction(
                        "Failing build " + buildId,
                        () -> lostFiles.findPermanentLoss(buildId, reason).ifPresent(loss -> failBuild(buildId, loss)));
                node.tasks().sleep(RETRY_DELAY);
                if (isUnfinished(buildId)
                        && node.tasks().hasElapsed(startNanoTime, YIELD_DELAY)
                        && Tasks.tryAction("Reporting build " + buildId, () -> reportWaitingReason(buildId, reason))) {
                    return;
                }
            }
        }
    }

    /** Keeps the build's phase and progress, which never go backwards. */
    private void reportWaitingReason(long buildId, String reason) {
        if (!reason.equals(
                leadership.getCatalog().requireBuild(buildId).progress().waitingReason())) {
            leadership.commitCommand(new BuildCommands.ReportProgress(
                    buildId, new Build.Progress(0, BuildPhase.QUEUED.getName(), reason, Map.of())));
        }
    }

    private void runBuild(long buildId) {
        if (awaitsDecision(leadership.getCatalog().requireBuild(buildId))) {
            return;
        }
        restartAfterRecovery(buildId);
        Build build = leadership.getCatalog().requireBuild(buildId);
        if (build.state().isFinal() || (build.state() == BuildState.QUEUED && !startBuild(build))) {
            return;
        }
        Catalog catalog = leadership.getCatalog();
        BuildJob job = BuildJob.fromCatalog(catalog, build.id(), false, node.getName());
        services.workspaces.useWorkspace(job, workspace -> {
            ProgressReporter progress = new ProgressReporter(node, leadership, services.recorder, build);
            AtomicBoolean isRunning = new AtomicBoolean(true);
            progress.startReporting(isRunning::get);
            try (BuildRun run = new BuildRun(services, leadership, workspace, job, progress)) {
                retryBuild(build.id(), run, progress, Workspaces.countCompactions(catalog, build.id()));
            } finally {
                isRunning.set(false);
            }
            return true;
        });
    }

    /** Gives up the file names that a lost history may have used. No command of feature level 1 changes those of a running build, so there one with a layout, which determines their contents, continues. */
    private void restartAfterRecovery(long buildId) {
        Catalog catalog = leadership.getRecoveredCatalog();
        Build build = catalog.requireBuild(buildId);
        if (!catalog.sharesKeyWithLostHistory(build)) {
            return;
        }
        if (catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
            leadership.commitCommand(new BuildCommands.RequeueBuild(buildId));
        } else if (!catalog.shardLayouts().containsKey(buildId)) {
            long successorId = leadership.commitCommand(BuildCommands.SubmitBuild.fromBuild(build));
            failBuild(buildId, "a forced recovery has interrupted it; build " + successorId + " replaces it");
        }
    }

    /** Returns whether an uncommitted build waits because its dataset may have {@link LostEdits}, and shows that. */
    private boolean awaitsDecision(Build build) {
        Catalog catalog = leadership.getRecoveredCatalog();
        Optional<String> reason = new LostEdits(catalog)
                .findRefusal(catalog, build.specification().dataset())
                .filter(_ -> build.version() == null)
                .map(ApiException::getMessage);
        reason.ifPresent(message -> reportWaitingReason(build.id(), message));
        return reason.isPresent();
    }

    /** Returns false if the build waits for disk space, and shows that. */
    private boolean startBuild(Build build) {
        Catalog catalog =
                node.catalogClient().awaitRevision(leadership.getCatalog().revision());
        DiskSpace space = new DiskSpace(leadership);
        Optional<String> shortage = findDiskShortage(catalog, build, space);
        if (shortage.isPresent()) {
            if (space.hasPendingReports()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, shortage.get());
            }
            reportWaitingReason(build.id(), shortage.get());
            return false;
        }
        Optional<String> split = findPendingSplit(catalog, build);
        if (split.isPresent()) {
            reportWaitingReason(build.id(), split.get());
            return false;
        }
        Build.Specification specification = build.specification();
        long meanLimit = BuildSizing.chooseSubtreeRowLimit(
                node,
                build.resolveTreeParameters(),
                specification.rowCount(),
                catalog.requireDataset(specification.dataset()).dimension(),
                BuildColumns.fromCatalog(catalog, build));
        long limit = Math.max(
                specification.leafSize(),
                new PayloadProfile(node, services.edits, catalog, build).limitRowCount(meanLimit));
        leadership.commitCommand(new BuildCommands.StartBuild(
                build.id(),
                limit,
                catalog.computeContentHash(build.id(), limit),
                RowFileFormat.WITH_IDS,
                catalog.resolveFeatureLevel(),
                node.settings().trainingVariant()));
        return true;
    }

    private Optional<String> findPendingSplit(Catalog catalog, Build build) {
        return new ColumnSizes(node, services.edits)
                .findPendingSplit(
                        catalog,
                        catalog.getInput(build.id()),
                        catalog.requireDataset(build.specification().dataset()).dimension());
    }

    /** Returns the reason if the reachable workers lack the disk space to start {@code build}. */
    private Optional<String> findDiskShortage(Catalog catalog, Build build, DiskSpace space) {
        if (space.getReportCount() == 0) {
            return Optional.of("no worker is reachable");
        }
        Build.Specification specification = build.specification();
        int dimension = catalog.requireDataset(specification.dataset()).dimension();
        int replicaCount = services.replicator.getPlacement(catalog).getReplicaCount();
        long rowCount = specification.rowCount();
        long copiedCellBytes = specification.plan().standbyFilter() == ExecutionPlan.StandbyFilter.EXACT_CELLS
                ? CellFileWriter.estimateFileSize(rowCount, dimension)
                : 0;
        long requiredBytes = copiedCellBytes
                + BuildSizing.estimateDiskBytes(build.resolveTreeParameters(), rowCount, dimension, replicaCount)
                + RowFilePlan.fromExecutionPlan(specification.plan()).estimateDiskBytes(rowCount, dimension)
                + BuildColumns.fromCatalog(catalog, build).estimateEncodedBytes(rowCount) * (replicaCount + 1);
        return space.getTotalBytes() >= requiredBytes
                ? Optional.empty()
                : Optional.of(
                        "the build needs " + requiredBytes + " bytes of disk space, and the " + space.getReportCount()
                                + " reachable workers report " + space.getTotalBytes()
                                + "; add workers, or lower the retained version count");
    }

    private boolean canAnotherBuildRun(long buildId) {
        Catalog catalog = leadership.getCatalog();
        return catalog.listEligibleBuilds().stream()
                .anyMatch(other -> other.id() != buildId
                        && (other.state() == BuildState.RUNNING
                                || findDiskShortage(catalog, other, new DiskSpace(leadership))
                                        .isEmpty()));
    }

    /** Returns once the build is final, the leadership has ended, the build yields to another one, or it needs a new workspace. */
    private void retryBuild(long buildId, BuildRun run, ProgressReporter progress, long compactionCount) {
        long startNanoTime = node.scheduler().getNanoTime();
        int defectCount = 0;
        double stalledFraction = -1;
        long stallNanoTime = 0;
        while (isUnfinished(buildId)) {
            try {
                run.advanceToCommit();
            } catch (RuntimeException cause) {
                ApiException error = Tasks.toApiException(cause);
                if (!isUnfinished(buildId)) {
                    return;
                }
                if (Workspaces.countCompactions(leadership.getCatalog(), buildId) != compactionCount) {
                    // The recovery of a restored catalog has moved the same rows into other files.
                    progress.commitProgress();
                    return;
                }
                LOG.info("Build {} is waiting: {}", buildId, error.getMessage());
                progress.setWaitingReason(findMissingRows(buildId).orElse(error.getMessage()));
                double fraction = progress.getProgress().fraction();
                if (fraction > stalledFraction) {
                    stalledFraction = fraction;
                    stallNanoTime = node.scheduler().getNanoTime();
                }
                Optional<String> failure = error.getCode() == ErrorCode.INTERNAL && ++defectCount >= MAX_DEFECT_COUNT
                        ? Optional.of("internal error: " + error.getMessage())
                        : error.getCode() == ErrorCode.REQUEST_TOO_LARGE
                                ? Optional.of(String.valueOf(error.getMessage()))
                                : findLostInput(buildId, startNanoTime)
                                        .or(() -> lostFiles.findPermanentLoss(
                                                buildId, String.valueOf(error.getMessage())))
                                        .filter(_ -> !canRegainInput(buildId, compactionCount));
                if (failure.isPresent()
                        && leadership.getCatalog().requireBuild(buildId).version() == null) {
                    failBuild(buildId, failure.get());
                } else if (node.tasks().hasElapsed(stallNanoTime, YIELD_DELAY) && canAnotherBuildRun(buildId)) {
                    progress.commitProgress();
                    return;
                } else {
                    node.tasks().sleep(RETRY_DELAY);
                }
            }
        }
    }

    /** The last chunk can have been recovered since its loss was found, which changes {@code compactionCount}. */
    private boolean canRegainInput(long buildId, long compactionCount) {
        return isRecovering.test(leadership
                        .getCatalog()
                        .requireBuild(buildId)
                        .specification()
                        .dataset())
                || Workspaces.countCompactions(leadership.getCatalog(), buildId) != compactionCount;
    }

    private void failBuild(long buildId, String reason) {
        leadership.commitCommand(
                new BuildCommands.FinishBuild(buildId, BuildState.FAILED, Build.Outcome.createUncommitted(reason)));
    }

    private Optional<String> findMissingRows(long buildId) {
        return leadership.getCatalog().getInput(buildId).stream()
                .map(Chunk::blobName)
                .flatMap(name -> inputRepair.findMissingRows(name).map(rows -> describeLoss(name, rows)).stream())
                .findFirst();
    }

    private static String describeLoss(String chunkName, String missingRows) {
        return "every replica of input file " + chunkName + " is lost, and " + missingRows;
    }

    private Optional<String> findLostInput(long buildId, long startNanoTime) {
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
                .flatMap(name ->
                        inputRepair
                                .findPermanentLoss(name, startNanoTime)
                                .map(rows -> describeLoss(name, rows))
                                .stream())
                .findFirst();
    }
}
