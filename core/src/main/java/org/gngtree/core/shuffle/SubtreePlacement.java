package org.gngtree.core.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker that builds each subtree: the one that has most of its rows, within a load limit. Subtrees and workers are numbered from
 * 0, the subtrees in their {@link SubtreeOrder}. A load is in the unit of {@link MoveCosts}. See journal/subtree-placement.md and journal/speed-placement.md.
 */
public final class SubtreePlacement {
    /** An overloaded worker gives subtrees away down to this multiple of its share, and the others take them up to it. */
    static final double MAX_LOAD_FACTOR = 1.03;

    /** A worker is overloaded once its excess is above this fraction of its local rows. Less is within the noise of the speeds, and not worth a move. */
    private static final double MIN_EXCESS_FRACTION = 0.1;

    /** With a smaller fraction of its rows on every worker, a subtree is placed with its neighbours instead. */
    private static final double MIN_LOCAL_FRACTION = 0.1;

    /** A move must reduce the load above the limits by this fraction of the rows that it moves. */
    private static final double MIN_BENEFIT_FRACTION = 0.1;

    /** The further cost per row of a move to a worker that has no adjacent subtree, since queries then call one more worker. */
    private static final double SPLIT_COST = 1;

    private static final int NO_WORKER = -1;

    private final long[] rowCounts;
    private final double[] weights;
    private final double loadLimit;
    private final double[] shares;
    private final List<Map<Integer, Long>> localCountsBySubtree = new ArrayList<>();
    private final int[] workerBySubtree;
    private final long[] loads;
    private double meanLoad;

    /**
     * Creates a placement in which each worker's share of the load is proportional to its element of {@code weights}.
     *
     * @param loadLimit see {@link WorkerShares#computeLoadLimit}
     */
    public SubtreePlacement(long[] rowCounts, double[] weights, double loadLimit) {
        this.rowCounts = rowCounts;
        this.weights = weights;
        this.loadLimit = loadLimit;
        shares = new double[weights.length];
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
        long totalLoad = 0;
        for (int subtree = 0; subtree < rowCounts.length; subtree++) {
            double minCount = MIN_LOCAL_FRACTION * rowCounts[subtree];
            int worker = localCountsBySubtree.get(subtree).entrySet().stream()
                    .filter(entry -> entry.getValue() >= minCount)
                    .max(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey)
                    .orElse(NO_WORKER);
            assignSubtree(subtree, worker);
            totalLoad += computeCost(subtree, worker);
        }
        double loadPerWeight = totalLoad / Arrays.stream(weights).sum();
        Arrays.setAll(shares, worker -> weights[worker] * loadPerWeight);
        meanLoad = (double) totalLoad / weights.length;
        fillRegions(regionCount, totalLoad - Arrays.stream(loads).sum());
        balanceLoads(this::isOverloaded, _ -> true);
        // The others can all stay within the tolerance although a new or emptied worker has few rows.
        Set<Integer> underloadedWorkers = IntStream.range(0, loads.length)
                .filter(worker -> loads[worker] * (MAX_LOAD_FACTOR + MIN_EXCESS_FRACTION) < shares[worker])
                .boxed()
                .collect(Collectors.toSet());
        balanceLoads((worker, _) -> computeExcess(worker) > 0, underloadedWorkers::contains);
        return workerBySubtree;
    }

    private void assignSubtree(int subtree, int worker) {
        workerBySubtree[subtree] = worker;
        if (worker != NO_WORKER) {
            loads[worker] += computeCost(subtree, worker);
        }
    }

    private long computeCost(int subtree, int worker) {
        return MoveCosts.computeBuildCost(rowCounts[subtree], getLocalCount(subtree, worker));
    }

    private long getLocalCount(int subtree, int worker) {
        return localCountsBySubtree.get(subtree).getOrDefault(worker, 0L);
    }

    /** Divides the subtrees without a worker into consecutive ranges, in proportion to the workers' spare capacity. */
    private void fillRegions(int regionCount, long unplacedLoad) {
        double[] spareLoads = new double[loads.length];
        Arrays.setAll(spareLoads, worker -> Math.max(0, shares[worker] - loads[worker]));
        double scale = unplacedLoad / Arrays.stream(spareLoads).sum() / regionCount;
        int region = 0;
        double regionEnd = spareLoads[0] * scale;
        long placedLoad = 0;
        for (int subtree = 0; subtree < rowCounts.length; subtree++) {
            if (workerBySubtree[subtree] == NO_WORKER) {
                long cost = computeCost(subtree, NO_WORKER);
                while (placedLoad + cost / 2.0 > regionEnd && region < regionCount * loads.length - 1) {
                    regionEnd += spareLoads[++region % loads.length] * scale;
                }
                assignSubtree(subtree, region % loads.length);
                placedLoad += cost;
            }
        }
    }

