package org.gngtree.cluster.build.train;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.TaskSlots;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.shuffle.WorkerShares;
import org.gngtree.core.tree.TrainedNode;
import org.gngtree.core.tree.TrainingTask;
import org.gngtree.core.tree.TrainingWave;

/** Runs the tasks of a {@link TrainingWave} on workers, each of which pulls the samples of a range of tasks and trains on them. */
final class WaveRunner {
    private static final RpcMethod<TaskRange, byte[][]> TRAIN = RpcMethod.define(
            "build.train", RpcMethod.Purpose.TRAINING, RpcMethod.LONG_TIMEOUT, TaskRange.class, byte[][].class);

    /** Each trainer calls every worker, so more trainers than this cost more calls than they save work, unless memory requires them. */
    private static final int PREFERRED_MAX_TRAINER_COUNT = 256;

    private final NodeContext node;
    private final BuildRecorder recorder;
    private final WorkerShares shares;

    WaveRunner(NodeContext node, Workspaces workspaces, BuildRecorder recorder, WorkerShares shares) {
        this.shares = shares;
        this.node = node;
        this.recorder = recorder;
        workspaces.registerHandler(
                TRAIN,
                (workspace, range) -> recorder.recordSpan(
                        range.getOwnerId(),
                        "Train",
                        () -> runTasks(workspace, range).stream()
                                .map(TrainedNode::toBytes)
                                .toArray(byte[][]::new)));
    }

    /** Returns the number of sampled rows that fit a task on every worker. */
    long computeMaxTaskRowCount(Workspace workspace) {
        return BuildSizing.computeMaxTaskBytes(node)
                / BuildSizing.estimateRowBytes(1, workspace.getInput().dimension());
    }

    /** Returns the result of each task. Runs on the leader. */
    List<TrainedNode> runWave(Workspace workspace, BuildJob job, TrainingWave wave, Runnable checkActive) {
        // The tasks depend on the workers' heaps, so another leader's wave needs another name.
        String waveName = "wave-" + Long.toHexString(node.scheduler().getRandomLong());
        workspace.getValues().broadcastValue(job, waveName, TaskRange.encodeWave(wave));
        long rowCount =
                wave.getTasks().stream().mapToLong(TrainingTask::maxRowCount).sum();
        int trainerCount = Math.clamp(node.peers().listAvailableWorkers().size(), 1, PREFERRED_MAX_TRAINER_COUNT);
        List<List<Integer>> groups =
                wave.groupTasks(Math.min(Math.ceilDiv(rowCount, trainerCount), computeMaxTaskRowCount(workspace)));
        Map<Integer, byte[][]> replies = new TreeMap<>();
        TaskDispatcher<byte[][]> dispatcher = new TaskDispatcher<>(
                node,
                // The first workers get the tasks, for which all others wait.
                () -> shares.orderFastestFirst(
                        node.peers().listTargetWorkers(), node.catalogClient().getSpeeds()::isSlow),
                /* allowsStealing= */ true,
                (worker, index) -> node.peers()
                        .callNode(
                                worker,
                                TRAIN,
                                new TaskRange(
                                        workspace.getOwners().attachMoves(job),
                                        waveName,
                                        groups.get(index).getFirst(),
                                        groups.get(index).getLast() + 1)),
                replies::put);
        if (groups.size() == 1) {
            dispatcher.limitSpeculationDelay(HedgePolicy.BUILD.minDelay());
        }
        dispatcher.runTasks(IntStream.range(0, groups.size()).boxed().toList(), checkActive);
        return replies.values().stream()
                .flatMap(Arrays::stream)
                .map(TrainedNode::fromBytes)
                .toList();
    }

    private List<TrainedNode> runTasks(Workspace workspace, TaskRange range) {
        TrainingWave wave = range.loadWave(workspace);
        List<TrainingTask> tasks = wave.getTasks().subList(range.firstTask(), range.endTask());
        long sampleBytes = BuildSizing.estimateRowBytes(
                tasks.stream().mapToLong(TrainingTask::maxRowCount).sum(),
                workspace.getInput().dimension());
        NodeSpec batchedSpec = tasks.getFirst().batchedSpec();
        if (tasks.size() == 1
                && batchedSpec != null
                && sampleBytes > node.settings().maxSubtreeBytes()) {
            return List.of(TaskSlots.runInSlot(
                    node,
                    MemoryPool.BUILD_TASKS,
                    () -> wave.runTaskOnPieces(
                            batchedSpec,
                            sink -> SamplePull.pullPieces(
                                    node, workspace, range, piece -> sink.accept(piece.rows())))));
        }
        return TaskSlots.runInSlot(node, MemoryPool.BUILD_TASKS, sampleBytes, () -> {
            List<RowBlock> samples =
                    recorder.recordSpan(range.getOwnerId(), "Pull sample", () -> pullSamples(workspace, range, tasks));
            return node.tasks()
                    .mapParallel(
                            IntStream.range(0, tasks.size()).boxed().toList(),
                            node.scheduler().getCoreCount(),
                            index -> node.scheduler()
                                    .runWork(
                                            Scheduler.WorkClass.BACKGROUND,
                                            () -> wave.runTask(range.firstTask() + index, samples.get(index))));
        });
    }

    private List<RowBlock> pullSamples(Workspace workspace, TaskRange range, List<TrainingTask> tasks) {
        List<RowBlock> samples = tasks.stream()
                .map(task -> new RowBlock(workspace.getInput().dimension(), task.maxRowCount()))
                .toList();
        SamplePull.pullPieces(node, workspace, range, piece -> {
            for (int row = 0; row < piece.taskIndexes().length; row++) {
                samples.get(piece.taskIndexes()[row] - range.firstTask()).addRow(piece.rows(), row);
            }
        });
        return samples;
    }
}
