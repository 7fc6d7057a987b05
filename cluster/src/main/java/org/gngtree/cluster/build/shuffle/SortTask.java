package org.gngtree.cluster.build.shuffle;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.build.train.SampleStore;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.PartitionTask;
import org.gngtree.cluster.build.workspace.SharedValues;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.shuffle.NodeStatistics;

/** Assigns the rows through as many levels as its argument says, sorts them into runs, and returns their counts and checksums. */
final class SortTask implements PartitionTask<Integer, RowAssignment> {
    static final String NAME = "SortBySubtree";

    /** A run of row files has a few dozen subtrees with many rows. With a new seed, the further counts would not affect the placement. */
    private static final int MAX_REPORTED_NODE_COUNT = 256;

    /** Most subtrees of a run have a few stray rows, whose counts would be most of what the leader receives. */
    private static final int MIN_REPORTED_FRACTION_DENOMINATOR = 2048;

    private final NodeContext node;
    private final RunStores stores;

    SortTask(NodeContext node, RunStores stores) {
        this.node = node;
        this.stores = stores;
    }

    @Override
    public String getName() {
        return NAME;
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
    public Codec<RowAssignment> getResultCodec() {
        return RowAssignment.CODEC;
    }

    @Override
    public void fetchValues(SharedValues values, BuildJob job, Integer levelCount) {
        values.getLevels(job, levelCount);
    }

    @Override
    public Function<List<Integer>, RowAssignment> prepareTask(Workspace workspace, BuildJob job, Integer levelCount) {
        SampleStore.discardSamples(workspace);
        RunStore store = stores.getStore(workspace, job, levelCount);
        SourcePlan sources = workspace.getSources(job);
        return batch -> {
            // A run serves all its rows, so that of a chunk must have none from a row file that proves to be wrong.
            store.startBatch(job, batch.stream().filter(sources::isClustered).toList());
            return summarizeBatch(
                    store,
                    sources,
                    batch,
                    store.startBatch(job, batch).stream()
                            .map(Tasks::joinUnwrapped)
                            .toList());
        };
    }

    /** Few rows leave a row file, and they go to few shards. */
    @Override
    public void finishPass(Workspace workspace, BuildJob job, Integer levelCount, List<Integer> partitions) {
        if (!workspace.getSources(job).hasRowFiles()) {
            stores.getStore(workspace, job, levelCount).startMerges(partitions);
        }
    }

    private RowAssignment summarizeBatch(
            RunStore store, SourcePlan sources, List<Integer> batch, List<StoredRun> runs) {
        NodeStatistics clustered = NodeStatistics.EMPTY;
        NodeStatistics unclustered = NodeStatistics.EMPTY;
        InputChecksum checksum = InputChecksum.EMPTY;
        long readNanos = 0;
        for (int index = 0; index < batch.size(); index++) {
            StoredRun run = runs.get(index);
            NodeStatistics statistics = store.readStatistics(run, batch.get(index));
            if (sources.isClustered(batch.get(index))) {
                clustered = clustered.merge(statistics);
            } else {
                unclustered = unclustered.merge(statistics);
            }
            checksum = checksum.addChecksum(run.getMember(batch.get(index)).checksum());
            readNanos += run.readNanos() / run.members().size();
        }
        NodeStatistics total = clustered.merge(unclustered);
        long[] counts = Arrays.stream(clustered.listTreeNodeIds())
                .mapToLong(clustered::getRowCount)
                .sorted()
                .toArray();
        long clusteredRowCount = Arrays.stream(counts).sum();
        long minReportedCount = Math.max(
                clusteredRowCount / MIN_REPORTED_FRACTION_DENOMINATOR,
                counts.length > MAX_REPORTED_NODE_COUNT ? counts[counts.length - MAX_REPORTED_NODE_COUNT] : 0);
        WorkerSummary summary = new WorkerSummary(
                Occupancy.fromStatistics(batch, total, store.getOrder()),
                clustered.selectNodes(minReportedCount).toBytes(),
                clusteredRowCount,
                sources.countMaxRows(batch),
                readNanos);
        return new RowAssignment(total, checksum, new TreeMap<>(Map.of(node.getName(), summary)));
    }

    @Override
    public RowAssignment mergeResults(RowAssignment first, RowAssignment second) {
        return first.merge(second);
    }
}
