package org.gngtree.cluster.build;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.publish.FinishedShards;
import org.gngtree.cluster.build.publish.PreviousShards;
import org.gngtree.cluster.build.publish.PullAdvisor;
import org.gngtree.cluster.build.publish.ShardResult;
import org.gngtree.cluster.build.publish.VersionPublisher;
import org.gngtree.cluster.build.shuffle.OccupancyIndex;
import org.gngtree.cluster.build.shuffle.RowAssignment;
import org.gngtree.cluster.build.shuffle.ShardPlanner;
import org.gngtree.cluster.build.train.UpperTreeGrower;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ProgressReporter;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildPhase;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.dispatch.TaskSpec;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildProfiler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.NodeOrder;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps of one build on one leader. {@link #advanceToCommit} may throw at any point and be called again; it then
 * continues from the results that it has. A new leader starts from the last checkpoint.
 */
final class BuildRun implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BuildRun.class);

    private final BuildServices services;
    private final NodeContext node;
    private final Leadership leadership;
    private final Workspace workspace;
    private final BuildJob job;
    private final ProgressReporter progress;
    private final UpperTreeGrower grower;
    private final InputPass pass;
    private final FinishedShards shards;
    private final VersionPublisher publisher;
    private Build.@Nullable RowCounts rowCounts;
    private final PreviousShards previousShards;

    BuildRun(
            BuildServices services,
            Leadership leadership,
            Workspace workspace,
            BuildJob job,
            ProgressReporter progress) {
        this.services = services;
        this.node = services.node;
        this.leadership = leadership;
        this.workspace = workspace;
        this.job = job;
        this.progress = progress;
        this.grower =
                new UpperTreeGrower(services.levelTrainer, services.checkpoints, leadership, workspace, job, progress);
        this.pass = new InputPass(services, leadership, workspace, job);
        this.shards = new FinishedShards(node, services.replicator);
        this.previousShards = new PreviousShards(
                node,
                services.codebooks,
                services.manifests,
                leadership,
                job.key().id());
        this.publisher = new VersionPublisher(
                node,
                services.replicator,
                services.transfer,
                services.versionLoader,
                services.recorder,
                leadership,
                job.key(),
                shards);
    }

    void advanceToCommit() {
        if (getBuild().version() == null) {
            buildVersion();
        }
        activateVersion();
    }

    @Override
    public void close() {
        pass.close();
        publisher.close();
    }

    private void buildVersion() {
        UpperTree tree = grower.growTree(this::checkActive, levels -> {
            progress.advanceTo(BuildPhase.PARTITION, 0);
            return pass.assignRows(levels).assignment().getStatistics();
        });
        progress.advanceTo(BuildPhase.PARTITION, 0);
        InputPass.Result result = pass.assignRows(tree.getLevels());
        RowAssignment assignment = result.assignment();
        ShardPlanner planner = new ShardPlanner(
                node,
                services.workerShares,
                workspace.getInput(),
                assignment,
                () -> getBuild().sources());
        ShardPlan plan = recordStep("Place subtrees", () -> loadOrSavePlan(tree, planner));
        publisher.startManifest(tree, plan);
        for (boolean isPublished = false; !isPublished; ) {
            buildMissingShards(result.job(), tree, plan, planner, assignment);
            if (shards.getCount() == plan.getShardCount()) {
                progress.advanceTo(BuildPhase.COMMIT, 0);
                rowCounts = assignment.countRows(plan, shards.listBuilders());
                isPublished = publisher.tryPublishVersion(tree, assignment.getChecksum());
            }
        }
    }

    /** A build that an earlier release has started may already have stored shards of the plan that it derived from the tree. */
    private ShardPlan loadOrSavePlan(UpperTree tree, ShardPlanner planner) {
        long buildId = job.key().id();
        if (findLayout() == null
                && getBuild().featureLevel() != null
                && workspace.getInput().rowCount() > 0) {
            previousShards.saveLayout(tree, ancestry -> planner.createLayout(tree, ancestry));
        }
        previousShards.restoreLostFiles();
        return ShardLayout.decodePlan(leadership.getCatalog(), buildId, tree);
    }

    private <T> T recordStep(String name, Supplier<T> work) {
        return services.recorder.recordSpan(job.key().id(), name, work);
    }

    private @Nullable ShardLayout findLayout() {
        return leadership.getCatalog().shardLayouts().get(job.key().id());
    }

    private Build getBuild() {
        return leadership.getCatalog().requireBuild(job.key().id());
    }

    private void checkActive() {
        if (!leadership.isCurrent() || getBuild().state().isFinal()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "build " + job.key().id() + " was interrupted");
        }
    }

    private void buildMissingShards(
            BuildJob sourcedJob, UpperTree tree, ShardPlan plan, ShardPlanner planner, RowAssignment assignment) {
        checkActive();
        shards.awaitRestorations();
        List<Integer> missingIndexes = shards.listMissingIndexes(plan);
        if (missingIndexes.isEmpty()) {
            return;
        }
        reportShardProgress(plan);
        ShardLayout layout = findLayout();
        List<String> builders = layout == null ? List.of() : layout.builders();
        List<TaskSpec> tasks = planner.createTasks(plan, builders);
        List<TaskSpec> specs = missingIndexes.stream().map(tasks::get).toList();
        UnaryOperator<List<String>> slowWorkerSelector = planner.createSlowWorkerSelector();
        boolean namesSlowWorkers = leadership.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
        AtomicReference<List<String>> slowWorkers = new AtomicReference<>(slowWorkerSelector.apply(List.of()));
        // Only a rebuild in a large cluster has many sources with few rows of a shard.
        boolean prefetchesReplies = workspace.getSources(sourcedJob).hasRowFiles()
                && node.settings()
                        .isLargeCluster(node.peers().listAvailableWorkers().size());
        PullAdvisor advisor = new PullAdvisor(
                plan,
                new OccupancyIndex(assignment, new NodeOrder(tree.getLevels())),
                prefetchesReplies ? specs : List.of());
        TaskDispatcher<ShardResult> dispatcher = new TaskDispatcher<>(
                node,
                planner::listBuilders,
                /* allowsStealing= */ true,
                (worker, index) -> services.shardBuilder.requestShard(
                        worker,
                        workspace.getOwners().attachMoves(sourcedJob),
                        tree,
                        plan,
                        index,
                        advisor.createHints(worker, index).withSlowWorkers(namesSlowWorkers ? slowWorkers.get() : null),
                        previousShards.findParent(index),
                        null),
                (index, result) -> {
                    shards.addShard(index, result);
                    reportShardProgress(plan);
                });
        dispatcher.limitWorkerWeight(workspace
                .getInput()
                .computeLoadLimit(node.peers().listTargetWorkers().size()));
        dispatcher.protectSources(pass::isRowFileSource);
        dispatcher.postponeSpeculationWhile(pass::isReplacingRowFiles);
        dispatcher.runSpecs(specs, () -> {
            checkActive();
            pass.monitorLosses();
            slowWorkers.set(slowWorkerSelector.apply(dispatcher.listLaggards()));
            pass.monitorBacklogs(dispatcher::listBackloggedHolders);
            shards.replaceTimedOutReplicas();
        });
        if (specs.size() == tasks.size()) {
            planner.recordThroughputs(plan, builders, dispatcher.getThroughputSamples());
            logMoves(builders);
        }
        shards.awaitRestorations();
    }

    private void logMoves(List<String> plannedBuilders) {
        List<Blob> indexes = shards.listBlobs();
        if (indexes.size() == plannedBuilders.size()) {
            LOG.info(
                    "Build {} has moved {} of {} shards from their planned workers; {} replicas lack the previous index",
                    job.key().id(),
                    IntStream.range(0, indexes.size())
                            .filter(index ->
                                    !indexes.get(index).replicas().getFirst().equals(plannedBuilders.get(index)))
                            .count(),
                    indexes.size(),
                    previousShards.countReplicasWithoutParent(indexes));
        }
    }

    private void reportShardProgress(ShardPlan plan) {
        progress.advanceTo(BuildPhase.SHARDS, (double) shards.getCount() / plan.getShardCount());
    }

    /** Waits for the reachable nodes to switch to the published version, and then reports the build as committed. */
    private void activateVersion() {
        progress.advanceTo(BuildPhase.ACTIVATE, 0);
        // The nodes discard their counters once the build is final, so they are read first.
        CompletableFuture<BuildProfiler.Summary> pendingSummary = node.tasks()
                .forkTask(() -> services.profiler.summarizeBuild(job.key().id()));
        services.versionLoader.activateRevision(leadership.getCatalog().revision());
        BuildProfiler.Summary summary = Tasks.joinUnwrapped(pendingSummary);
        progress.commitProgress();
        double phaseSum = getBuild().progress().phaseSeconds().values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
        double wallSeconds =
                (node.scheduler().getEpochMillis() - getBuild().specification().submitEpochMillis()) / 1e3;
        Build.Outcome outcome = new Build.Outcome(
                Math.max(phaseSum, wallSeconds), summary.networkBytes(), summary.phaseUsage(), null, rowCounts);
        leadership.commitCommand(new BuildCommands.FinishBuild(job.key().id(), BuildState.COMMITTED, outcome));
    }
}
