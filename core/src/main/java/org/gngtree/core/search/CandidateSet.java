package org.gngtree.core.search;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The hits of one task so far, and the candidates: rows whose distance bounds do not exclude them. Not thread-safe.
 *
 * <p>A second collector receives every row at its upper bound. No row that sorts after that collector's last hit can be in
 * the answer, so it limits the search before any row is measured.
 */
final class CandidateSet {
    private static final int MIN_PRUNING_SIZE = 256;

    private final ScopedQuery task;
    private final int capacity;
    private final boolean isKnn;
    private final HitCollector hits;

    /** Null for a large page, which would double its memory. */
    private final @Nullable HitCollector upperBounds;

    private CandidateList candidates = new CandidateList();
    private int pruningSize = MIN_PRUNING_SIZE;

    /** The candidates beyond the capacity, without bounds. They are in one shard, because a task then pauses. */
    private final BitSet overflowRows = new BitSet(0);

    private int overflowShard;
    private long certainHitCount;
    private double limit;
    private boolean isFirstRound = true;

    /** @param capacity the most candidates of one round; at least twice {@code k} */
    CandidateSet(ScopedQuery task, int capacity) {
        this.task = task;
        this.capacity = capacity;
        isKnn = task.query() instanceof Query.Knn;
        hits = new HitCollector(task.query(), task.bound());
        upperBounds = task.query().getMaxHitCount() <= capacity ? new HitCollector(task.query(), task.bound()) : null;
        updateLimit();
    }

    /** Returns the squared distance above which no row is a hit. It never increases. */
    double getLimit() {
        return limit;
    }

    private void updateLimit() {
        limit = upperBounds == null
                ? hits.getDistanceLimit()
                : Math.min(hits.getDistanceLimit(), upperBounds.getDistanceLimit());
    }

    /** Returns whether a row that has not been added, with an id in the inclusive range, can be a hit. */
    boolean canAccept(long minId, long maxId, double lowerBound) {
        if (isKnn && lowerBound != limit) {
            return lowerBound < limit;
        }
        return hits.canAccept(minId, maxId, lowerBound)
                && (upperBounds == null || upperBounds.canAccept(minId, maxId, lowerBound));
    }

    /** Adds a row whose distance is known without a measurement. */
    void addExactRow(long id, double distance) {
        hits.offerHit(id, distance);
        offerUpperBound(id, distance);
    }

    void addCandidate(Candidate candidate) {
        offerUpperBound(candidate.id, candidate.upperBound);
        if (candidates.getSize() >= pruningSize && !isFull()) {
            removeExcludedCandidates();
            pruningSize = Math.clamp(2L * candidates.getSize(), MIN_PRUNING_SIZE, capacity);
            if (candidates.getSize() > capacity - capacity / 4) {
                overflowShard = candidate.shard;
                overflowRows.set(candidate.row);
            }
        }
        if (isFull()) {
            overflowRows.set(candidate.row);
        } else {
            candidates.addCandidate(
                    candidate.shard, candidate.row, candidate.id, candidate.lowerBound, candidate.upperBound);
        }
    }

    /** Returns whether candidates must be measured before another segment is scanned. */
    boolean isFull() {
        return !overflowRows.isEmpty();
    }

    /**
     * Removes and returns the candidates to measure next, or none if no candidate is left. The first round
     * of a kNN query has only the most promising {@code k}, whose distances exclude most others.
     */
    CandidateList takeCandidates() {
        removeExcludedCandidates();
        restoreOverflowRows();
        CandidateList taken = candidates;
        if (isFirstRound && task.query() instanceof Query.Knn knn && candidates.getSize() > 2 * knn.k()) {
            taken = takeNearest(knn.k());
        } else {
            candidates = new CandidateList();
        }
        isFirstRound = false;
        return taken;
    }

    /** Removes and returns the {@code count} candidates with the smallest estimates. */
    private CandidateList takeNearest(int count) {
        double[] estimates = new double[candidates.getSize()];
        Arrays.setAll(estimates, candidates::computeEstimate);
        Arrays.sort(estimates);
        double maxEstimate = estimates[count - 1];

        CandidateList taken = new CandidateList();
        candidates.retainCandidates(index -> !tryTake(index, taken, candidates.computeEstimate(index) < maxEstimate));
        candidates.retainCandidates(index ->
                !tryTake(index, taken, taken.getSize() < count && candidates.computeEstimate(index) == maxEstimate));
        return taken;
    }

    private boolean tryTake(int index, CandidateList taken, boolean isSelected) {
        if (isSelected) {
            taken.copyCandidate(candidates, index);
        }
        return isSelected;
    }

    /** Adds the distance of a result of {@link #takeCandidates}. */
    void addMeasurement(long id, double distance) {
        hits.offerHit(id, distance);
        updateLimit();
    }

    /** Returns at most the size of the answer. It counts the candidates whose upper bound is within the limit. */
    int getHitCount() {
        return Math.clamp(certainHitCount, hits.getHitCount(), task.query().getMaxHitCount());
    }

    Hits toHits() {
        return hits.toHits();
    }

    private void offerUpperBound(long id, double upperBound) {
        certainHitCount += upperBound <= hits.getDistanceLimit() ? 1 : 0;
        if (upperBounds != null) {
            upperBounds.offerHit(id, upperBound);
        }
        updateLimit();
    }

    private void removeExcludedCandidates() {
        candidates.retainCandidates(index -> isCandidate(candidates.getId(index), candidates.getLowerBound(index)));
    }

    private void restoreOverflowRows() {
        for (int row = overflowRows.nextSetBit(0);
                row >= 0 && candidates.getSize() < capacity;
                row = overflowRows.nextSetBit(row)) {
            overflowRows.clear(row);
            long id = task.shards().get(overflowShard).getId(row);
            if (isCandidate(id, 0)) {
                candidates.addCandidate(overflowShard, row, id, 0, Double.POSITIVE_INFINITY);
            }
        }
    }

    /** An added row may itself be the last of {@link #upperBounds}, so it is tested with the preceding id. */
    private boolean isCandidate(long id, double lowerBound) {
        return canAccept(id - 1, id, lowerBound);
    }

    /** @param shard an index into the task's shards */
    record Candidate(int shard, int row, long id, double lowerBound, double upperBound) {}
}
