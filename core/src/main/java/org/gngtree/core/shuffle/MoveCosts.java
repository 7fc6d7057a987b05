package org.gngtree.core.shuffle;

/** The processor time of a row that changes its worker, in multiples of that of building it locally. See journal/speed-placement.md. */
public final class MoveCosts {
    /** For the builder, which also receives the row and sends its replicas a whole code instead of a patch entry. */
    public static final double IMPORT_COST = 2;

    /** For the worker that reads, packs and sends the row. */
    public static final double EXPORT_COST = 0.6;

    private MoveCosts() {}

    /** Returns the cost of building {@code rowCount} rows on a worker that has {@code localRowCount} of them. */
    public static long computeBuildCost(long rowCount, long localRowCount) {
        return localRowCount + Math.round(IMPORT_COST * (rowCount - localRowCount));
    }
}
