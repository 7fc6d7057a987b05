package org.gngtree.core.data;

import java.io.IOException;
import java.util.List;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.PayloadEncoder;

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

    /** Returns the columns of the rows' payloads; see {@link PayloadEncoder}. By default, rows have none. */
    default List<ColumnSelector> listColumns() {
        return List.of();
    }

    /** Returns the approximate size of a row's labels and attributes, as {@link AttributeColumn#countBytes} counts them. */
    default long estimateColumnBytesPerRow() throws IOException {
        return 0;
    }

    /** Passes all rows in id order, in new blocks of at most {@code maxBlockRowCount} rows that the consumer owns. */
    void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException;

    /** Receives consecutive blocks. */
    @FunctionalInterface
    interface BlockConsumer {
        void acceptBlock(RowBlock block) throws IOException;
    }
}
