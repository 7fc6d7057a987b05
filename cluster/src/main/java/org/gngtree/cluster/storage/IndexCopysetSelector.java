package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Selects the other replicas of the shards that one worker builds for one version. The first of them is the shard's substitute, which
 * answers for it after the loss of the builder. Thread-safe. See journal/K1016-concentrated-substitutes.md and journal/shared-copysets.md.
 */
final class IndexCopysetSelector {
    /** The substitutes together have room for the shards of this many further copysets, so that a builder can avoid one entirely. */
    private static final double SPARE_COPYSET_COUNT = 2;

    /** After the loss of two workers of a copyset, the third answers for the shards of both. More copysets make the loss of all three likelier. */
    private static final int SHARDS_PER_COPYSET = 3;

    private static final int MIN_COPYSET_COUNT = 4;

    private final long meanRowCount;
    private final long copysetCount;
    private final Map<String, Long> rowCountsBySubstitute = new HashMap<>();
    private int nextNumber;

    /** {@code meanRowCount} is the share of the mean worker in the version's rows, and {@code shardRowCount} the target size of a shard. */
    IndexCopysetSelector(int firstNumber, long meanRowCount, long shardRowCount) {
        this.nextNumber = firstNumber;
        this.meanRowCount = meanRowCount;
        copysetCount =
                Math.max(MIN_COPYSET_COUNT, Math.round((double) meanRowCount / shardRowCount / SHARDS_PER_COPYSET));
    }

    /**
     * Returns the index of one of {@code orders}, which has all copysets and then their reversals, and counts {@code rowCount} rows for its substitute. It prefers, in this order, a substitute
     * that is not full, few of {@code slowWorkers}, many of {@code baseReplicas}, and their substitute. Equal orders take turns.
     */
    synchronized int selectOrder(
            List<List<String>> orders, long rowCount, List<String> baseReplicas, List<String> slowWorkers) {
        if (orders.getFirst().isEmpty()) {
            return 0;
        }
        List<Integer> numbers = IntStream.range(0, orders.size())
                .filter(number -> number % (orders.size() / 2) < copysetCount)
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        double maxRowCount = (1 + SPARE_COPYSET_COUNT / (numbers.size() / 2.0))
                * meanRowCount
                / numbers.stream()
                        .map(number -> orders.get(number).getFirst())
                        .distinct()
                        .count();
        Comparator<List<String>> preference = Comparator.<List<String>, Boolean>comparing(
                        order -> rowCountsBySubstitute.getOrDefault(order.getFirst(), 0L) > maxRowCount)
                .thenComparingLong(order -> countMatches(order, slowWorkers))
                .thenComparingLong(order -> -countMatches(order, baseReplicas))
                .thenComparing(order -> baseReplicas.indexOf(order.getFirst()) != 1);
        Collections.rotate(numbers, -Math.floorMod(nextNumber++, numbers.size()));
        int number = Collections.min(numbers, Comparator.comparing(orders::get, preference));
        rowCountsBySubstitute.merge(orders.get(number).getFirst(), rowCount, Long::sum);
        return number;
    }

    private static long countMatches(List<String> order, List<String> workers) {
        return order.stream().filter(workers::contains).count();
    }
}
