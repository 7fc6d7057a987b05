package org.gngtree.cluster.build.shuffle;

import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gngtree.core.tree.NodeOrder;

/**
 * Where the rows of one worker's partitions belong. Its size does not grow with the number of subtrees.
 *
 * @param occupiedRanges a bit per range of subtree ranks that has rows; see {@link #getRangeIndex}
 * @param clusteredCounts the largest row counts in its row files, by tree node id
 * @param clusteredRowCount all live rows in its row files
 * @param readRowCount the rows that it has read in {@code readNanos} of one task slot's time
 */
record WorkerSummary(
        List<Integer> partitions,
        byte[] occupiedRanges,
        SortedMap<Integer, Long> clusteredCounts,
        long clusteredRowCount,
        long readRowCount,
        long readNanos) {
    private static final int MAX_RANGE_COUNT = 1 << 15;

    /** Returns the bit of {@code treeNodeId} in {@link #occupiedRanges}. */
    static int getRangeIndex(NodeOrder order, int treeNodeId) {
        return order.getRank(treeNodeId) / Math.ceilDiv(order.getRankCount(), MAX_RANGE_COUNT);
    }

    boolean isOccupied(int rangeIndex) {
        int byteIndex = rangeIndex / Byte.SIZE;
        return byteIndex < occupiedRanges.length && (occupiedRanges[byteIndex] >> (rangeIndex % Byte.SIZE) & 1) != 0;
    }

    WorkerSummary merge(WorkerSummary other) {
        BitSet ranges = BitSet.valueOf(occupiedRanges);
        ranges.or(BitSet.valueOf(other.occupiedRanges));
        SortedMap<Integer, Long> counts = new TreeMap<>(clusteredCounts);
        other.clusteredCounts.forEach((treeNodeId, rowCount) -> counts.merge(treeNodeId, rowCount, Long::sum));
        return new WorkerSummary(
                Stream.concat(partitions.stream(), other.partitions.stream()).toList(),
                ranges.toByteArray(),
                counts,
                clusteredRowCount + other.clusteredRowCount,
                readRowCount + other.readRowCount,
                readNanos + other.readNanos);
    }
}
