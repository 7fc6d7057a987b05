package org.gngtree.cluster.build.train;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.RowPacker;
import org.jspecify.annotations.Nullable;

/**
 * The requested rows of one chunk slice in a range of ids.
 *
 * @param taskIndexes the task of each row
 * @param nextId the end of the range, where the next piece starts; {@link #END_ID} for the last piece
 */
record SamplePiece(RowBlock rows, int[] taskIndexes, long nextId) {
    static final long END_ID = Long.MAX_VALUE;

    /**
     * Encodes the rows, an int32 task index per row, and int64 next id.
     *
     * @param packer shortens the rows by a sixth; null for the layout of feature level 1
     */
    byte[] toBytes(@Nullable RowPacker packer) {
        int maxRowBytes = packer == null
                ? rows.getSerializedSize()
                : RowPacker.getMaxSize(rows.getRowCount(), rows.getDimension());
        byte[] bytes = new byte[maxRowBytes + taskIndexes.length * Integer.BYTES + Long.BYTES];
        ByteBuffer buffer = Buffers.wrap(bytes);
        if (packer == null) {
            rows.writeTo(buffer);
        } else {
            packer.packRows(rows, buffer);
        }
        Arrays.stream(taskIndexes).forEach(buffer::putInt);
        return Arrays.copyOf(bytes, buffer.putLong(nextId).position());
    }

    static SamplePiece readFrom(ByteBuffer buffer, int dimension, @Nullable RowPacker packer) {
        RowBlock rows = new RowBlock(dimension, 0);
        if (packer == null) {
            rows.addRowsFrom(buffer);
        } else {
            packer.unpackRows(buffer, rows);
        }
        int[] taskIndexes = new int[rows.getRowCount()];
        Arrays.setAll(taskIndexes, _ -> buffer.getInt());
        return new SamplePiece(rows, taskIndexes, buffer.getLong());
    }
}
