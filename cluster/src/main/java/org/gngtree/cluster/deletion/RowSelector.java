package org.gngtree.cluster.deletion;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.edit.IdSet;

/** Selects the rows of one deletion. It is asked again if another command has changed one of their chunks. */
@FunctionalInterface
interface RowSelector {
    /** Returns the selected rows of {@code chunks}. They may include deleted ones. */
    List<RowMatcher.Selection> selectRows(Catalog catalog, Dataset dataset, List<Chunk> chunks);

    static RowSelector fromIds(IdSet ids) {
        return (_, _, chunks) -> chunks.stream()
                .flatMap(chunk -> Stream.of(ids.listIds(chunk.firstId(), chunk.getLastId()))
                        .filter(chunkIds -> chunkIds.length > 0)
                        .map(chunkIds -> new RowMatcher.Selection(
                                chunk, IdSet.fromIds(chunkIds).toBytes())))
                .toList();
    }
}
