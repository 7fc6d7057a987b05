package org.gngtree.cluster.build.shuffle;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.tree.NodeOrder;

/**
 * The subtrees that have rows in some partitions. Its size does not grow with the number of subtrees.
 *
 * @param ranges a bit per range of subtree ranks that has rows; see {@link #getRangeIndex}
 */
record Occupancy(List<Integer> partitions, byte[] ranges) {
    private static final int MAX_RANGE_COUNT = 1 << 15;

    /** {@code statistics} are those of {@code partitions}. */
    static Occupancy fromStatistics(List<Integer> partitions, NodeStatistics statistics, NodeOrder order) {
        BitSet ranges = new BitSet();
        for (int treeNodeId : statistics.listTreeNodeIds()) {
            ranges.set(getRangeIndex(order, treeNodeId));
        }
        return new Occupancy(partitions, ranges.toByteArray());
    }

    /** Returns the bit of {@code treeNodeId} in {@link #ranges}. */
    static int getRangeIndex(NodeOrder order, int treeNodeId) {
        return order.getRank(treeNodeId) / Math.ceilDiv(order.getRankCount(), MAX_RANGE_COUNT);
    }

    boolean isAnyOccupied(int[] rangeIndexes) {
        for (int rangeIndex : rangeIndexes) {
            int byteIndex = rangeIndex / Byte.SIZE;
            if (byteIndex < ranges.length && (ranges[byteIndex] >> (rangeIndex % Byte.SIZE) & 1) != 0) {
                return true;
            }
        }
        return false;
    }

    Occupancy merge(Occupancy other) {
        BitSet merged = BitSet.valueOf(ranges);
        merged.or(BitSet.valueOf(other.ranges));
        return new Occupancy(
                Stream.concat(partitions.stream(), other.partitions.stream()).toList(), merged.toByteArray());
    }
}
