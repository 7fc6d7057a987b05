package org.gngtree.core.search;

import java.nio.ByteBuffer;

/** The work of a search so far. Not thread-safe. */
public final class SearchCounts {
    public static final int SERIALIZED_SIZE = 4 * Long.BYTES;

    private long filteredRowCount;
    private long comparedRowCount;
    private long readRowCount;
    private long readCount;

    /** Returns the rows in the leaves that no box or ball excluded. */
    public long getFilteredRowCount() {
        return filteredRowCount;
    }

    /** Returns the rows that passed all filters and were compared exactly. */
    public long getComparedRowCount() {
        return comparedRowCount;
    }

    /** Returns the rows read from files, including those between compared rows that shared a read. */
    public long getReadRowCount() {
        return readRowCount;
    }

    public long getReadCount() {
        return readCount;
    }

    public void addCounts(SearchCounts other) {
        filteredRowCount += other.filteredRowCount;
        comparedRowCount += other.comparedRowCount;
        readRowCount += other.readRowCount;
        readCount += other.readCount;
    }

    public void writeTo(ByteBuffer buffer) {
        buffer.putLong(filteredRowCount)
                .putLong(comparedRowCount)
                .putLong(readRowCount)
                .putLong(readCount);
    }

    public static SearchCounts readFrom(ByteBuffer buffer) {
        SearchCounts counts = new SearchCounts();
        counts.filteredRowCount = buffer.getLong();
        counts.comparedRowCount = buffer.getLong();
        counts.readRowCount = buffer.getLong();
        counts.readCount = buffer.getLong();
        return counts;
    }

    void countLeaf(int rowCount) {
        filteredRowCount += rowCount;
    }

    void countComparison() {
        comparedRowCount++;
    }

    void countRead(int rowCount) {
        readRowCount += rowCount;
        readCount++;
    }
}
