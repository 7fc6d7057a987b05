package org.gngtree.cluster.build.train;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one chunk slice that the tasks of a wave train on, and possibly others.
 *
 * @param ids ascending
 * @param taskIndexes the task of each id, or {@link RowGroups#NO_GROUP}
 * @param rows one per id, or null if they are read again for each use
 */
record SliceSample(
        SliceReader reader,
        long[] ids,
        int[] taskIndexes,
        @Nullable RowBlock rows) {
    /** Returns up to {@code maxRowCount} rows of the tasks from {@code firstTask} below {@code endTask}, from {@code minId} on. */
    SamplePiece takePiece(int firstTask, int endTask, long minId, int maxRowCount) {
        int position = Arrays.binarySearch(ids, minId);
        position = position >= 0 ? position : -position - 1;
        int[] positions = new int[Math.min(maxRowCount, ids.length - position)];
        int count = 0;
        for (; position < ids.length && count < positions.length; position++) {
            if (taskIndexes[position] >= firstTask && taskIndexes[position] < endTask) {
                positions[count++] = position;
            }
        }
        RowBlock pieceRows;
        if (rows == null) {
            pieceRows = reader.readRows(Arrays.stream(positions, 0, count)
                    .mapToLong(index -> ids[index])
                    .toArray());
        } else {
            pieceRows = new RowBlock(rows.getDimension(), count);
            pieceRows.addRows(rows, positions, 0, count);
        }
        return new SamplePiece(
                pieceRows,
                Arrays.stream(positions, 0, count)
                        .map(index -> taskIndexes[index])
                        .toArray(),
                position < ids.length ? ids[position] : SamplePiece.END_ID);
    }
}
