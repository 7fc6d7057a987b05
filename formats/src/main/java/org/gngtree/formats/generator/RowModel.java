package org.gngtree.formats.generator;

/** The immutable parameters of one distribution. */
interface RowModel {
    /**
     * Draws one row.
     *
     * @param quantile in [0, 1); selects the cluster, and a greater quantile never selects an earlier cluster
     * @param deviationScale multiplies the row's distance from the centre of its cluster
     * @param row receives the result; its length is the dimension
     * @param scratch an array as long as {@code row}
     */
    void drawRow(RandomSequence random, double quantile, float deviationScale, float[] row, float[] scratch);
}
