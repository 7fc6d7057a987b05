package org.gngtree.cluster.build.shuffle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.gngtree.cluster.build.source.HolderProgress;
import org.gngtree.cluster.build.source.SourceCall;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.build.source.SourcePlanner;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.CallDurations;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * The pass over the row files. No other worker can take over a part of them, so each holder gets one call, and the leader asks the late ones
 * for their progress. Below feature level 2, the collection of the results has them sorted instead.
 */
final class RowFileSorter {
    private static final RpcMethod<Request, HolderProgress> SORT = RpcMethod.define(
            "build.sort-row-files",
            RpcMethod.Purpose.TRAINING,
            RpcMethod.LONG_TIMEOUT,
            Request.class,
            HolderProgress.class);

    private static final RpcMethod<Request, HolderProgress> GET_PROGRESS = RpcMethod.define(
            "build.get-sort-progress",
            RpcMethod.Purpose.TRAINING,
            RpcMethod.LONG_TIMEOUT,
            Request.class,
            HolderProgress.class);

    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    private final NodeContext node;
    private final BatchSorter sorter;

    RowFileSorter(NodeContext node, Workspaces workspaces, BatchSorter sorter) {
        this.node = node;
        this.sorter = sorter;
        workspaces.registerHandler(SORT, this::sortLocalFiles);
        workspaces.registerHandler(GET_PROGRESS, this::measureLocalProgress);
    }

    /** Returns once all holders have replied. Throws if the build has ended, or {@code planner} has replaced row files. */
    void sortRowFiles(Workspace workspace, BuildJob job, int levelCount, SourcePlanner planner) {
        if (node.getCatalog().resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            return;
        }
        Pass pass = new Pass(workspace, new Request(job, levelCount));
        groupSlices(workspace.getSources(job)).forEach(pass::startCall);
        CompletableFuture<?> end = CompletableFuture.allOf(pass.calls.values().toArray(CompletableFuture<?>[]::new));
        for (boolean hasEnded = false; !hasEnded; ) {
            hasEnded = node.tasks().awaitDone(end, TICK_INTERVAL);
            job.checkActive(node.getCatalog());
            workspace.getRowSources().checkCurrent(job.sourceGeneration());
            pass.inspectLateHolders();
            planner.monitorPass(
                    new TreeMap<>(pass.progressByHolder),
                    pass.calls.size(),
                    node.tasks().getElapsed(pass.startNanoTime));
        }
    }

    private static Map<String, List<Integer>> groupSlices(SourcePlan plan) {
        Map<String, List<Integer>> slicesByHolder = new TreeMap<>();
        plan.listPartitionIndexes().stream()
                .filter(plan::isClustered)
                .forEach(index -> slicesByHolder
                        .computeIfAbsent(plan.getHolder(index), _ -> new ArrayList<>())
                        .add(index));
        return slicesByHolder;
    }

    private List<Integer> listLocalSlices(Workspace workspace, Request request) {
        return groupSlices(workspace.getSources(request.job)).getOrDefault(node.getName(), List.of());
    }

    private HolderProgress sortLocalFiles(Workspace workspace, Request request) {
        LocalPass pass = getLocalPass(workspace, request);
        sorter.sortPartitions(workspace, request.job, request.levelCount, listLocalSlices(workspace, request));
        if (pass.endNanoTime == null) {
            pass.endNanoTime = node.scheduler().getNanoTime();
        }
        return measureLocalProgress(workspace, request);
    }

    /** The duration is that of the first request, so that it includes no delay of the network, and a new leader learns it too. */
    private HolderProgress measureLocalProgress(Workspace workspace, Request request) {
        LocalPass pass = getLocalPass(workspace, request);
        Long endNanoTime = pass.endNanoTime;
        int sliceCount = listLocalSlices(workspace, request).size();
        List<Long> sliceNanos = sorter.stores()
                .getStore(workspace, request.job, request.levelCount)
                .listSliceNanos();
        return new HolderProgress(
                Objects.requireNonNullElseGet(endNanoTime, node.scheduler()::getNanoTime) - pass.startNanoTime,
                endNanoTime == null ? Math.min(sliceNanos.size(), sliceCount - 1) : sliceCount,
                sliceCount,
                HolderProgress.estimateReadNanos(sliceNanos, sliceCount, node.getTaskSlotCount()));
    }

