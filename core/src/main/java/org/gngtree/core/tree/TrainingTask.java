package org.gngtree.core.tree;

import java.util.function.LongPredicate;
import org.gngtree.core.gng.HashSample;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.TreeParameters;
import org.jspecify.annotations.Nullable;

/**
 * The training of one upper tree node on a sample of its rows.
 *
 * @param rankLimit all rows of the sample have a lower rank. A stable task trains on all such rows, and continues with the children
 * @param batchedSpec the node of a task that is trained in batches; null for a stable task
 * @param isOpen whether the node is known to exceed the subtree row limit
 * @param maxRowCount the sample is very unlikely to have more rows than this
 */
public record TrainingTask(
        int treeNodeId, int depth, long rankLimit, @Nullable NodeSpec batchedSpec, boolean isOpen, int maxRowCount) {
    /** Returns the test of whether a row of the node is in the sample, by its id. */
    LongPredicate createSelector(TreeParameters parameters, HashSample sample) {
        return batchedSpec != null
                ? SampleSelector.of(parameters, batchedSpec)::contains
                : id -> sample.computeRank(id) < rankLimit;
    }
}
