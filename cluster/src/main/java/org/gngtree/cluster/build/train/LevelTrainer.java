package org.gngtree.cluster.build.train;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.shuffle.Shuffle;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ReduceTree;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.core.tree.ChildStatistics;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.OpenNodeForecast;
import org.gngtree.core.tree.UpperTree;

/** Adds a level to the upper tree: trains each open tree node with a {@link TrainingPlan}, and counts their children. */
public final class LevelTrainer {
    /** With more workers, one trainer's calls to all of them take longer than the root's rounds. See journal/pass-balancing.md. */
    private static final int MAX_ROOT_SOURCE_COUNT = 512;

    private final NodeContext node;
    private final TrainingPlan statisticsExchange;
    private final TrainingPlan sampleGathering;
    private final ReduceTree<CountChildrenTask.Arguments, ChildStatistics> childCounter;

    public LevelTrainer(NodeContext node, Workspaces workspaces, Shuffle shuffle, BuildRecorder recorder) {
        this.node = node;
        statisticsExchange = new StatisticsExchange(node, workspaces, recorder);
        sampleGathering = new SampleGathering(node, workspaces, shuffle, recorder);
        childCounter = new ReduceTree<>(node, workspaces, recorder, new CountChildrenTask(node.scheduler()));
    }

    /** Returns {@code tree} with its open nodes split. */
    public UpperTree addLevel(Workspace workspace, BuildJob job, UpperTree tree, Runnable checkActive) {
        workspace.getValues().broadcastOpenNodes(job, tree);
        Map<Integer, TrainedNode> trainedNodes = new TreeMap<>();
        for (TrainingPlan plan : List.of(statisticsExchange, sampleGathering)) {
            List<Integer> treeNodeIds = Arrays.stream(tree.getOpenNodeIds())
                    .filter(treeNodeId ->
                            selectPlan(workspace, tree, treeNodeId).equals(plan))
                    .boxed()
                    .toList();
            trainedNodes.putAll(plan.trainNodes(workspace, job, tree, treeNodeIds, checkActive));
        }
        int levelCount = tree.getLevels().size();
        Level level = tree.createLevel(
                trainedNodes.values().stream().map(TrainedNode::splitter).toList());
        workspace.getValues().broadcastLevel(job, levelCount, level);
        OpenNodeForecast forecast = OpenNodeForecast.fromSamples(
                tree,
                trainedNodes.values().stream().map(TrainedNode::sampleCounts).toList(),
                workspace.getInput().subtreeRowLimit());
        return tree.grow(
                level,
                childCounter.reduceAll(workspace, job, new CountChildrenTask.Arguments(levelCount + 1, forecast)));
    }

    private TrainingPlan selectPlan(Workspace workspace, UpperTree tree, int treeNodeId) {
        if (tree.getSpec(treeNodeId).splitById()
                || SampleGathering.estimateSampleBytes(tree, treeNodeId)
                        > node.memory().getFractionBytes(MemoryPool.SUBTREE_FRACTION)) {
            return statisticsExchange;
        }
        return switch (Objects.requireNonNullElse(
                workspace.getInput().plan().training(), ExecutionPlan.Training.AUTOMATIC)) {
            case AUTOMATIC ->
                treeNodeId == UpperTree.ROOT_NODE_ID
                                && node.peers().listAvailableWorkers().size() > MAX_ROOT_SOURCE_COUNT
                        ? statisticsExchange
                        : sampleGathering;
            case EXCHANGE_STATISTICS -> statisticsExchange;
            case GATHER_SAMPLE -> sampleGathering;
        };
    }
}
