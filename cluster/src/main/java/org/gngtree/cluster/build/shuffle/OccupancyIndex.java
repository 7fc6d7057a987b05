package org.gngtree.cluster.build.shuffle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.tree.NodeOrder;

/** Finds the partitions that a pull can omit, in a time that grows with the workers and not with their partitions. Immutable. */
public final class OccupancyIndex {
    private final NodeOrder order;
    private final List<Entry> entries;

    public OccupancyIndex(RowAssignment assignment, NodeOrder order) {
        this.order = order;
        entries = assignment.getWorkers().values().stream()
                .map(WorkerSummary::occupancy)
                .map(occupancy -> new Entry(occupancy, listRunBounds(occupancy.partitions())))
                .toList();
    }

    /** Returns partitions that have no row of {@code treeNodeIds}. */
    public BitSet findEmptyPartitions(int[] treeNodeIds) {
        int[] rangeIndexes = Arrays.stream(treeNodeIds)
                .map(treeNodeId -> Occupancy.getRangeIndex(order, treeNodeId))
                .toArray();
        BitSet partitions = new BitSet();
        for (Entry entry : entries) {
            if (!entry.occupancy.isAnyOccupied(rangeIndexes)) {
                for (int index = 0; index < entry.runBounds.length; index += 2) {
                    partitions.set(entry.runBounds[index], entry.runBounds[index + 1]);
                }
            }
        }
        return partitions;
    }

    private static int[] listRunBounds(List<Integer> partitions) {
        BitSet members = new BitSet();
        partitions.forEach(members::set);
        IntStream.Builder bounds = IntStream.builder();
        for (int start = members.nextSetBit(0); start >= 0; ) {
            int end = members.nextClearBit(start);
            bounds.add(start).add(end);
            start = members.nextSetBit(end);
        }
        return bounds.build().toArray();
    }

    /** {@code runBounds} has the first index and the end of each run of consecutive partitions. A worker's row files form few runs. */
    private record Entry(Occupancy occupancy, int[] runBounds) {}
}
