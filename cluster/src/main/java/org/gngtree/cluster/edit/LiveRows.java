package org.gngtree.cluster.edit;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.gngtree.cluster.catalog.Chunk;

/**
 * Tells which rows of an earlier version belong to a snapshot: all but those of removed files and the deleted ones. A test takes a binary
 * search over the gaps between files and, near deleted ids, a bitmap lookup. Immutable.
 */
public final class LiveRows {
    /** The first id of each run of adjacent chunks, and the id after it, ascending. */
    private final long[] rangeBounds;

    private final IdSet deletedIds;

    LiveRows(List<Chunk> chunks, IdSet deletedIds) {
        LongStream.Builder bounds = LongStream.builder();
        for (int index = 0; index < chunks.size(); index++) {
            Chunk chunk = chunks.get(index);
            if (index == 0 || chunks.get(index - 1).getLastId() + 1 != chunk.firstId()) {
                bounds.add(chunk.firstId());
            }
            if (index + 1 == chunks.size()
                    || chunk.getLastId() + 1 != chunks.get(index + 1).firstId()) {
                bounds.add(chunk.getLastId() + 1);
            }
        }
        rangeBounds = bounds.build().toArray();
        this.deletedIds = deletedIds;
    }

    /** Returns whether the snapshot has the row {@code id}, which a retained version or a listed chunk must have. */
    public boolean containsId(long id) {
        int index = Arrays.binarySearch(rangeBounds, id);
        int lastBoundIndex = index >= 0 ? index : -index - 2;
        return lastBoundIndex % 2 == 0 && !deletedIds.containsId(id);
    }
}
