package org.gngtree.core.search;

import java.nio.ByteBuffer;

/** The work of a search so far. Not thread-safe. */
public final class SearchCounts {
    public static final int SERIALIZED_SIZE = 5 * Long.BYTES;

    private long filteredRowCount;
    private long comparedRowCount;
    private long readRowCount;
    private long readCount;
    private long hitCount;

    /** Returns the rows that no test of a tree node excluded. */
    public long getFilteredRowCount() {
        return filteredRowCount;
    }

    /** Returns the rows that passed all filters, which include all hits. */
    public long getComparedRowCount() {
        return comparedRowCount;
    }

    /** Returns the rows whose values were used: measured by a {@link RowStore}, or decoded from the index. */
    public long getReadRowCount() {
        return readRowCount;
    }

    /** Returns the number of {@link RowRequest}s. */
    public long getReadCount() {
        return readCount;
    }

    /** Returns the hits that were certain when cancellation was last tested. A range query has at least as many. */
    public long getHitCount() {
        return hitCount;
    }

    public void addCounts(SearchCounts other) {
        hitCount += other.hitCount;
        filteredRowCount += other.filteredRowCount;
        comparedRowCount += other.comparedRowCount;
        readRowCount += other.readRowCount;
        readCount += other.readCount;
    }

    public void writeTo(ByteBuffer buffer) {
        buffer.putLong(filteredRowCount)
                .putLong(comparedRowCount)
                .putLong(readRowCount)
                .putLong(readCount)
                .putLong(hitCount);
    }

    public static SearchCounts readFrom(ByteBuffer buffer) {
        SearchCounts counts = new SearchCounts();
        counts.filteredRowCount = buffer.getLong();
        counts.comparedRowCount = buffer.getLong();
        counts.readRowCount = buffer.getLong();
        counts.readCount = buffer.getLong();
        counts.hitCount = buffer.getLong();
        return counts;
    }

    void setHitCount(int count) {
        hitCount = count;
    }

    void countFilteredRows(int rowCount) {
        filteredRowCount += rowCount;
    }

    void countDecodedRows(int rowCount) {
        readRowCount += rowCount;
    }

    void countComparison() {
        comparedRowCount++;
    }

    void countRead(int rowCount) {
        readRowCount += rowCount;
        readCount++;
    }
}
