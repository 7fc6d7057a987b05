package org.gngtree.cluster.build.train;

import java.util.List;
import java.util.function.Function;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ProgressReporter;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildPhase;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.NodeCounts;
import org.gngtree.core.tree.TrainingWave;
import org.gngtree.core.tree.UpperTree;
import org.gngtree.core.tree.UpperTreeDriver;
import org.jspecify.annotations.Nullable;

/** Grows the upper tree of one build on the leader, and stores a checkpoint after each pass over the rows. */
public final class UpperTreeGrower implements UpperTreeDriver.Listener {
    private final LevelTrainer levelTrainer;
    private final CheckpointStore checkpoints;
    private final Leadership leadership;
    private final Workspace workspace;
    private final BuildJob job;
    private final ProgressReporter progress;
    private @Nullable UpperTreeDriver driver;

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

    /**
     * Returns the complete upper tree. After an exception, another call continues from the last trained levels.
     *
     * @param sortingPass counts the rows below some levels and sorts them. It is used instead of a pass that only counts where the levels
     *     are likely the last
     */
    public UpperTree growTree(Runnable checkActive, Function<List<Level>, NodeCounts> sortingPass) {
        if (driver == null) {
            driver = new UpperTreeDriver(restoreOrCreateTree());
        }
        return driver.growTree(levelTrainer.createExecutor(workspace, job, checkActive, sortingPass), this);
    }

    @Override
    public void observeWave(TrainingWave wave) {
        int levelCount = wave.getLevels().size();
        // The number of levels is unknown in advance, and each tends to have fewer rows than the last.
        progress.advanceTo(levelCount == 0 ? BuildPhase.SCAN : BuildPhase.TRAIN, 1 - Math.pow(0.7, levelCount));
    }

    @Override
    public void observeTree(UpperTree tree) {
        checkpoints.saveInBackground(leadership, job.key(), tree);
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
