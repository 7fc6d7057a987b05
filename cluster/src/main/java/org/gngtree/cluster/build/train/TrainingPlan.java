package org.gngtree.cluster.build.train;

import java.util.List;
import java.util.Map;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.core.tree.UpperTree;

/**
 * A way to train open nodes of the upper tree. All plans produce the same bits, because the statistics of a round are
 * integers that do not depend on how the rows are grouped.
 */
interface TrainingPlan {
    /** Returns the result for each of {@code treeNodeIds}. The shared values of {@code tree} must be published. */
    Map<Integer, TrainedNode> trainNodes(
            Workspace workspace, BuildJob job, UpperTree tree, List<Integer> treeNodeIds, Runnable checkActive);
}
