package org.gngtree.core.search;

import java.io.IOException;
import java.util.List;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.shard.ShardIndex;

/** The source of exact distances, which has no cell files by default. */
@FunctionalInterface
public interface RowStore extends CellStore {
    /** Returns, for each request, the result of {@link Query#measureRow} for each of its rows. */
    List<double[]> measureRows(List<RowRequest> requests) throws IOException;

    @Override
    default boolean filterRows(ShardIndex shard, BoxFilter filter) {
        return false;
    }
}
