package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.gngtree.cluster.membership.NodeContext;

/** Groups partitions into the batches that one task reads. */
final class PartitionBatches {
    /** Lets faster workers take over some of a worker's batches, and all its threads end at about the same time. */
    private static final int MIN_BATCHES_PER_WORKER = 8;

    private PartitionBatches() {}

    /** Returns the row count of a batch on {@code workerCount} workers. A batch fits a sort slot of each. */
    static long chooseRowCount(NodeContext node, BuildInput input, long totalRowCount, int workerCount) {
        long maxRowCount = BuildSizing.computeMaxTaskBytes(node) / input.estimateShuffleBytes(1);
        long minRowCount = Math.min(maxRowCount, node.settings().transferBytes() / input.estimateShuffleBytes(1));
        return Math.clamp(
                Math.ceilDiv(totalRowCount, (long) Math.max(1, workerCount) * MIN_BATCHES_PER_WORKER),
                minRowCount,
                maxRowCount);
    }

    /** Cuts {@code partitions} into batches of at most {@code maxRowCount} rows, or of one partition. */
    static List<List<Integer>> cutBatches(List<Integer> partitions, IntUnaryOperator rowCounts, long maxRowCount) {
        List<List<Integer>> batches = new ArrayList<>();
        long rowCount = 0;
        for (int index : partitions) {
            if (batches.isEmpty() || rowCount + rowCounts.applyAsInt(index) > maxRowCount) {
                batches.add(new ArrayList<>());
                rowCount = 0;
            }
            batches.getLast().add(index);
            rowCount += rowCounts.applyAsInt(index);
        }
        return batches;
    }
}
