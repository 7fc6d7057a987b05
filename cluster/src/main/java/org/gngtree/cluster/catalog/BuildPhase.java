package org.gngtree.cluster.catalog;

import java.util.Locale;

/** The phases of an unfinished build in their order, each with its range of the progress scale. */
public enum BuildPhase {
    QUEUED(0, 0),
    SCAN(0, 0.04),
    TRAIN(0.04, 0.2),
    PARTITION(0.2, 0.25),
    SHARDS(0.25, 0.96),
    COMMIT(0.96, 0.99),
    ACTIVATE(0.99, 0.999);

    private final double start;
    private final double end;

    BuildPhase(double start, double end) {
        this.start = start;
        this.end = end;
    }

    public static BuildPhase fromName(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the progress of a build that has done {@code phaseFraction} of this phase. */
    public double getProgress(double phaseFraction) {
        return start + phaseFraction * (end - start);
    }
}
