package org.gngtree.core.data;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable sequence of rows with their ids, stored row-major on the heap. Not thread-safe.
 *
 * <p>The backing arrays are exposed for kernels. They may be longer than the row count, and are replaced on growth.
 *
 * <p>Every method that copies rows from another block also copies their {@link RowPayloads}. No tree or checksum depends on those.
 */
public final class RowBlock {
    public static final int MAX_DIMENSION = 2048;

    private final int dimension;
    private long[] ids;
    private float[] values;
    private int rowCount;
    private @Nullable RowPayloads payloads;

    /** Creates an empty block with space for {@code capacity} rows. */
    public RowBlock(int dimension, int capacity) {
        this(dimension, new long[capacity], new float[Math.multiplyExact(capacity, dimension)], 0);
    }

    private RowBlock(int dimension, long[] ids, float[] values, int rowCount) {
        if (dimension < 1 || dimension > MAX_DIMENSION) {
            throw new IllegalArgumentException("dimension must be 1 to " + MAX_DIMENSION + ", got " + dimension);
        }
        this.dimension = dimension;
        this.ids = ids;
        this.values = values;
        this.rowCount = rowCount;
    }

    /** Wraps {@code values} without copying and numbers the rows consecutively from {@code firstId}. */
    public static RowBlock wrap(int dimension, long firstId, float[] values) {
        long[] ids = new long[values.length / dimension];
        Arrays.setAll(ids, index -> firstId + index);
        return new RowBlock(dimension, ids, values, ids.length);
    }

    public int getDimension() {
        return dimension;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long[] getIds() {
        return ids;
    }

    public long getId(int row) {
        return ids[row];
    }

    public float[] getValues() {
        return values;
    }

    /** Returns a block that shares the ids and values of this one, which must no longer change, and has its own, empty payloads. */
    public RowBlock shareRows() {
        return new RowBlock(dimension, ids, values, rowCount);
    }

    /** Returns null if no row of this block has ever had a payload. */
    public @Nullable RowPayloads findPayloads() {
        return payloads;
    }

    /** Returns the payloads, which the first call allocates. */
    public RowPayloads requirePayloads() {
        if (payloads == null) {
            payloads = new RowPayloads(ids.length);
        }
        return payloads;
    }

    /** Appends the row that starts at {@code source[offset]}. */
    public void addRow(long id, float[] source, int offset) {
        ensureCapacity(rowCount + 1);
        System.arraycopy(source, offset, values, rowCount * dimension, dimension);
        ids[rowCount++] = id;
    }

    /** Appends row {@code rowIndex} of {@code source}. */
    public void addRow(RowBlock source, int rowIndex) {
        addRow(source.ids[rowIndex], source.values, rowIndex * dimension);
        copyPayloads(source, rowIndex, rowCount - 1, 1);
    }

    /** Appends all rows of {@code source}. */
    public void addRows(RowBlock source) {
        int addedCount = source.rowCount;
        copyRows(source, 0, reserveRows(addedCount), addedCount);
    }

    /** Appends rows {@code rowIndexes[start]} to {@code rowIndexes[end - 1]} of {@code source}. */
    public void addRows(RowBlock source, int[] rowIndexes, int start, int end) {
        int firstRow = reserveRows(end - start);
        // In a loop of their own, the cache misses of the ids overlap.
        for (int position = start; position < end; position++) {
            ids[firstRow + position - start] = source.ids[rowIndexes[position]];
        }
        for (int position = start; position < end; ) {
            int runLength = measureRun(rowIndexes, position, end);
            System.arraycopy(
                    source.values,
                    rowIndexes[position] * dimension,
                    values,
                    (firstRow + position - start) * dimension,
                    runLength * dimension);
            position += runLength;
        }
        if (payloads != null || source.payloads != null) {
            requirePayloads().gatherPayloads(source.payloads, rowIndexes, start, end, firstRow);
        }
    }

    /** Returns how many consecutive integers start at {@code rowIndexes[start]}, counting none from {@code end} on. */
    public static int measureRun(int[] rowIndexes, int start, int end) {
        int position = start + 1;
        while (position < end && rowIndexes[position] == rowIndexes[position - 1] + 1) {
            position++;
        }
        return position - start;
    }

    /** Overwrites {@code count} rows from {@code targetRow}, within the capacity, with those of {@code source} from {@code sourceRow}. */
    public void copyRows(RowBlock source, int sourceRow, int targetRow, int count) {
        System.arraycopy(source.values, sourceRow * dimension, values, targetRow * dimension, count * dimension);
        System.arraycopy(source.ids, sourceRow, ids, targetRow, count);
        copyPayloads(source, sourceRow, targetRow, count);
    }

    /** Returns the size of the payloads of {@code count} rows from {@code firstRow} on. */
    public long countPayloadBytes(int firstRow, int count) {
        long byteCount = 0;
        for (int row = firstRow; payloads != null && row < firstRow + count; row++) {
            byteCount += payloads.getSize(row);
        }
        return byteCount;
    }

    /** Like {@link #copyRows}, for the payloads alone. */
    public void copyPayloads(RowBlock source, int sourceRow, int targetRow, int count) {
        if (payloads != null || source.payloads != null) {
            for (int index = 0; index < count; index++) {
                requirePayloads().copyPayload(source.payloads, sourceRow + index, targetRow + index);
            }
        }
    }

    /** Appends {@code addedCount} rows whose ids and values the caller must set, and returns the index of the first. */
    public int reserveRows(int addedCount) {
        ensureCapacity(rowCount + addedCount);
        rowCount += addedCount;
        return rowCount - addedCount;
    }

    /** Removes all rows and keeps the capacity. */
    public void clear() {
        if (payloads != null) {
            payloads.clearRows(rowCount);
        }
        rowCount = 0;
    }

    /** Returns the number of bytes that {@link #writeTo} writes. */
    public int getSerializedSize() {
        return Math.toIntExact(Integer.BYTES + rowCount * (Long.BYTES + (long) dimension * Float.BYTES));
    }

    /** Writes int32 row count, int64 ids and float32 values in the byte order of {@code buffer}, and no payloads. */
    public void writeTo(ByteBuffer buffer) {
        buffer.putInt(rowCount);
        buffer.asLongBuffer().put(ids, 0, rowCount);
        buffer.position(buffer.position() + rowCount * Long.BYTES);
        buffer.asFloatBuffer().put(values, 0, rowCount * dimension);
        buffer.position(buffer.position() + rowCount * dimension * Float.BYTES);
    }

    /** Appends the rows that one call of {@link #writeTo} wrote. */
    public void addRowsFrom(ByteBuffer buffer) {
        int addedCount = buffer.getInt();
        ensureCapacity(rowCount + addedCount);
        buffer.asLongBuffer().get(ids, rowCount, addedCount);
        buffer.position(buffer.position() + addedCount * Long.BYTES);
        buffer.asFloatBuffer().get(values, rowCount * dimension, addedCount * dimension);
        buffer.position(buffer.position() + addedCount * dimension * Float.BYTES);
        rowCount += addedCount;
    }

    /** Grows the arrays, by at least half, if they have space for fewer than {@code requiredRowCount} rows. */
    public void ensureCapacity(int requiredRowCount) {
        if (requiredRowCount > ids.length) {
            int capacity = Math.max(requiredRowCount, ids.length + ids.length / 2);
            if (payloads != null) {
                payloads.setRowCapacity(capacity);
            }
            ids = Arrays.copyOf(ids, capacity);
            values = Arrays.copyOf(values, Math.multiplyExact(capacity, dimension));
        }
    }
}
