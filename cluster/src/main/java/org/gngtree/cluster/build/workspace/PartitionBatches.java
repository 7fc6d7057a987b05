package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.membership.NodeContext;

/** Groups partitions into the batches that one task reads. */
public final class PartitionBatches {
    /** Lets faster workers take over some of a worker's batches, and all its threads end at about the same time. */
    private static final int MIN_BATCHES_PER_WORKER = 8;

    private PartitionBatches() {}

    /** Returns the row count of a batch on {@code workerCount} workers. A batch fits a sort slot of each. */
    static long chooseRowCount(NodeContext node, BuildInput input, long totalRowCount, int workerCount) {
        long maxRowCount = computeMaxRowCount(node, input);
        long minRowCount = Math.min(maxRowCount, node.settings().transferBytes() / input.estimateShuffleBytes(1));
        return Math.clamp(computeEvenRowCount(totalRowCount, workerCount), minRowCount, maxRowCount);
    }

    /** Like {@link #chooseRowCount}, without regard to memory. */
    static long computeEvenRowCount(long totalRowCount, int workerCount) {
        return Math.ceilDiv(totalRowCount, (long) Math.max(1, workerCount) * MIN_BATCHES_PER_WORKER);
    }

    private static long computeMaxRowCount(NodeContext node, BuildInput input) {
        return BuildSizing.computeMaxTaskBytes(node) / input.estimateShuffleBytes(1);
    }

    /** Cuts a batch from the leader into parts that fit a sort slot. */
    static List<List<Integer>> splitBatch(NodeContext node, Workspace workspace, BuildJob job, List<Integer> batch) {
        return cutBatches(
                workspace,
                job,
                batch,
                computeMaxRowCount(node, workspace.getInput()),
                BuildSizing.computeMaxTaskBytes(node));
    }

    /** Cuts the {@code partitions} that this worker reads alone. */
    public static List<List<Integer>> cutLocalBatches(
            NodeContext node, Workspace workspace, BuildJob job, List<Integer> partitions) {
        long rowCount = chooseRowCount(
                node, workspace.getInput(), workspace.getSources(job).countMaxRows(partitions), 1);
        return cutBatches(workspace, job, partitions, rowCount, BuildSizing.computeMaxTaskBytes(node));
    }

    /**
     * Cuts {@code partitions} into batches of at most {@code maxRowCount} rows and half a task of payloads, or of one partition. Only the holder of a
     * row file can measure its payloads, but the subtree row limit bounds those of any rows.
     */
    static List<List<Integer>> cutBatches(
            Workspace workspace, BuildJob job, List<Integer> partitions, long maxRowCount, long maxTaskBytes) {
        SourcePlan sources = workspace.getSources(job);
        double clusteredRowBytes = workspace.getRowSources().hasPayloads()
                ? maxTaskBytes / 2.0 / workspace.getInput().subtreeRowLimit()
                : 0;
        List<List<Integer>> batches = new ArrayList<>();
        long rowCount = 0;
        long byteCount = 0;
        for (int index : partitions) {
            long addedBytes = sources.isClustered(index)
                    ? (long) (clusteredRowBytes * sources.getMaxRowCount(index))
                    : workspace.getRowSources().estimateChunkPayloadBytes(sources.getChunkSliceIndex(index));
            if (batches.isEmpty()
                    || rowCount + sources.getMaxRowCount(index) > maxRowCount
                    || byteCount + addedBytes > maxTaskBytes / 2) {
                batches.add(new ArrayList<>());
                rowCount = 0;
                byteCount = 0;
            }
            batches.getLast().add(index);
            rowCount += sources.getMaxRowCount(index);
            byteCount += addedBytes;
        }
        return batches;
    }
}
