package org.gngtree.cluster.build.train;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.PartitionCache;
import org.gngtree.cluster.build.workspace.PartitionIds;
import org.gngtree.cluster.build.workspace.PartitionState;
import org.gngtree.cluster.build.workspace.PartitionTask;
import org.gngtree.cluster.build.workspace.SharedValues;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.tree.ChildStatistics;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.OpenNodeForecast;
import org.gngtree.core.tree.SampleSelectors;

/** Assigns the rows through as many levels as its arguments say, and counts the children of the last one. */
final class CountChildrenTask implements PartitionTask<CountChildrenTask.Arguments, ChildStatistics> {
    private final Scheduler scheduler;

    CountChildrenTask(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public String getName() {
        return "CountChildren";
    }

    @Override
    public RpcMethod.Purpose getPurpose() {
        return RpcMethod.Purpose.TRAINING;
    }

    @Override
    public Codec<Arguments> getArgumentCodec() {
        return Codec.createCbor(Arguments.class);
    }

    @Override
    public Codec<ChildStatistics> getResultCodec() {
        return new Codec<>(ChildStatistics::toBytes, ChildStatistics::fromBytes);
    }

    @Override
    public boolean allowsDelegation() {
        return true;
    }

    @Override
    public void fetchValues(SharedValues values, BuildJob job, Arguments arguments) {
        values.getLevels(job, arguments.levelCount);
        values.getOpenNodes(job, arguments.levelCount - 1);
    }

    @Override
    public Function<List<Integer>, ChildStatistics> prepareTask(
            Workspace workspace, BuildJob job, Arguments arguments) {
        Level level = workspace.getValues().getLevels(job, arguments.levelCount).getLast();
        PartitionCache cache = workspace.getPartitions();
        SampleSelectors retention = cache.selectRetainedRows(job, arguments.levelCount, arguments.forecast);
        return batch -> {
            List<PartitionState> states = batch.stream().map(cache::getState).toList();
            List<int[]> treeNodeIds = states.stream()
                    .map(state -> state.getTreeNodeIds(job, arguments.levelCount, retention))
                    .toList();
            List<PartitionIds> ids =
                    states.stream().map(state -> state.getRows().loadIds()).toList();
            return scheduler.runWork(
                    Scheduler.WorkClass.BACKGROUND,
                    () -> IntStream.range(0, states.size())
                            .mapToObj(index -> level.countChildren(ids.get(index)::getId, treeNodeIds.get(index)))
                            .reduce(this::mergeResults)
                            .orElseThrow());
        };
    }

    @Override
    public ChildStatistics mergeResults(ChildStatistics first, ChildStatistics second) {
        return first.merge(second);
    }

    /** {@code forecast} concerns the children of the last of {@code levelCount} levels. */
    record Arguments(int levelCount, OpenNodeForecast forecast) {}
}
