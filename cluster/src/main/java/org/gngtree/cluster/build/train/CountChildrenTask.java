package org.gngtree.cluster.build.train;

import java.util.List;
import java.util.function.IntFunction;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.PartitionCache;
import org.gngtree.cluster.build.workspace.PartitionState;
import org.gngtree.cluster.build.workspace.PartitionTask;
import org.gngtree.cluster.build.workspace.SharedValues;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.tree.ChildStatistics;
import org.gngtree.core.tree.Level;

/** Assigns the rows through as many levels as its argument says, and counts the children of the last one. */
final class CountChildrenTask implements PartitionTask<Integer, ChildStatistics> {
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
    public Codec<Integer> getArgumentCodec() {
        return Codec.createCbor(Integer.class);
    }

    @Override
    public Codec<ChildStatistics> getResultCodec() {
        return new Codec<>(ChildStatistics::toBytes, ChildStatistics::fromBytes);
    }

    @Override
    public void fetchValues(SharedValues values, BuildJob job, Integer levelCount) {
        values.getLevels(job, levelCount);
        values.getOpenNodes(job, levelCount - 1);
    }

    @Override
    public IntFunction<ChildStatistics> prepareTask(
            Workspace workspace, BuildJob job, Integer levelCount, List<Integer> partitions) {
        Level level = workspace.getValues().getLevels(job, levelCount).getLast();
        PartitionCache cache = workspace.getPartitions();
        return index -> {
            PartitionState state = cache.getState(index);
            int[] treeNodeIds = state.getTreeNodeIds(job, levelCount, cache.getCandidateSelectors(job, levelCount));
            return scheduler.runWork(
                    Scheduler.WorkClass.BACKGROUND,
                    () -> level.countChildren(state.getPartition().getFirstId(), treeNodeIds));
        };
    }

    @Override
    public ChildStatistics mergeResults(ChildStatistics first, ChildStatistics second) {
        return first.merge(second);
    }
}
