package org.gngtree.core.shard;

import java.io.IOException;
import java.util.List;
import org.gngtree.core.data.RowBlock;

/** Supplies the attributes that {@link IndexWriter} stores with each subtree. */
@FunctionalInterface
public interface ColumnEncoder {
    ColumnEncoder NONE = (_, _, _) -> new SubtreeColumns(List.of(), 0);

    /**
     * Encodes the next subtree. Equal arguments must give equal bytes.
     *
     * @param rowOrder the indexes of {@code rows} in the order of the index
     * @param segmentEnds the position in {@code rowOrder} after each segment
     */
    SubtreeColumns encodeColumns(RowBlock rows, int[] rowOrder, int[] segmentEnds) throws IOException;
}
