package org.gngtree.core.codes;

/** Receives the rows that {@link SegmentScanner} cannot exclude for one probe. */
public interface CandidateSink {
    /** Returns the largest squared distance of interest. It may be infinite and may shrink. A box probe ignores it. */
    double getLimit();

    /**
     * Receives a row whose reference squared distance is between the bounds, inclusive. For a box, {@code lowerBound} is 0,
     * and {@code upperBound} is 0 if the row is certainly inside and infinite otherwise.
     */
    void offerRow(int rowInSegment, double lowerBound, double upperBound);

    /** Returns a bit for each block of the segment, which is set if the block is to be scanned. It is called once per scan, which overwrites the result. */
    long[] getBlocks();

    /** Receives, for statistics, the number of rows that the boxes of their blocks did not exclude. */
    default void countScannedRows(int rowCount) {}

    /** Returns those bits of {@code rows} whose rows may be offered. Bit i stands for row {@code firstRow + i}, which is not decoded yet. */
    default long retainRows(int firstRow, long rows) {
        return rows;
    }

    /** Returns false if no row from {@code firstRow} below {@code endRow} is needed. A box scan asks before it decodes a block. */
    default boolean acceptsRows(int firstRow, int endRow) {
        return true;
    }
}
