package org.gngtree.core.filter;

/** Excludes rows of a leaf from one query by their {@link LeafCodes}, and never excludes a matching row. Not thread-safe. */
public interface LeafFilter {
    /**
     * Clears the bits of rows that cannot match in {@code masks}, which holds one mask per code block.
     *
     * @param leaf a region that the query's own region test accepts at {@code limit}
     * @param limit the largest squared distance of a hit
     * @param codes an array from {@link LeafCodes#allocateCodes} with the leaf's codes at {@code offset}
     */
    void filterLeaf(Region leaf, double limit, byte[] codes, int offset, int rowCount, long[] masks);

    /** Measures the cell of a row in the last filtered leaf. See {@link LeafCodes#getCode} for the parameters. */
    CellDistance measureCell(byte[] codes, int offset, int stride);

    /**
     * The squared distances from a query to the cell that holds a row.
     *
     * @param lowerBound at most the reference distance of the row
     * @param centreDistance an estimate of that distance, which may be too low
     */
    record CellDistance(double lowerBound, double centreDistance) {}
}
