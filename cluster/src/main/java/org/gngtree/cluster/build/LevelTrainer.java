package org.gngtree.cluster.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RoundStatistics;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.tree.UpperTree;

/**
 * Trains the open nodes of the upper tree. Both execution plans produce the same bits, because the statistics of a
 * round are integers that do not depend on how the rows are grouped.
 */
final class LevelTrainer {
    private static final RpcMethod<TrainRequest, byte[][]> TRAIN = RpcMethod.define(
            "build.train", RpcMethod.Purpose.TRAINING, RpcMethod.LONG_TIMEOUT, TrainRequest.class, byte[][].class);
    /** Bounds the statistics in one message when many tree nodes exchange them. */
    private static final int MAX_EXCHANGED_COORDINATE_COUNT = 8192;

    private final NodeContext node;
    private final ReduceTree reduceTree;
    private final RowExchange rowExchange;
    private final Semaphore memoryPermits;

    LevelTrainer(
            NodeContext node,
            Workspaces workspaces,
            ReduceTree reduceTree,
            RowExchange rowExchange,
            Semaphore memoryPermits,
            BuildRecorder recorder) {
        this.node = node;
        this.reduceTree = reduceTree;
        this.rowExchange = rowExchange;
        this.memoryPermits = memoryPermits;
        workspaces.registerHandler(
                TRAIN,
                (workspace, request) ->
                        recorder.recordSpan(request.getOwnerId(), "Train", () -> trainLocally(workspace, request)));
    }

    /** Returns the splitters of the open nodes of {@code tree}, whose shared values must be published. */
    List<Splitter> trainLevel(Workspace workspace, BuildJob job, UpperTree tree, Runnable checkActive) {
        ExecutionPlan.Training mode =
                Objects.requireNonNullElse(workspace.getPlan().training(), ExecutionPlan.Training.AUTOMATIC);
        Map<Integer, Splitter> splitters = new TreeMap<>();
        List<Integer> exchangedNodeIds = new ArrayList<>();
        List<Integer> gatheredNodeIds = new ArrayList<>();
        for (int treeNodeId : tree.getOpenNodeIds()) {
            boolean exchangesStatistics = mode == ExecutionPlan.Training.EXCHANGE_STATISTICS
                    || (mode == ExecutionPlan.Training.AUTOMATIC && treeNodeId == 0)
                    || tree.getSpec(treeNodeId).splitById()
                    || estimateSampleBytes(tree, treeNodeId) > node.settings().memoryBytes() / 16;
            (exchangesStatistics ? exchangedNodeIds : gatheredNodeIds).add(treeNodeId);
        }
        exchangedNodeIds.stream()
                .gather(Gatherers.windowFixed(MAX_EXCHANGED_COORDINATE_COUNT / tree.getDimension()))
                .toList()
                .forEach(treeNodeIds ->
                        splitters.putAll(exchangeStatistics(workspace, job, tree, treeNodeIds, checkActive)));
        splitters.putAll(gatherSamples(job, tree, gatheredNodeIds, checkActive));
        return List.copyOf(splitters.values());
    }

    private Map<Integer, Splitter> exchangeStatistics(
            Workspace workspace, BuildJob job, UpperTree tree, List<Integer> treeNodeIds, Runnable checkActive) {
        Map<Integer, Splitter> splitters = new TreeMap<>();
        SortedMap<Integer, GngState> states = new TreeMap<>();
        treeNodeIds.forEach(treeNodeId -> states.put(
                treeNodeId, GngState.start(tree.getParameters(), tree.getSpec(treeNodeId), tree.getDimension())));
        while (true) {
            states.forEach((treeNodeId, state) -> {
                if (state.isFinished()) {
                    splitters.put(treeNodeId, state.toSplitter());
                }
            });
            states.keySet().removeAll(splitters.keySet());
            if (states.isEmpty()) {
                return splitters;
            }
            checkActive.run();
            PartitionTask.Accumulate round = new PartitionTask.Accumulate(
                    tree.getLevels().size(),
                    states.keySet().stream().mapToInt(Integer::intValue).toArray(),
                    states.values().stream().map(GngState::toBytes).toList());
            Iterator<RoundStatistics> statistics =
                    reduceTree.reduceAll(workspace, job, round).iterator();
            states.replaceAll((treeNodeId, state) -> state.update(statistics.next()));
        }
    }

