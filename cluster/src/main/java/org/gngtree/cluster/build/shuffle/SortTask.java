package org.gngtree.cluster.build.shuffle;

import java.util.List;
import java.util.function.Function;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.PartitionTask;
import org.gngtree.cluster.build.workspace.SharedValues;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.storage.InputChecksum;

/** Sorts the rows by shard, and returns their checksums. */
final class SortTask implements PartitionTask<SortTask.Arguments, InputChecksum> {
    private final RowExchange exchange;

    SortTask(RowExchange exchange) {
        this.exchange = exchange;
    }

    @Override
    public String getName() {
        return "SortByShard";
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
    public Codec<InputChecksum> getResultCodec() {
        return Codec.createCbor(InputChecksum.class);
    }

    @Override
    public boolean allowsDelegation() {
        return true;
    }

    @Override
    public void fetchValues(SharedValues values, BuildJob job, Arguments arguments) {
        values.getLevels(job, arguments.levelCount);
        values.getShardMap(job);
    }

    @Override
    public Function<List<Integer>, InputChecksum> prepareTask(Workspace workspace, BuildJob job, Arguments arguments) {
        return batch -> {
            exchange.getStore(workspace).planRun(batch);
            return batch.stream()
                    .map(index -> exchange.getStore(workspace).sortPartition(job, arguments.levelCount, index))
                    .reduce(InputChecksum.EMPTY, this::mergeResults);
        };
    }

    @Override
    public long getMaxBatchBytes(ClusterSettings settings) {
        return settings.maxSubtreeBytes();
    }

    @Override
    public InputChecksum mergeResults(InputChecksum first, InputChecksum second) {
        return first.addChecksum(second);
    }

    record Arguments(int levelCount) {}
}
