package org.gngtree.cluster.rows;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The ids of one round of calls in ascending order, each with its index in the caller's order. */
record SortedIds(long[] ids, int[] originalIndexes) {
    private static final int INDEX_BIT_COUNT = 15;

    /** The most ids in one round. An id and its index then fit one long, which sorts without boxing. */
    static final int MAX_ID_COUNT = 1 << INDEX_BIT_COUNT;

    /** Sorts at most {@link #MAX_ID_COUNT} elements of {@code ids}, from {@code start} to before {@code end}. */
    static SortedIds sortRange(long[] ids, int start, int end) {
        long[] keys = new long[Objects.checkIndex(end - start, MAX_ID_COUNT + 1)];
        Arrays.setAll(keys, index -> Math.multiplyExact(ids[start + index], MAX_ID_COUNT) + index);
        Arrays.sort(keys);
        int[] originalIndexes = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            originalIndexes[index] = start + (int) (keys[index] & (MAX_ID_COUNT - 1));
            keys[index] >>= INDEX_BIT_COUNT;
        }
        return new SortedIds(keys, originalIndexes);
    }

    /** Returns the ids of {@code ranges} in the form of a request. */
    List<ChunkRowService.ChunkRows> listChunkRows(List<ChunkLocator.IdRange> ranges) {
        List<ChunkRowService.ChunkRows> chunks = new ArrayList<>();
        for (ChunkLocator.IdRange range : ranges) {
            int[] offsets = new int[range.end() - range.start()];
            Arrays.setAll(offsets, index ->
                    (int) (ids[range.start() + index] - range.chunk().firstId()));
            chunks.add(new ChunkRowService.ChunkRows(range.chunk().blobName(), offsets));
        }
        return chunks;
    }

    /** Returns the original index of each id of {@code ranges}, in the order of a reply. */
    int[] listOriginalIndexes(List<ChunkLocator.IdRange> ranges) {
        int idCount = 0;
        for (ChunkLocator.IdRange range : ranges) {
            idCount += range.end() - range.start();
        }
        IntBuffer indexes = IntBuffer.allocate(idCount);
        ranges.forEach(range -> indexes.put(originalIndexes, range.start(), range.end() - range.start()));
        return indexes.array();
    }
}
