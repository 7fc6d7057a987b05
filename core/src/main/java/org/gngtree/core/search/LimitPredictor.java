package org.gngtree.core.search;

import org.gngtree.core.filter.LeafFilter;

/**
 * Predicts the distance of the k-th hit from the cells of candidates, before any row is read. The prediction is usually a
 * few percent too high, but it can be too low, so the search must check it against the distances that it reads.
 */
final class LimitPredictor {
    /**
     * The margins of an estimate, as fractions of its excess over the lower bound. One estimate has a deviation of about a
     * tenth of that excess at 64 dimensions, and the k-th smallest estimate of about 1/sqrt(k) times as much.
     */
    private static final double BIAS_MARGIN = 0.04;

    private static final double DEVIATION_MARGIN = 0.4;

    /** Covers the rounding of an estimate whose cell has no extent. */
    private static final double ROUND_UP = 1 + 0x1p-10;

    private final HitHeap estimates = new HitHeap(true);
    private final int k;
    private final double margin;
    private double limit = Double.POSITIVE_INFINITY;

    LimitPredictor(int k) {
        this.k = k;
        margin = BIAS_MARGIN + DEVIATION_MARGIN / Math.sqrt(k);
    }

    void addCandidate(LeafFilter.CellDistance cell) {
        double estimate = (cell.centreDistance() + margin * (cell.centreDistance() - cell.lowerBound())) * ROUND_UP;
        if (estimates.getSize() < k) {
            estimates.addHit(0, estimate);
        } else if (estimate < limit) {
            estimates.replaceMax(0, estimate);
        }
        if (estimates.getSize() == k) {
            limit = estimates.getMaxDistance();
        }
    }

    /** Returns the predicted squared distance, which is infinite before the k-th candidate and never increases. */
    double getLimit() {
        return limit;
    }
}
