package org.gngtree.cluster.build.train;

import java.util.List;
import java.util.function.Function;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ReduceTree;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.shuffle.WorkerShares;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.NodeCounts;
import org.gngtree.core.tree.TrainedNode;
import org.gngtree.core.tree.TrainingWave;
import org.gngtree.core.tree.UpperTree;
import org.gngtree.core.tree.UpperTreeDriver;
import org.jspecify.annotations.Nullable;

/** Runs the steps of an {@link UpperTreeDriver} on the workers. It reads only the input chunks, so its jobs name no row files. */
public final class LevelTrainer {
    private final RetainedSamples retainedSamples;
    private final WaveRunner waves;
    private final ReduceTree<Integer, NodeStatistics> counter;

    public LevelTrainer(SourceFiles files, Workspaces workspaces, BuildRecorder recorder, WorkerShares shares) {
        retainedSamples = new RetainedSamples(files.node().memory());
        SampleSource.registerHandler(files, retainedSamples, workspaces);
        waves = new WaveRunner(files.node(), workspaces, recorder, shares);
        counter = new ReduceTree<>(files.node(), workspaces, recorder, new CountTask(files));
    }

    /** Frees the retained samples of the chunks that {@code catalog} no longer has. */
    public void discardObsoleteSamples(Catalog catalog) {
        retainedSamples.retainChunks(name -> catalog.blobs().containsKey(name));
    }

    /**
     * Returns the executor of one build on its leader.
     *
     * @param lastPass replaces the pass that only counts the rows below some levels, where those are likely the last; null for none
     */
    public UpperTreeDriver.Executor createExecutor(
            Workspace workspace,
            BuildJob job,
            Runnable checkActive,
            @Nullable Function<List<Level>, NodeCounts> lastPass) {
        return new UpperTreeDriver.Executor() {
            @Override
            public long computeMaxTaskRowCount() {
                return waves.computeMaxTaskRowCount(workspace);
            }

            @Override
            public List<TrainedNode> runWave(UpperTree tree, TrainingWave wave) {
                checkActive.run();
                return waves.runWave(workspace, job, wave, checkActive);
            }

            @Override
            public NodeCounts countRows(UpperTree tree, List<Level> levels, boolean areLikelyLast) {
                checkActive.run();
                workspace
                        .getValues()
                        .broadcastLevels(job, levels, tree.getLevels().size());
                return areLikelyLast && lastPass != null
                        ? lastPass.apply(levels)
                        : counter.reduceAll(workspace, job, levels.size());
            }
        };
    }
}
