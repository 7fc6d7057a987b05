package org.gngtree.cluster.build.source;

import java.util.List;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.edit.LiveRows;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.data.RowBlock;

/** Relates the rows of a row file, whose ids are in no order, to the chunks of a build's input. Immutable. */
final class LiveChunks {
    private static final int BUCKETS_PER_CHUNK = 16;

    private final LiveRows liveRows;
    private final long[] firstIds;
    private final int bucketShift;

    /** For each range of 2^{@code bucketShift} ids, the index of the chunk with its first id. A binary search per row would cost more than its hash. */
    private final int[] chunkIndexes;

    /** {@code chunks} are at least one, in id order. */
    LiveChunks(List<Chunk> chunks, LiveRows liveRows) {
        this.liveRows = liveRows;
        firstIds = chunks.stream().mapToLong(Chunk::firstId).toArray();
        long idSpan = firstIds[firstIds.length - 1] - firstIds[0];
        bucketShift = Long.SIZE - Long.numberOfLeadingZeros(idSpan / ((long) BUCKETS_PER_CHUNK * firstIds.length));
        chunkIndexes = new int[(int) (idSpan >>> bucketShift) + 2];
        for (int bucket = 0; bucket < chunkIndexes.length; bucket++) {
            chunkIndexes[bucket] = findChunk(firstIds[0] + ((long) bucket << bucketShift), 0, firstIds.length - 1);
        }
    }

    /** See {@link LiveRows#containsId}. */
    boolean containsId(long id) {
        return liveRows.containsId(id);
    }

    /** Returns the checksums of {@code rows}, which must be live. */
    InputChecksum sumRows(RowBlock rows) {
        // In a loop of their own, the cache misses of the lookups overlap.
        long[] chunkFirstIds = new long[rows.getRowCount()];
        for (int row = 0; row < chunkFirstIds.length; row++) {
            chunkFirstIds[row] = findFirstId(rows.getId(row));
        }
        return InputChecksum.sumRows(chunkFirstIds, rows);
    }

    private long findFirstId(long id) {
        int bucket = (int) Math.min((id - firstIds[0]) >>> bucketShift, chunkIndexes.length - 2);
        return firstIds[findChunk(id, chunkIndexes[bucket], chunkIndexes[bucket + 1])];
    }

    /** Returns the last index from {@code minIndex} to {@code maxIndex} whose chunk starts at or before {@code id}. */
    private int findChunk(long id, int minIndex, int maxIndex) {
        int low = minIndex;
        for (int high = maxIndex; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (firstIds[middle] <= id) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
