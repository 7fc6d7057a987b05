package org.gngtree.core.data;

import java.io.IOException;

/** Input rows that can be read repeatedly. Ids ascend and may have gaps, and every value is finite. */
public interface RowSource {
    int getDimension();

    long getRowCount();

    /** Returns the id of the first row. By default, ids are row numbers from 0. */
    default long getFirstId() {
        return 0;
    }

    /** Returns the id of the last row, or -1 if there is none. */
    default long getLastId() {
        return getRowCount() - 1;
    }

    /** Passes all rows in id order, in new blocks of at most {@code maxBlockRowCount} rows that the consumer owns. */
    void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException;

    /** Receives consecutive blocks. */
    @FunctionalInterface
    interface BlockConsumer {
        void acceptBlock(RowBlock block) throws IOException;
    }
}
