package org.gngtree.core.filter;

/** Excludes rows of a leaf from one query by their {@link LeafCodes}, and never excludes a matching row. Not thread-safe. */
public interface LeafFilter {
    /**
     * Clears the bits of rows that cannot match in {@code masks}, which holds one mask per code block.
     *
     * @param leaf a region that the query's own region test accepts at {@code limit}
     * @param limit the largest squared distance of a hit, which is finite
     * @param codes an array from {@link LeafCodes#allocateCodes} with the leaf's codes at {@code offset}
     */
    void filterLeaf(Region leaf, double limit, byte[] codes, int offset, int rowCount, long[] masks);
}
