package org.gngtree.cluster.build.train;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.PartitionCache;
import org.gngtree.cluster.build.workspace.PartitionState;
import org.gngtree.cluster.build.workspace.PartitionTask;
import org.gngtree.cluster.build.workspace.SharedValues;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.tree.ChildStatistics;
import org.gngtree.core.tree.Level;

/** Assigns the rows through as many levels as its argument says, and counts the children of the last one. */
final class CountChildrenTask implements PartitionTask<Integer, CountChildrenTask.Counts> {
    private final NodeContext node;

    CountChildrenTask(NodeContext node) {
        this.node = node;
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
    public Codec<Counts> getResultCodec() {
        Codec<EncodedCounts> codec = Codec.createCbor(EncodedCounts.class);
        return new Codec<>(
                counts -> codec.encoder().apply(new EncodedCounts(counts.statistics.toBytes(), counts.secondsByWorker)),
                codec.decoder()
                        .andThen(encoded ->
                                new Counts(ChildStatistics.fromBytes(encoded.statistics), encoded.secondsByWorker)));
    }

    @Override
    public void fetchValues(SharedValues values, BuildJob job, Integer levelCount) {
        values.getLevels(job, levelCount);
        values.getOpenNodes(job, levelCount - 1);
    }

    @Override
    public IntFunction<Counts> prepareTask(
            Workspace workspace, BuildJob job, Integer levelCount, List<Integer> partitions) {
        Level level = workspace.getValues().getLevels(job, levelCount).getLast();
        PartitionCache cache = workspace.getPartitions();
        long startNanoTime = node.scheduler().getNanoTime();
        return index -> {
            PartitionState state = cache.getState(index);
            int[] treeNodeIds = state.getTreeNodeIds(job, levelCount, cache.getCandidateSelectors(job, levelCount));
            ChildStatistics statistics = node.scheduler()
                    .runWork(
                            Scheduler.WorkClass.BACKGROUND,
                            () -> level.countChildren(state.getPartition().getFirstId(), treeNodeIds));
            double seconds = (node.scheduler().getNanoTime() - startNanoTime) / 1e9;
            return new Counts(statistics, Map.of(node.getName(), seconds));
        };
    }

    @Override
    public Counts mergeResults(Counts first, Counts second) {
        Map<String, Double> secondsByWorker = new TreeMap<>(first.secondsByWorker);
        second.secondsByWorker.forEach((worker, seconds) -> secondsByWorker.merge(worker, seconds, Math::max));
        return new Counts(first.statistics.merge(second.statistics), secondsByWorker);
    }

    /** The result, and the time that each worker took for its partitions. */
    record Counts(ChildStatistics statistics, Map<String, Double> secondsByWorker) {}

    private record EncodedCounts(byte[] statistics, Map<String, Double> secondsByWorker) {}
}
