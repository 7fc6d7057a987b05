package org.gngtree.cluster.build.shuffle;

import org.gngtree.core.shuffle.NodeStatistics;

/**
 * Where the rows of one worker's partitions belong.
 *
 * @param encodedCounts the {@link NodeStatistics} of the subtrees with many rows in its row files, which an aggregator passes on undecoded
 * @param clusteredRowCount all live rows in its row files
 * @param readRowCount the rows that it has read in {@code readNanos} of one task slot's time
 */
record WorkerSummary(
        Occupancy occupancy, byte[] encodedCounts, long clusteredRowCount, long readRowCount, long readNanos) {
    NodeStatistics decodeCounts() {
        return NodeStatistics.fromBytes(encodedCounts);
    }

    WorkerSummary merge(WorkerSummary other) {
        return new WorkerSummary(
                occupancy.merge(other.occupancy),
                decodeCounts().merge(other.decodeCounts()).toBytes(),
                clusteredRowCount + other.clusteredRowCount,
                readRowCount + other.readRowCount,
                readNanos + other.readNanos);
    }
}