    /**
     * Relieves the workers that match {@code isSource} with their subtrees, always the one that would end last. Every move reduces the total
     * load above the limits, so this ends.
     */
    private void balanceLoads(BiPredicate<Integer, Set<Integer>> isSource, IntPredicate isTarget) {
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
        Queue<Integer> sources =
                new PriorityQueue<>(Comparator.comparingDouble(worker -> shares[worker] / loads[worker]));
        workersByExcess.stream()
                .filter(worker -> isSource.test(worker, subtreesByWorker.get(worker)))
                .forEach(sources::add);
        workersByExcess.removeAll(Set.copyOf(sources));
        workersByExcess.removeIf(worker -> !isTarget.test(worker));
        while (!sources.isEmpty() && !workersByExcess.isEmpty()) {
            int source = sources.remove();
            Move move = findCheapestMove(source, subtreesByWorker.get(source), workersByExcess.getFirst(), isTarget);
            if (move != null) {
                boolean isReceiver = workersByExcess.remove(move.target);
                sources.remove(move.target);
                loads[source] -= computeCost(move.subtree, source);
                assignSubtree(move.subtree, move.target);
                subtreesByWorker.get(source).remove(move.subtree);
                subtreesByWorker.get(move.target).add(move.subtree);
                (isReceiver ? workersByExcess : sources).add(move.target);
                if (computeExcess(source) > 0) {
                    sources.add(source);
                } else if (isTarget.test(source)) {
                    workersByExcess.add(source);
                }
            }
        }
    }

    private boolean isOverloaded(int worker, Set<Integer> subtrees) {
        long localCount = subtrees.stream()
                .mapToLong(subtree -> getLocalCount(subtree, worker))
                .sum();
        return computeExcess(worker) > MIN_EXCESS_FRACTION * localCount || loads[worker] > loadLimit * meanLoad;
    }

    /** Returns the load of {@code worker} above its limit, which is negative below it. */
    private double computeExcess(int worker) {
        return loads[worker] - MAX_LOAD_FACTOR * shares[worker];
    }

    private @Nullable Move findCheapestMove(
            int source, Set<Integer> subtrees, int lightestWorker, IntPredicate isTarget) {
        Move cheapest = null;
        for (int subtree : subtrees) {
            cheapest = selectCheaperMove(cheapest, subtree, source, lightestWorker, isTarget);
            for (int target : localCountsBySubtree.get(subtree).keySet()) {
                cheapest = selectCheaperMove(cheapest, subtree, source, target, isTarget);
            }
            cheapest = selectCheaperMove(cheapest, subtree, source, getWorker(subtree - 1), isTarget);
            cheapest = selectCheaperMove(cheapest, subtree, source, getWorker(subtree + 1), isTarget);
        }
        return cheapest;
    }

    private int getWorker(int subtree) {
        return workerBySubtree[Math.clamp(subtree, 0, rowCounts.length - 1)];
    }

    private @Nullable Move selectCheaperMove(
            @Nullable Move cheapest, int subtree, int source, int target, IntPredicate isTarget) {
        if (target == source || !isTarget.test(target)) {
            return cheapest;
        }
        double sourceCost = (double) computeCost(subtree, source);
        double targetCost = (double) computeCost(subtree, target);
        double addedExcess = Math.clamp(computeExcess(target) + targetCost, 0, targetCost);
        double benefit = Math.min(sourceCost, computeExcess(source)) - addedExcess * sourceCost / targetCost;
        if (benefit <= MIN_BENEFIT_FRACTION * sourceCost) {
            return cheapest;
        }
        boolean isAdjacent = getWorker(subtree - 1) == target || getWorker(subtree + 1) == target;
        double cost = (targetCost - sourceCost + (isAdjacent ? 0 : SPLIT_COST * rowCounts[subtree])) / benefit;
        return cheapest == null || cost < cheapest.cost ? new Move(subtree, target, cost) : cheapest;
    }

    /** {@code cost} is per unit of excess load that the move removes. */
    private record Move(int subtree, int target, double cost) {}
}
