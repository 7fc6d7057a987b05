package org.gngtree.core.data;

import java.io.IOException;

/** Input rows that can be read repeatedly. Ids are row numbers from 0, and every value is finite. */
public interface RowSource {
    int getDimension();

    long getRowCount();

    /** Passes all rows in id order, in new blocks of at most {@code maxBlockRowCount} rows that the consumer owns. */
    void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException;

    /** Receives consecutive blocks. */
    @FunctionalInterface
    interface BlockConsumer {
        void acceptBlock(RowBlock block) throws IOException;
    }
}
