package org.gngtree.cluster.build.train;

import java.util.List;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ProgressReporter;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildPhase;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Grows the upper tree of one build on the leader, level by level, and stores a checkpoint after each level. */
public final class UpperTreeGrower {
    private final LevelTrainer levelTrainer;
    private final CheckpointStore checkpoints;
    private final Leadership leadership;
    private final Workspace workspace;
    private final BuildJob job;
    private final ProgressReporter progress;
    private @Nullable UpperTree upperTree;

    public UpperTreeGrower(
            LevelTrainer levelTrainer,
            CheckpointStore checkpoints,
            Leadership leadership,
            Workspace workspace,
            BuildJob job,
            ProgressReporter progress) {
        this.levelTrainer = levelTrainer;
        this.checkpoints = checkpoints;
        this.leadership = leadership;
        this.workspace = workspace;
        this.job = job;
        this.progress = progress;
    }

    /** Returns the complete upper tree. After an exception, another call continues from the last finished level. */
    public UpperTree growTree(Runnable checkActive) {
        UpperTree tree = upperTree != null ? upperTree : restoreOrCreateTree();
        for (upperTree = tree; tree.getOpenNodeIds().length > 0; upperTree = tree) {
            checkActive.run();
            int levelCount = tree.getLevels().size();
            // The number of levels is unknown in advance, and each tends to have fewer rows than the last.
            progress.advanceTo(levelCount == 0 ? BuildPhase.SCAN : BuildPhase.TRAIN, 1 - Math.pow(0.7, levelCount));
            tree = levelTrainer.addLevel(workspace, job, tree, checkActive);
            checkpoints.saveInBackground(leadership, job.key(), tree);
        }
        return tree;
    }

    private UpperTree restoreOrCreateTree() {
        Build build = leadership.getCatalog().requireBuild(job.key().id());
        return checkpoints.tryLoadTree(build).orElseGet(() -> createRoot(leadership.getCatalog(), job, workspace));
    }

    /** Returns the upper tree of {@code job} before its first level. */
    public static UpperTree createRoot(Catalog catalog, BuildJob job, Workspace workspace) {
        Build build = catalog.requireBuild(job.key().id());
        long rowCount = build.specification().rowCount();

        // The range is that of the rows that exist, as in a local build, so the digest does not depend on removed rows.
        List<Chunk> input = catalog.getInput(job.key().id());
        return UpperTree.createRoot(
                workspace.getInput().parameters(),
                workspace.getInput().dimension(),
                rowCount,
                input.isEmpty() ? 0 : input.getFirst().findFirstLiveId(),
                input.isEmpty() ? -1 : input.getLast().findLastLiveId(),
                build.subtreeRowLimit());
    }
}
