package org.gngtree.cluster.build.workspace;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * The partitions of one pass that a worker has not started. Its own threads take batches from the head, and helpers from the tail. A batch
 * has at most a consumer's even share of the remaining rows, so all consumers end at about the same time. Not thread-safe.
 */
final class PartitionQueue {
    private final Deque<Integer> partitions;
    private final IntUnaryOperator rowCounts;
    private final long minBatchRowCount;
    private final long maxBatchRowCount;
    private long remainingRowCount;

    /** A batch has at least one partition, whatever the limits. {@code maxBatchRowCount} takes precedence over the minimum. */
    PartitionQueue(List<Integer> partitions, IntUnaryOperator rowCounts, long minBatchRowCount, long maxBatchRowCount) {
        this.partitions = new ArrayDeque<>(partitions);
        this.rowCounts = rowCounts;
        this.minBatchRowCount = Math.min(minBatchRowCount, maxBatchRowCount);
        this.maxBatchRowCount = maxBatchRowCount;
        this.remainingRowCount =
                partitions.stream().mapToLong(rowCounts::applyAsInt).sum();
    }

    long getRemainingRowCount() {
        return remainingRowCount;
    }

    /** Removes and returns a batch from the head, which is empty only if the queue is. */
    List<Integer> pollFirstBatch(int consumerCount) {
        return pollBatch(partitions.iterator(), consumerCount, _ -> true);
    }

    /** Removes and returns a batch of the last partitions that satisfy {@code isEligible}, in queue order. */
    List<Integer> pollLastBatch(int consumerCount, IntPredicate isEligible) {
        return List.copyOf(pollBatch(partitions.descendingIterator(), consumerCount, isEligible)
                .reversed());
    }

    void removeAll() {
        partitions.clear();
        remainingRowCount = 0;
    }

    private List<Integer> pollBatch(Iterator<Integer> candidates, int consumerCount, IntPredicate isEligible) {
        long freeRowCount = Math.clamp(remainingRowCount / consumerCount, minBatchRowCount, maxBatchRowCount);
        List<Integer> batch = new ArrayList<>();
        while (candidates.hasNext()) {
            int index = candidates.next();
            int rowCount = rowCounts.applyAsInt(index);
            if (!batch.isEmpty() && rowCount > freeRowCount) {
                break;
            }
            if (isEligible.test(index)) {
                candidates.remove();
                batch.add(index);
                freeRowCount -= rowCount;
                remainingRowCount -= rowCount;
            }
        }
        return batch;
    }
}
