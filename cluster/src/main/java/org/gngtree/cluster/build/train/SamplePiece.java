package org.gngtree.cluster.build.train;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.RowBlock;

/**
 * The requested rows of one chunk slice in a range of ids.
 *
 * @param taskIndexes the task of each row
 * @param nextId the end of the range, where the next piece starts; {@link #END_ID} for the last piece
 */
record SamplePiece(RowBlock rows, int[] taskIndexes, long nextId) {
    static final long END_ID = Long.MAX_VALUE;

    int getSerializedSize() {
        return rows.getSerializedSize() + taskIndexes.length * Integer.BYTES + Long.BYTES;
    }

    /** Writes the rows, an int32 task index per row, and int64 next id. */
    void writeTo(ByteBuffer buffer) {
        rows.writeTo(buffer);
        Arrays.stream(taskIndexes).forEach(buffer::putInt);
        buffer.putLong(nextId);
    }

    static SamplePiece readFrom(ByteBuffer buffer, int dimension) {
        RowBlock rows = new RowBlock(dimension, 0);
        rows.addRowsFrom(buffer);
        int[] taskIndexes = new int[rows.getRowCount()];
        Arrays.setAll(taskIndexes, _ -> buffer.getInt());
        return new SamplePiece(rows, taskIndexes, buffer.getLong());
    }
}
