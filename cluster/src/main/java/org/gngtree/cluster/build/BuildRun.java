package org.gngtree.cluster.build;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildProfiler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one build on one leader. {@link #advanceToCommit} may throw at any point and be called again; it then
 * continues from the results that it has. A new leader starts from the last checkpoint.
 */
final class BuildRun {
    private final BuildServices services;
    private final NodeContext node;
    private final Leadership leadership;
    private final Workspace workspace;
    private final BuildJob job;
    private final ProgressReporter progress;
    private final FinishedShards finishedShards;
    private final SortedMap<Integer, ShardBuilder.Result> shards;
    private @Nullable UpperTree upperTree;
    private @Nullable Long inputChecksum;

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
        this.finishedShards = new FinishedShards(node, services.replicator);
        this.shards = finishedShards.getResults();
    }

    void advanceToCommit() {
        if (getBuild().version() == null) {
            UpperTree tree = growUpperTree();
            ShardPlan plan = ShardPlan.pack(tree, getBuild().subtreeRowLimit());
            workspace.getValues().publishPlan(tree, plan);
            if (inputChecksum == null) {
                progress.advanceTo(ProgressReporter.Phase.PARTITION, 0);
                inputChecksum = sortPartitions(tree, plan);
            }
            long expectedChecksum = inputChecksum;
            do {
                buildMissingShards(tree, plan);
                finishedShards.awaitRestorations();
            } while (shards.size() < plan.getShardCount() || !tryPublishVersion(tree, expectedChecksum));
        }
        progress.advanceTo(ProgressReporter.Phase.ACTIVATE, 0);
        // The nodes discard their counters once the build is final, so they are read first.
        CompletableFuture<BuildProfiler.Summary> pendingSummary =
                node.tasks().forkTask(() -> services.profiler.summarizeBuild(job.buildId()));
        services.versionLoader.activateRevision(leadership.getCatalog().revision());
        BuildProfiler.Summary summary = Tasks.joinUnwrapped(pendingSummary);
        progress.commitProgress();
        double phaseSum = getBuild().progress().phaseSeconds().values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
        double wallSeconds =
                (node.scheduler().getEpochMillis() - getBuild().specification().submitEpochMillis()) / 1e3;
        Build.Outcome outcome =
                new Build.Outcome(Math.max(phaseSum, wallSeconds), summary.networkBytes(), summary.phaseUsage(), null);
        leadership.commitCommand(new BuildCommands.FinishBuild(job.buildId(), BuildState.COMMITTED, outcome));
    }

    /**
     * Sorts all partitions by shard, and returns the input's checksum. No pull starts earlier, because hundreds of waiting
     * calls delay the slowest sort; see journal/stragglers.md.
     */
    private long sortPartitions(UpperTree tree, ShardPlan plan) {
        if (plan.getShardCount() == 0) {
            return 0;
        }
        List<String> pushTargets = isPushed() ? planBuilders(plan) : List.of();
        return services.reduceTree.reduceAll(
                workspace, job, new PartitionTask.SortByShard(tree.getLevels().size(), pushTargets));
    }

    private boolean isPushed() {
        return workspace.getPlan().shuffle() == ExecutionPlan.Shuffle.PUSH;
    }

    /** Returns the worker to which the dispatcher will give each shard. */
    private List<String> planBuilders(ShardPlan plan) {
        List<Integer> indexes = IntStream.range(0, plan.getShardCount()).boxed().toList();
        return indexes.stream()
                .map(TaskDispatcher.assignTasks(
                        indexes, plan::getRowCount, node.peers().listAvailableWorkers())::get)
                .toList();
    }

    private Build getBuild() {
        return leadership.getCatalog().requireBuild(job.buildId());
    }

    private void checkActive() {
        if (!leadership.isCurrent() || getBuild().state().isFinal()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "build " + job.buildId() + " was interrupted");
        }
    }

    private UpperTree growUpperTree() {
        UpperTree tree = upperTree != null ? upperTree : restoreOrCreateTree();
        for (upperTree = tree; tree.getOpenLabels().length > 0; upperTree = tree) {
            checkActive();
            int levelCount = tree.getLevels().size();
            // The number of levels is unknown in advance, and each tends to have fewer rows than the last.
            progress.advanceTo(
                    levelCount == 0 ? ProgressReporter.Phase.SCAN : ProgressReporter.Phase.TRAIN,
                    1 - Math.pow(0.7, levelCount));
            workspace.getValues().publishTree(tree);
            Level level = tree.createLevel(services.levelTrainer.trainLevel(workspace, job, tree, this::checkActive));
            workspace.getValues().publishLevel(levelCount, level);
            tree = tree.grow(
                    level, services.reduceTree.reduceAll(workspace, job, new PartitionTask.TakeCensus(levelCount + 1)));
            saveCheckpointInBackground(tree);
        }
        return tree;
    }

    private UpperTree restoreOrCreateTree() {
        Build build = getBuild();
        Build.Checkpoint checkpoint = build.checkpoint();
        if (checkpoint != null) {
            AtomicReference<byte[]> bytes = new AtomicReference<>();
            if (Tasks.tryAction(
                    "Loading a checkpoint", () -> bytes.set(services.transfer.loadBytes(checkpoint.blob())))) {

                return UpperTree.fromBytes(Objects.requireNonNull(bytes.get()));
            }
        }
        long rowCount = build.specification().rowCount();

        // Removed files leave gaps, so the ids of the input are not the range from 0 to its row count.
        List<Chunk> input = leadership.getCatalog().getInput(job.buildId());
        return UpperTree.createRoot(
                workspace.getParameters(),
                workspace.getDimension(),
                rowCount,
                input.isEmpty() ? 0 : input.getFirst().firstId(),
                input.isEmpty()
                        ? -1
                        : input.getLast().firstId() + input.getLast().rowCount() - 1,
                build.subtreeRowLimit());
    }

    /** A checkpoint only saves time, so the build neither waits for it nor fails with it. */
    private void saveCheckpointInBackground(UpperTree tree) {
        int levelCount = tree.getLevels().size();

        node.scheduler()
                .startThread(() -> Tasks.tryAction("Saving a checkpoint", () -> {
                    Blob local = services.store.storeBytes(
                            BlobNames.getCheckpointName(job.buildId(), levelCount), tree.toBytes());
                    Build.Checkpoint checkpoint =
                            new Build.Checkpoint(levelCount, services.replicator.replicateLocalBlob(local));
                    leadership.commitCommand(new BuildCommands.SaveCheckpoint(job.buildId(), checkpoint));
                }));
    }

    private void buildMissingShards(UpperTree tree, ShardPlan plan) {
        checkActive();
        finishedShards.awaitRestorations();

        List<Integer> missingIndexes = IntStream.range(0, plan.getShardCount())
                .filter(index -> !shards.containsKey(index))
                .boxed()
                .toList();
        if (missingIndexes.isEmpty()) {
            return;
        }
        Runnable reportProgress =
                () -> progress.advanceTo(ProgressReporter.Phase.SHARDS, (double) shards.size() / plan.getShardCount());
        reportProgress.run();
        TaskDispatcher<ShardBuilder.Result> dispatcher = new TaskDispatcher<>(
                node,
                /* allowsStealing= */ !isPushed(),
                (worker, index) -> services.shardBuilder.requestShard(worker, job, tree, plan, index, null),
                (index, result) -> {
                    shards.put(index, result);
                    reportProgress.run();
                });
        dispatcher.runTasks(missingIndexes, plan::getRowCount, () -> {
            checkActive();

            finishedShards.replaceSilentReplicas();
        });
    }

    /** Publishes the version if all its files load on enough replicas; otherwise replaces those that do not. */
    private boolean tryPublishVersion(UpperTree tree, long expectedChecksum) {
        progress.advanceTo(ProgressReporter.Phase.COMMIT, 0);
        Manifest manifest = Manifest.create(
                tree,
                getBuild().subtreeRowLimit(),
                shards.values().stream()
                        .map(result -> ShardSummary.fromBytes(result.summary()))
                        .toList());
        if (manifest.getRowCount() != getBuild().specification().rowCount()
                || manifest.getRowChecksum() != expectedChecksum) {
            throw new IllegalStateException(
                    "the " + manifest.getRowCount() + " rows of the shards differ from the input");
        }
        Blob manifestBlob = services.replicator.replicateLocalBlob(
                services.store.storeBytes(BlobNames.getManifestName(job.buildId()), manifest.toBytes()));
        List<Blob> shardBlobs = finishedShards.listBlobs();
        Map<String, Set<String>> confirmedNames = services.versionLoader.loadVersion(manifestBlob, shardBlobs);
        UnaryOperator<Blob> keepConfirmed = blob -> blob.withReplicas(blob.replicas().stream()
                .filter(worker -> confirmedNames.getOrDefault(worker, Set.of()).contains(blob.name()))
                .toList());
        Placement placement = services.replicator.getPlacement(node.getCatalog());
        List<Blob> confirmedShards = shardBlobs.stream().map(keepConfirmed).toList();
        List<Blob> deficientShards = confirmedShards.stream()
                .filter(blob -> !placement.isSufficient(blob.replicas()))
                .toList();
        if (!deficientShards.isEmpty()) {
            Set<String> failedNodes = new HashSet<>(node.getCatalog().members().keySet());
            failedNodes.removeAll(confirmedNames.keySet());
            deficientShards.forEach(blob -> finishedShards.startRestoration(blob, failedNodes));
            return false;
        }
        List<String> manifestHolders =
                new ArrayList<>(keepConfirmed.apply(manifestBlob).replicas());
        for (String worker : node.peers().listAvailableWorkers()) {
            if (!placement.isSufficient(manifestHolders)
                    && !manifestHolders.contains(worker)
                    && confirmedNames.getOrDefault(worker, Set.of()).contains(manifestBlob.name())) {
                manifestHolders.add(worker);
            }
        }
        if (!placement.isSufficient(manifestHolders)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "too few workers have loaded " + manifestBlob.name());
        }
        leadership.commitCommand(new BuildCommands.PublishVersion(
                job.buildId(), manifest.getTreeDigest(), manifestBlob.withReplicas(manifestHolders), confirmedShards));
        return true;
    }
}
