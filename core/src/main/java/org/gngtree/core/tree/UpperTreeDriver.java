package org.gngtree.core.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Grows an upper tree until no node is open, for local builds, cluster builds and repairs. It alternates between an {@link
 * UpperTreeTrainer} and a pass that counts the rows below the new levels; ordinary input takes one pass. Not thread-safe.
 */
public final class UpperTreeDriver {
    private UpperTree tree;
    private UpperTreeTrainer.@Nullable NewLevels uncountedLevels;

    public UpperTreeDriver(UpperTree tree) {
        this.tree = tree;
    }

    /** Returns the complete tree. After an exception, another call continues from the last trained levels. */
    public UpperTree growTree(Executor executor, Listener listener) {
        while (tree.getOpenNodeIds().length > 0) {
            if (uncountedLevels == null) {
                uncountedLevels = UpperTreeTrainer.trainLevels(tree, executor.computeMaxTaskRowCount(), wave -> {
                    listener.observeWave(wave);
                    return executor.runWave(tree, wave);
                });
            }
            NodeCounts counts =
                    executor.countRows(tree, uncountedLevels.appendTo(tree), uncountedLevels.areLikelyLast());
            tree = tree.grow(uncountedLevels.levels(), counts);
            uncountedLevels = null;
            listener.observeTree(tree);
        }
        return tree;
    }

    /** Has the rows. The argument {@code tree} is the part whose rows have been counted. */
    public interface Executor {
        /** Returns the number of sampled rows that one task should hold. It has no effect on the tree. */
        long computeMaxTaskRowCount();

        /** Returns the result of each task of {@code wave}. */
        List<TrainedNode> runWave(UpperTree tree, TrainingWave wave);

        /**
         * Passes all rows through {@code levels}, which start with those of {@code tree}.
         *
         * @param areLikelyLast whether work that needs the complete tree may share this pass
         */
        NodeCounts countRows(UpperTree tree, List<Level> levels, boolean areLikelyLast);
    }

    /** Follows the progress. */
    public interface Listener {
        Listener NONE = new Listener() {};

        /** Receives each wave before it runs. */
        default void observeWave(TrainingWave wave) {}

        /** Receives the tree after each pass. */
        default void observeTree(UpperTree tree) {}
    }
}
