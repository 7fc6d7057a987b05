package org.gngtree.cluster.build.train;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ReduceTree;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.RoundStatistics;
import org.gngtree.core.tree.UpperTree;

/** {@link ExecutionPlan.Training#EXCHANGE_STATISTICS}: every partition accumulates in place, and a reduce tree merges each round. */
final class StatisticsExchange implements TrainingPlan {
    /** Bounds the statistics in one message when many tree nodes exchange them. */
    private static final int MAX_EXCHANGED_COORDINATE_COUNT = 8192;

    private final ReduceTree<AccumulateTask.Round, List<RoundStatistics>> reduceTree;

    StatisticsExchange(NodeContext node, Workspaces workspaces, BuildRecorder recorder) {
        reduceTree = new ReduceTree<>(node, workspaces, recorder, new AccumulateTask(node.scheduler()));
    }

    @Override
    public Map<Integer, TrainedNode> trainNodes(
            Workspace workspace, BuildJob job, UpperTree tree, List<Integer> treeNodeIds, Runnable checkActive) {
        Map<Integer, TrainedNode> trainedNodes = new TreeMap<>();
        treeNodeIds.stream()
                .gather(Gatherers.windowFixed(MAX_EXCHANGED_COORDINATE_COUNT / tree.getDimension()))
                .toList()
                .forEach(group -> trainedNodes.putAll(exchangeStatistics(workspace, job, tree, group, checkActive)));
        return trainedNodes;
    }

    private Map<Integer, TrainedNode> exchangeStatistics(
            Workspace workspace, BuildJob job, UpperTree tree, List<Integer> treeNodeIds, Runnable checkActive) {
        Map<Integer, TrainedNode> trainedNodes = new TreeMap<>();
        SortedMap<Integer, GngState> states = new TreeMap<>();
        treeNodeIds.forEach(treeNodeId -> states.put(
                treeNodeId, GngState.start(tree.getParameters(), tree.getSpec(treeNodeId), tree.getDimension())));
        while (true) {
            states.forEach((treeNodeId, state) -> {
                if (state.isFinished()) {
                    trainedNodes.put(treeNodeId, TrainedNode.createWithoutSample(state.toSplitter()));
                }
            });
            states.keySet().removeAll(trainedNodes.keySet());
            if (states.isEmpty()) {
                return trainedNodes;
            }
            checkActive.run();
            AccumulateTask.Round round = new AccumulateTask.Round(
                    tree.getLevels().size(),
                    states.keySet().stream().mapToInt(Integer::intValue).toArray(),
                    states.values().stream().map(GngState::toBytes).toList());
            Iterator<RoundStatistics> statistics =
                    reduceTree.reduceAll(workspace, job, round).iterator();
            states.replaceAll((treeNodeId, state) -> state.update(statistics.next()));
        }
    }
}
