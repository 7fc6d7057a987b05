package org.gngtree.core.tree;

/** The size of a tree node that has {@code sampledRowCount} rows in a uniform sample. */
public record RowCountEstimate(int sampledRowCount, double rowsPerSampledRow) {
    /** The square root of a Poisson count has a standard deviation of 1/2, so this is a margin of four deviations. */
    private static final double SQUARE_ROOT_MARGIN = 2;

    /** Returns a size that the sample of {@code expectedCount} rows on average rarely exceeds. */
    static double addMargin(double expectedCount) {
        double root = Math.sqrt(expectedCount) + SQUARE_ROOT_MARGIN;
        return root * root;
    }

    double getMean() {
        return sampledRowCount * rowsPerSampledRow;
    }

    double getUpperBound() {
        return addMargin(sampledRowCount) * rowsPerSampledRow;
    }

    double getLowerBound() {
        double root = Math.max(0, Math.sqrt(sampledRowCount) - SQUARE_ROOT_MARGIN);
        return root * root * rowsPerSampledRow;
    }
}
