package org.gngtree.cluster.build.train;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.shuffle.Shuffle;
import org.gngtree.cluster.build.workspace.BuildInput;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.TaskSlots;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shuffle.RowSegments;
import org.gngtree.core.tree.OpenNodes;
import org.gngtree.core.tree.UpperTree;

/** {@link ExecutionPlan.Training#GATHER_SAMPLE}: one worker per tree node fetches the sample of all rounds. */
final class SampleGathering implements TrainingPlan {
    private static final RpcMethod<TrainRequest, TrainedNode.Encoded[]> TRAIN = RpcMethod.define(
            "build.train",
            RpcMethod.Purpose.TRAINING,
            RpcMethod.LONG_TIMEOUT,
            TrainRequest.class,
            TrainedNode.Encoded[].class);
    private static final int SPARE_DEVIATION_COUNT = 5;

    private final NodeContext node;
    private final Shuffle shuffle;

    SampleGathering(NodeContext node, Workspaces workspaces, Shuffle shuffle, BuildRecorder recorder) {
        this.node = node;
        this.shuffle = shuffle;
        workspaces.registerHandler(
                TRAIN,
                (workspace, request) ->
                        recorder.recordSpan(request.getOwnerId(), "Train", () -> trainLocally(workspace, request)));
    }

    @Override
    public Map<Integer, TrainedNode> trainNodes(
            Workspace workspace, BuildJob job, UpperTree tree, List<Integer> treeNodeIds, Runnable checkActive) {
        List<int[]> groups = groupNodes(tree, treeNodeIds);
        Map<Integer, TrainedNode> trainedNodes = new TreeMap<>();
        TaskDispatcher<TrainedNode.Encoded[]> dispatcher = new TaskDispatcher<>(
                node,
                /* allowsStealing= */ true,
                (worker, index) -> node.peers()
                        .callNode(
                                worker,
                                TRAIN,
                                new TrainRequest(
                                        workspace.getOwners().attachMoves(job),
                                        tree.getLevels().size(),
                                        groups.get(index))),
                (index, reply) -> {
                    for (int member = 0; member < reply.length; member++) {
                        trainedNodes.put(groups.get(index)[member], reply[member].decodeNode());
                    }
                });
        dispatcher.runTasks(IntStream.range(0, groups.size()).boxed().toList(), checkActive);
        return trainedNodes;
    }

    /** Forms about one group per worker, with samples of similar total size that fit a task's memory. */
    private List<int[]> groupNodes(UpperTree tree, List<Integer> treeNodeIds) {
        long totalBytes = treeNodeIds.stream()
                .mapToLong(treeNodeId -> estimateSampleBytes(tree, treeNodeId))
                .sum();
        long workerCount = Math.max(1, node.peers().listAvailableWorkers().size());
        long maxTaskBytes = BuildSizing.computeMaxTaskBytes(node);
        long targetBytes = Math.min(totalBytes / workerCount, maxTaskBytes / 2);
        List<int[]> groups = new ArrayList<>();
        long groupBytes = 0;
        for (int start = 0, index = 0; index < treeNodeIds.size(); index++) {
            groupBytes += estimateSampleBytes(tree, treeNodeIds.get(index));
            if (groupBytes >= targetBytes
                    || index == treeNodeIds.size() - 1
                    || groupBytes + estimateSampleBytes(tree, treeNodeIds.get(index + 1)) > maxTaskBytes) {
                groups.add(treeNodeIds.subList(start, index + 1).stream()
                        .mapToInt(Integer::intValue)
                        .toArray());
                start = index + 1;
                groupBytes = 0;
            }
        }
        return groups;
    }

    static long estimateSampleBytes(UpperTree tree, int treeNodeId) {
        long rowCount = SampleSelector.of(tree.getParameters(), tree.getSpec(treeNodeId))
                .getExpectedRowCount();
        return BuildSizing.estimateRowBytes(rowCount, tree.getDimension());
    }

    /** Leaves room for random variation, because a block that grows needs 2.5 times its size. */
    private static RowBlock allocateSample(BuildInput input, NodeSpec spec) {
        long expectedCount = SampleSelector.of(input.parameters(), spec).getExpectedRowCount();
        long capacity = expectedCount + (long) (SPARE_DEVIATION_COUNT * Math.sqrt((double) expectedCount));
        return new RowBlock(input.dimension(), Math.toIntExact(Math.min(capacity, spec.rowCount())));
    }

    private TrainedNode.Encoded[] trainLocally(Workspace workspace, TrainRequest request) {
        workspace.getValues().getLevels(request.job(), request.levelCount());
        OpenNodes openNodes = workspace.getValues().getOpenNodes(request.job(), request.levelCount());
        int[] treeNodeIds = request.treeNodeIds();
        return TaskSlots.runInSlot(node, MemoryPool.BUILD_TASKS, () -> {
            List<RowBlock> samples = Arrays.stream(treeNodeIds)
                    .mapToObj(treeNodeId -> allocateSample(workspace.getInput(), openNodes.findSpec(treeNodeId)))
                    .toList();
            shuffle.pullSamples(
                    workspace,
                    request.job(),
                    request.levelCount(),
                    treeNodeIds,
                    new RowSegments.Collector(treeNodeIds, samples));
            List<Integer> indexes =
                    IntStream.range(0, treeNodeIds.length).boxed().toList();
            return node.tasks()
                    .mapParallel(indexes, node.scheduler().getCoreCount(), index -> {
                        NodeSpec spec = openNodes.findSpec(treeNodeIds[index]);
                        RowBlock sample = samples.get(index);
                        return node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
                            Splitter splitter =
                                    GngState.train(workspace.getInput().parameters(), spec, sample);
                            return TrainedNode.fromSample(splitter, sample).encodeNode();
                        });
                    })
                    .toArray(TrainedNode.Encoded[]::new);
        });
    }

    private record TrainRequest(BuildJob job, int levelCount, int[] treeNodeIds) implements BuildJob.Request {}
}
