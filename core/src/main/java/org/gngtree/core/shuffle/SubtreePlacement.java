package org.gngtree.core.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker that builds each subtree: the one that has most of its rows, within a load limit. Subtrees and workers are numbered from
 * 0, the subtrees in depth-first order. See journal/subtree-placement.md.
 */
public final class SubtreePlacement {
    /** A worker gives subtrees away above this multiple of its share. */
    static final double MAX_LOAD_FACTOR = 1.03;

    /** With a smaller fraction of its rows on every worker, a subtree is placed with its neighbours instead. */
    private static final double MIN_LOCAL_FRACTION = 0.1;

    /** A move must reduce the rows above the load limits by this fraction of the rows that it moves. */
    private static final double MIN_BENEFIT_FRACTION = 0.1;

    /** The cost per row of a move that loses no local rows, since it still splits a region. */
    private static final double BASE_MOVE_COST = 0.125;

    private static final int NO_WORKER = -1;

    private final long[] rowCounts;
    private final double[] shares;
    private final List<Map<Integer, Long>> localCountsBySubtree = new ArrayList<>();
    private final int[] workerBySubtree;
    private final long[] loads;

    /** Creates a placement in which each worker's share of the rows is proportional to its element of {@code weights}. */
    public SubtreePlacement(long[] rowCounts, double[] weights) {
        double rowsPerWeight =
                Arrays.stream(rowCounts).sum() / Arrays.stream(weights).sum();
        this.rowCounts = rowCounts;
        shares = Arrays.stream(weights).map(weight -> weight * rowsPerWeight).toArray();
        workerBySubtree = new int[rowCounts.length];
        loads = new long[weights.length];
        Arrays.stream(rowCounts).forEach(_ -> localCountsBySubtree.add(new TreeMap<>()));
    }

    /** Records that {@code worker} has {@code rowCount} more rows of {@code subtree}. Small counts may be omitted. */
    public void addLocalRows(int subtree, int worker, long rowCount) {
        localCountsBySubtree.get(subtree).merge(worker, rowCount, Long::sum);
    }

    /**
     * Returns the worker of each subtree. Call it once.
     *
     * @param regionCount how many ranges of the subtrees without local rows each worker gets
     */
    public int[] placeSubtrees(int regionCount) {
        for (int subtree = 0; subtree < rowCounts.length; subtree++) {
            double minCount = MIN_LOCAL_FRACTION * rowCounts[subtree];
            int worker = localCountsBySubtree.get(subtree).entrySet().stream()
                    .filter(entry -> entry.getValue() >= minCount)
                    .max(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey)
                    .orElse(NO_WORKER);
            assignSubtree(subtree, worker);
        }
        fillRegions(regionCount);
        balanceLoads();
        return workerBySubtree;
    }

    private void assignSubtree(int subtree, int worker) {
        workerBySubtree[subtree] = worker;
        if (worker != NO_WORKER) {
            loads[worker] += rowCounts[subtree];
        }
    }

    /** Divides the subtrees without a worker into consecutive ranges, in proportion to the workers' spare capacity. */
    private void fillRegions(int regionCount) {
        double[] spareCounts = new double[loads.length];
        Arrays.setAll(spareCounts, worker -> Math.max(0, shares[worker] - loads[worker]));
        double unplacedCount =
                (double) Arrays.stream(rowCounts).sum() - Arrays.stream(loads).sum();
        double scale = unplacedCount / Arrays.stream(spareCounts).sum() / regionCount;
        int region = 0;
        double regionEnd = spareCounts[0] * scale;
        long firstRow = 0;
        for (int subtree = 0; subtree < rowCounts.length; subtree++) {
            if (workerBySubtree[subtree] == NO_WORKER) {
                while (firstRow + rowCounts[subtree] / 2.0 > regionEnd && region < regionCount * loads.length - 1) {
                    regionEnd += spareCounts[++region % loads.length] * scale;
                }
                assignSubtree(subtree, region % loads.length);
                firstRow += rowCounts[subtree];
            }
        }
    }

    /** Every move reduces the total of the rows above the load limits, so this ends. */
    private void balanceLoads() {
        List<Set<Integer>> subtreesByWorker = new ArrayList<>();
        NavigableSet<Integer> workersByExcess = new TreeSet<>(
                Comparator.<Integer>comparingDouble(this::computeExcess).thenComparing(Comparator.naturalOrder()));
        for (int worker = 0; worker < loads.length; worker++) {
            subtreesByWorker.add(new LinkedHashSet<>());
            workersByExcess.add(worker);
        }
        for (int subtree = 0; subtree < rowCounts.length; subtree++) {
            subtreesByWorker.get(workerBySubtree[subtree]).add(subtree);
        }
        while (workersByExcess.size() > 1 && computeExcess(workersByExcess.getLast()) > 0) {
            int source = workersByExcess.removeLast();
            Move move = findCheapestMove(source, subtreesByWorker.get(source), workersByExcess.getFirst());
            if (move != null) {
                workersByExcess.remove(move.target);
                loads[source] -= rowCounts[move.subtree];
                assignSubtree(move.subtree, move.target);
                subtreesByWorker.get(source).remove(move.subtree);
                subtreesByWorker.get(move.target).add(move.subtree);
                workersByExcess.addAll(List.of(source, move.target));
            }
        }
    }

    /** Returns the rows of {@code worker} above its load limit, which is negative below it. */
    private double computeExcess(int worker) {
        return loads[worker] - MAX_LOAD_FACTOR * shares[worker];
    }

    private @Nullable Move findCheapestMove(int source, Set<Integer> subtrees, int lightestWorker) {
        Move cheapest = null;
        for (int subtree : subtrees) {
            cheapest = selectCheaperMove(cheapest, subtree, source, lightestWorker);
            for (int target : localCountsBySubtree.get(subtree).keySet()) {
                cheapest = selectCheaperMove(cheapest, subtree, source, target);
            }
        }
        return cheapest;
    }

    private @Nullable Move selectCheaperMove(@Nullable Move cheapest, int subtree, int source, int target) {
        double rowCount = (double) rowCounts[subtree];
        double addedExcess = Math.clamp(computeExcess(target) + rowCount, 0, rowCount);
        double benefit = Math.min(rowCount, computeExcess(source)) - addedExcess;
        if (benefit <= MIN_BENEFIT_FRACTION * rowCount) {
            return cheapest;
        }
        Map<Integer, Long> localCounts = localCountsBySubtree.get(subtree);
        long lostCount = localCounts.getOrDefault(source, 0L) - localCounts.getOrDefault(target, 0L);
        double cost = (lostCount + BASE_MOVE_COST * rowCount) / benefit;
        return cheapest == null || cost < cheapest.cost ? new Move(subtree, target, cost) : cheapest;
    }

    /** {@code cost} is per row of excess load that the move removes. */
    private record Move(int subtree, int target, double cost) {}
}
