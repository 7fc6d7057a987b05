package org.gngtree.core.data;

import java.io.IOException;

/** Reads consecutive rows of one shard: from its row file by row index, or from the input chunks by id. */
@FunctionalInterface
public interface RowReader {
    /**
     * Returns a new block with the rows from row index {@code firstRow} on, in index order.
     *
     * @param ids the ids of these rows, from the shard's index
     */
    RowBlock readRows(int firstRow, long[] ids) throws IOException;
}
