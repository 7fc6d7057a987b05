package org.gngtree.cluster.storage;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Selects the other replicas of the shards that one worker builds for one version. The first of them is the shard's substitute, which
 * answers for it after the loss of the builder. Thread-safe. See journal/K1016-concentrated-substitutes.md.
 */
final class IndexCopysetSelector {
    /** A substitute is full at this multiple of an even share. With four copysets, a builder can thus avoid one of them entirely. */
    private static final double MAX_SHARE_FACTOR = 1.5;

    private final long meanRowCount;
    private final Map<String, Long> rowCountsBySubstitute = new HashMap<>();
    private int nextNumber;

    /** {@code meanRowCount} is the share of the mean worker in the version's rows. */
    IndexCopysetSelector(int firstNumber, long meanRowCount) {
        this.nextNumber = firstNumber;
        this.meanRowCount = meanRowCount;
    }

    /**
     * Returns the index of one of {@code orders}, and counts {@code rowCount} rows for its substitute. It prefers, in this order, a substitute
     * that is not full, few of {@code slowWorkers}, many of {@code baseReplicas}, and their substitute. Equal orders take turns.
     */
    synchronized int selectOrder(
            List<List<String>> orders, long rowCount, List<String> baseReplicas, List<String> slowWorkers) {
        if (orders.getFirst().isEmpty()) {
            return 0;
        }
        double maxRowCount = MAX_SHARE_FACTOR
                * meanRowCount
                / orders.stream().map(List::getFirst).distinct().count();
        Comparator<List<String>> preference = Comparator.<List<String>, Boolean>comparing(
                        order -> rowCountsBySubstitute.getOrDefault(order.getFirst(), 0L) > maxRowCount)
                .thenComparingLong(order -> countMatches(order, slowWorkers))
                .thenComparingLong(order -> -countMatches(order, baseReplicas))
                .thenComparing(order -> baseReplicas.indexOf(order.getFirst()) != 1);
        int firstNumber = Math.floorMod(nextNumber++, orders.size());
        int number = IntStream.range(firstNumber, firstNumber + orders.size())
                .mapToObj(index -> index % orders.size())
                .min(Comparator.comparing(orders::get, preference))
                .orElseThrow();
        rowCountsBySubstitute.merge(orders.get(number).getFirst(), rowCount, Long::sum);
        return number;
    }

    private static long countMatches(List<String> order, List<String> workers) {
        return order.stream().filter(workers::contains).count();
    }
}
