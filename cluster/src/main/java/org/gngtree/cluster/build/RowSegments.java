package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.gngtree.core.data.RowBlock;

/** The wire form of labelled rows: a {@link RowBlock}, then one int32 label per row. Segments can be concatenated. */
final class RowSegments {
    private RowSegments() {}

    static int getSize(RowBlock rows) {
        return rows.getSerializedSize() + rows.getRowCount() * Integer.BYTES;
    }

    /** Writes one segment to a little-endian buffer. */
    static void writeSegment(ByteBuffer buffer, RowBlock rows, IntUnaryOperator labelOfRow) {
        rows.writeTo(buffer);
        for (int row = 0; row < rows.getRowCount(); row++) {
            buffer.putInt(labelOfRow.applyAsInt(row));
        }
    }

    /** Appends each row of the remaining segments to the block of its label. {@code labels} is ascending. */
    static void distributeRows(ByteBuffer buffer, int[] labels, List<RowBlock> blocks, RowBlock scratch) {
        while (buffer.hasRemaining()) {
            scratch.clear();
            scratch.addRowsFrom(buffer);
            for (int row = 0; row < scratch.getRowCount(); row++) {
                blocks.get(Arrays.binarySearch(labels, buffer.getInt())).addRow(scratch, row);
            }
        }
    }
}
