package org.gngtree.core.search;

/** Decides whether an optional pruning test of one query still pays for its cache misses. Not thread-safe. */
final class PruningBudget {
    /** So many tests run before any has excluded a node, and so many more for each that has. */
    private static final int INITIAL_CREDIT = 8;

    private static final int CREDIT_PER_EXCLUSION = 8;

    /** Without credit, one in this many tests runs. */
    private static final int SAMPLE_INTERVAL = 16;

    private long credit = INITIAL_CREDIT;
    private long skippedCount;

    boolean shouldTest() {
        if (credit > 0) {
            credit--;
            return true;
        }
        return ++skippedCount % SAMPLE_INTERVAL == 0;
    }

    void countExclusion() {
        credit += CREDIT_PER_EXCLUSION;
    }
}
