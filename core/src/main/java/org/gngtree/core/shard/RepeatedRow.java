package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.LeafCodes;
import org.jspecify.annotations.Nullable;

/**
 * A row that fills more than half of a leaf, bit for bit. No code can exclude a row that ties with the k-th hit, so
 * without this record a kNN query beside a large cluster of duplicates would read every leaf that also holds another row.
 *
 * @param masks for each code block of the leaf, the rows that equal {@code values}
 */
public record RepeatedRow(float[] values, long[] masks) {
    /** Returns the repeated row of a leaf, by Boyer-Moore majority vote, or null. */
    static @Nullable RepeatedRow find(RowBlock rows) {
        int rowCount = rows.getRowCount();
        int candidate = 0;
        int voteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            candidate = voteCount == 0 ? row : candidate;
            voteCount += row == candidate || areRowsEqual(rows, row, candidate) ? 1 : -1;
        }
        if (voteCount == 0) {
            return null;
        }
        long[] masks = new long[LeafCodes.getBlockCount(rowCount)];
        int copyCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (areRowsEqual(rows, row, candidate)) {
                masks[row / LeafCodes.BLOCK_ROW_COUNT] |= 1L << (row % LeafCodes.BLOCK_ROW_COUNT);
                copyCount++;
            }
        }
        if (copyCount <= Math.max(1, rowCount / 2)) {
            return null;
        }
        int offset = candidate * rows.getDimension();
        return new RepeatedRow(Arrays.copyOfRange(rows.getValues(), offset, offset + rows.getDimension()), masks);
    }

    private static boolean areRowsEqual(RowBlock rows, int row, int otherRow) {
        int dimension = rows.getDimension();
        float[] values = rows.getValues();
        return values[row * dimension] == values[otherRow * dimension]
                && Arrays.equals(
                        values,
                        row * dimension,
                        (row + 1) * dimension,
                        values,
                        otherRow * dimension,
                        (otherRow + 1) * dimension);
    }

    int getSerializedSize() {
        return values.length * Float.BYTES + masks.length * Long.BYTES;
    }

    /** Writes the float32 values and the int64 masks. */
    void writeTo(ByteBuffer buffer) {
        Buffers.putFloats(buffer, values);
        Arrays.stream(masks).forEach(buffer::putLong);
    }

    static RepeatedRow readFrom(ByteBuffer buffer, int dimension, int rowCount) {
        float[] values = Buffers.getFloats(buffer, dimension);
        long[] masks = new long[LeafCodes.getBlockCount(rowCount)];
        Arrays.setAll(masks, _ -> buffer.getLong());
        return new RepeatedRow(values, masks);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RepeatedRow row && Arrays.equals(values, row.values) && Arrays.equals(masks, row.masks);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(values) + Arrays.hashCode(masks);
    }
}
