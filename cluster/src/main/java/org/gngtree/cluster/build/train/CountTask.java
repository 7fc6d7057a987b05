package org.gngtree.cluster.build.train;

import java.util.List;
import java.util.function.Function;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.build.workspace.BuildInput;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.PartitionTask;
import org.gngtree.cluster.build.workspace.SharedValues;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Level;

/** Assigns the rows of the chunks through as many levels as its argument says, and only counts them. */
record CountTask(SourceFiles files) implements PartitionTask<Integer, NodeStatistics> {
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
    public Codec<NodeStatistics> getResultCodec() {
        return new Codec<>(NodeStatistics::toBytes, NodeStatistics::fromBytes);
    }

    @Override
    public void fetchValues(SharedValues values, BuildJob job, Integer levelCount) {
        values.getLevels(job, levelCount);
    }

    @Override
    public Function<List<Integer>, NodeStatistics> prepareTask(Workspace workspace, BuildJob job, Integer levelCount) {
        List<Level> levels = workspace.getValues().getLevels(job, levelCount);
        BuildInput input = workspace.getInput();
        return batch -> {
            NodeStatistics.Counter counter =
                    new NodeStatistics.Counter(levels.getLast().getEndNodeId());
            for (int index : batch) {
                new SliceReader(files, input.partitions().get(index), input.dimension())
                        .streamRows(Level.computePreferredRowCount(levels), block -> {
                            AssignedRows rows = AssignedRows.createAtRoot(block);
                            rows.applyLevels(levels);
                            counter.addRows(rows);
                        });
            }
            return counter.takeStatistics();
        };
    }

    @Override
    public NodeStatistics mergeResults(NodeStatistics first, NodeStatistics second) {
        return first.merge(second);
    }
}
