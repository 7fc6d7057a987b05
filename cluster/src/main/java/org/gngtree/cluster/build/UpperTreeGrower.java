package org.gngtree.cluster.build;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildPhase;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Grows the upper tree of one build on the leader, level by level, and stores a checkpoint after each level. */
final class UpperTreeGrower {
    private final BuildServices services;
    private final Leadership leadership;
    private final Workspace workspace;
    private final BuildJob job;
    private final ProgressReporter progress;
    private @Nullable UpperTree upperTree;

    UpperTreeGrower(
            BuildServices services,
            Leadership leadership,
            Workspace workspace,
            BuildJob job,
            ProgressReporter progress) {
        this.services = services;
        this.leadership = leadership;
        this.workspace = workspace;
        this.job = job;
        this.progress = progress;
    }

    /** Returns the complete upper tree. After an exception, another call continues from the last finished level. */
    UpperTree growTree(Runnable checkActive) {
        UpperTree tree = upperTree != null ? upperTree : restoreOrCreateTree();
        for (upperTree = tree; tree.getOpenNodeIds().length > 0; upperTree = tree) {
            checkActive.run();
            int levelCount = tree.getLevels().size();
            // The number of levels is unknown in advance, and each tends to have fewer rows than the last.
            progress.advanceTo(levelCount == 0 ? BuildPhase.SCAN : BuildPhase.TRAIN, 1 - Math.pow(0.7, levelCount));
            workspace.getValues().publishTree(tree);
            Level level = tree.createLevel(services.levelTrainer.trainLevel(workspace, job, tree, checkActive));
            workspace.getValues().publishLevel(levelCount, level);
            tree = tree.grow(
                    level,
                    services.reduceTree.reduceAll(workspace, job, new PartitionTask.CountChildren(levelCount + 1)));
            saveCheckpointInBackground(tree);
        }
        return tree;
    }

    private UpperTree restoreOrCreateTree() {
        Build build = leadership.getCatalog().requireBuild(job.key().id());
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
        List<Chunk> input = leadership.getCatalog().getInput(job.key().id());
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

        services.node
                .scheduler()
                .startThread(() -> Tasks.tryAction("Saving a checkpoint", () -> {
                    Blob local = services.store.storeBytes(job.key().getCheckpointName(levelCount), tree.toBytes());
                    Build.Checkpoint checkpoint =
                            new Build.Checkpoint(levelCount, services.replicator.replicateLocalBlob(local));
                    leadership.commitCommand(
                            new BuildCommands.SaveCheckpoint(job.key().id(), checkpoint));
                }));
    }
}