    private LocalPass getLocalPass(Workspace workspace, Request request) {
        // Fetching the levels is no work of the holder.
        workspace.getValues().getLevels(request.job, request.levelCount);
        return workspace
                .getStageState(LocalPasses.class, () -> new LocalPasses(new ConcurrentHashMap<>()))
                .byLevelCount
                .computeIfAbsent(
                        request.levelCount, _ -> new LocalPass(node.scheduler().getNanoTime()));
    }

    /** The leader's calls of one generation. */
    private final class Pass {
        private final Workspace workspace;
        private final Request request;
        private final long startNanoTime = node.scheduler().getNanoTime();
        private final Map<String, CompletableFuture<?>> calls = new TreeMap<>();
        private final Map<String, CompletableFuture<?>> polls = new TreeMap<>();
        private final Map<String, HolderProgress> progressByHolder = new ConcurrentSkipListMap<>();

        /** When a poll last showed a further slice of each holder. */
        private final Map<String, Long> advanceNanoTimes = new ConcurrentHashMap<>();

        Pass(Workspace workspace, Request request) {
            this.workspace = workspace;
            this.request = request;
        }

        void startCall(String holder, List<Integer> slices) {
            SourceCall call = new SourceCall(
                    workspace.getRowSources(),
                    request.job.sourceGeneration(),
                    holder,
                    slices,
                    () -> advanceNanoTimes.get(holder));
            calls.put(
                    holder,
                    node.tasks()
                            .forkTask(() -> call.runAttempts(
                                    () -> recordProgress(holder, node.peers().callNode(holder, SORT, request)))));
        }

        /** Does nothing until half of the holders have finished, which are the measure of the others. */
        void inspectLateHolders() {
            CallDurations durations = new CallDurations();
            progressByHolder.values().stream()
                    .filter(HolderProgress::hasFinished)
                    .forEach(progress -> durations.addNanos(progress.elapsedNanos()));
            List<String> lateHolders = calls.entrySet().stream()
                    .filter(call -> !call.getValue().isDone())
                    .map(Map.Entry::getKey)
                    .toList();
            Duration elapsed = node.tasks().getElapsed(startNanoTime);
            if (elapsed.toNanos() > HedgePolicy.OVERDUE.getDelayNanos(durations, calls.size())) {
                lateHolders.forEach(node.catalogClient().getSpeeds()::reportOverdueCall);
            }
            if (2 * lateHolders.size() <= calls.size() && elapsed.compareTo(HolderProgress.MIN_OBSERVATION) > 0) {
                lateHolders.forEach(holder ->
                        polls.compute(holder, (_, last) -> last == null || last.isDone() ? startPoll(holder) : last));
            }
        }

        private CompletableFuture<?> startPoll(String holder) {
            return node.tasks().forkTask(() -> {
                Tasks.tryAction(
                        "Polling a holder",
                        () -> recordProgress(holder, node.peers().callNode(holder, GET_PROGRESS, request)));
                node.tasks().sleep(node.catalogClient().getHeartbeatInterval());
                return true;
            });
        }

        private HolderProgress recordProgress(String holder, HolderProgress progress) {
            HolderProgress last = progressByHolder.get(holder);
            if (progress.finishedCount() > (last == null ? 0 : last.finishedCount())) {
                advanceNanoTimes.put(holder, node.scheduler().getNanoTime());
            }
            return progressByHolder.merge(holder, progress, (old, _) -> old.hasFinished() ? old : progress);
        }
    }

    private static final class LocalPass {
        private final long startNanoTime;
        private volatile @Nullable Long endNanoTime;

        LocalPass(long startNanoTime) {
            this.startNanoTime = startNanoTime;
        }
    }

    private record LocalPasses(Map<Integer, LocalPass> byLevelCount) implements Workspace.StageState {}

    /** Concerns all row files that the receiver holds in the generation of {@code job}. */
    private record Request(BuildJob job, int levelCount) implements BuildJob.Request {}
}