    private Map<Integer, Splitter> gatherSamples(
            BuildJob job, UpperTree tree, List<Integer> treeNodeIds, Runnable checkActive) {
        List<int[]> groups = groupNodes(tree, treeNodeIds);
        Map<Integer, Splitter> splitters = new TreeMap<>();
        TaskDispatcher<byte[][]> dispatcher = new TaskDispatcher<>(
                node,
                /* allowsStealing= */ true,
                (worker, index) -> node.peers()
                        .callNode(
                                worker,
                                TRAIN,
                                new TrainRequest(job, tree.getLevels().size(), groups.get(index))),
                (index, reply) -> {
                    for (int member = 0; member < reply.length; member++) {
                        splitters.put(groups.get(index)[member], Splitter.fromBytes(reply[member]));
                    }
                });
        dispatcher.runTasks(IntStream.range(0, groups.size()).boxed().toList(), checkActive);
        return splitters;
    }

    /** Forms about one group per worker, with samples of similar total size that fit a task's memory. */
    private List<int[]> groupNodes(UpperTree tree, List<Integer> treeNodeIds) {
        long totalBytes = treeNodeIds.stream()
                .mapToLong(treeNodeId -> estimateSampleBytes(tree, treeNodeId))
                .sum();
        long workerCount = Math.max(1, node.peers().listAvailableWorkers().size());
        long targetBytes = Math.min(totalBytes / workerCount, node.settings().maxSubtreeBytes() / 2);
        List<int[]> groups = new ArrayList<>();
        long groupBytes = 0;
        for (int start = 0, index = 0; index < treeNodeIds.size(); index++) {
            groupBytes += estimateSampleBytes(tree, treeNodeIds.get(index));
            if (groupBytes >= targetBytes || index == treeNodeIds.size() - 1) {
                groups.add(treeNodeIds.subList(start, index + 1).stream()
                        .mapToInt(Integer::intValue)
                        .toArray());
                start = index + 1;
                groupBytes = 0;
            }
        }
        return groups;
    }

    private static long estimateSampleBytes(UpperTree tree, int treeNodeId) {
        long rowCount = SampleSelector.of(tree.getParameters(), tree.getSpec(treeNodeId))
                .getExpectedRowCount();
        return BuildSizing.estimateRowBytes(rowCount, tree.getDimension());
    }

    private byte[][] trainLocally(Workspace workspace, TrainRequest request) {
        workspace.getValues().getLevels(request.job(), request.levelCount());
        SharedValues.OpenNodes openNodes = workspace.getValues().getOpenNodes(request.job(), request.levelCount());
        int[] treeNodeIds = request.treeNodeIds();
        return Tasks.runWithPermit(memoryPermits, () -> {
            List<RowBlock> samples = Arrays.stream(treeNodeIds)
                    .mapToObj(treeNodeId -> new RowBlock(workspace.getDimension(), 0))
                    .toList();
            rowExchange.pullSamples(
                    workspace,
                    request.job(),
                    request.levelCount(),
                    treeNodeIds,
                    new RowSegments.Collector(treeNodeIds, samples));
            List<Integer> indexes =
                    IntStream.range(0, treeNodeIds.length).boxed().toList();
            return node.tasks()
                    .mapParallel(indexes, node.scheduler().getCoreCount(), index -> {
                        NodeSpec spec =
                                openNodes.specs().get(Arrays.binarySearch(openNodes.treeNodeIds(), treeNodeIds[index]));
                        return node.scheduler()
                                .runWork(
                                        Scheduler.WorkClass.BACKGROUND,
                                        () -> GngState.train(workspace.getParameters(), spec, samples.get(index))
                                                .toBytes());
                    })
                    .toArray(byte[][]::new);
        });
    }

    private record TrainRequest(BuildJob job, int levelCount, int[] treeNodeIds) implements BuildJob.Request {}
}
