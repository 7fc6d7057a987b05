package org.gngtree.cluster.catalog;

import java.util.SortedMap;
import org.pcollections.TreePMap;

/** An import. {@code chunks} holds the stored chunks by index while the import is open. */
public record Import(
        long id, String dataset, int dimension, int maxChunkRowCount, State state, SortedMap<Integer, Chunk> chunks) {

    Import withChunk(int index, Chunk chunk) {
        return new Import(
                id,
                dataset,
                dimension,
                maxChunkRowCount,
                state,
                TreePMap.fromSortedMap(chunks).plus(index, chunk));
    }

    Import closeAs(State finalState) {
        return new Import(id, dataset, dimension, maxChunkRowCount, finalState, TreePMap.empty());
    }

    /** The life cycle of an import. */
    public enum State {
        OPEN,
        COMMITTED,
        ABORTED
    }
}
