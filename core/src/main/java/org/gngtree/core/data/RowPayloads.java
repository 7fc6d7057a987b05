package org.gngtree.core.data;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One opaque byte string per row of a {@link RowBlock}, empty by default. The bytes are appended to one array and never
 * move, so reordering a block's rows reorders only their handles. Not thread-safe.
 */
public final class RowPayloads {
    private long[] handles;
    private byte[] bytes = {};
    private int size;

    RowPayloads(int rowCapacity) {
        handles = new long[rowCapacity];
    }

    /** Returns the backing array with the offset of each row's payload in the high half, and its size in the low half. */
    public long[] getHandles() {
        return handles;
    }

    /** Returns the backing array of the payloads, which is replaced on growth. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getOffset(int row) {
        return (int) (handles[row] >>> Integer.SIZE);
    }

    public int getSize(int row) {
        return (int) handles[row];
    }

    /** Writes the payload of {@code row} to {@code destination}, without its size. */
    public void writePayload(int row, ByteBuffer destination) {
        destination.put(bytes, getOffset(row), getSize(row));
    }

    /** Sets the payload of {@code row} to the next {@code payloadSize} bytes of {@code source}. */
    public void readPayload(int row, ByteBuffer source, int payloadSize) {
        int offset = allocatePayload(row, payloadSize);
        source.get(bytes, offset, payloadSize);
    }

    /** Sets the payloads of {@code rowCount} rows from {@code firstRow} on. Each is a LEB128 size and that many bytes of {@code source}. */
    public void readPayloads(int firstRow, int rowCount, ByteBuffer source) {
        int start = source.position();
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            int payloadSize = (int) Buffers.getVarint(source);
            handles[row] = ((long) (size + source.position() - start) << Integer.SIZE) | payloadSize;
            source.position(source.position() + payloadSize);
        }
        // The sizes are copied too, which allows one copy for all rows.
        int offset = allocateBytes(source.position() - start);
        source.get(start, bytes, offset, size - offset);
    }

    void copyPayload(@Nullable RowPayloads source, int sourceRow, int row) {
        if (source == null) {
            handles[row] = 0;
            return;
        }
        int sourceOffset = source.getOffset(sourceRow);
        int offset = allocatePayload(row, source.getSize(sourceRow));
        Buffers.copyAhead(source.bytes, sourceOffset, bytes, offset, getSize(row));
    }

    /** Copies the payloads of the rows {@code rowIndexes[start]} to {@code rowIndexes[end - 1]} of {@code source} to those from {@code firstRow} on. */
    void gatherPayloads(@Nullable RowPayloads source, int[] rowIndexes, int start, int end, int firstRow) {
        int endRow = firstRow + end - start;
        if (source == null) {
            Arrays.fill(handles, firstRow, endRow, 0);
            return;
        }
        // In loops of their own, the cache misses of the handles overlap, and so do those of the first and last bytes.
        long byteCount = 0;
        for (int row = firstRow; row < endRow; row++) {
            handles[row] = source.handles[rowIndexes[start + row - firstRow]];
            byteCount += getSize(row);
        }
        int offset = allocateBytes(Math.toIntExact(byteCount));
        byte[] sourceBytes = source.bytes;
        for (int row = firstRow, position = offset; row < endRow; position += getSize(row++)) {
            if (getSize(row) > 0) {
                bytes[position] = sourceBytes[getOffset(row)];
                bytes[position + getSize(row) - 1] = sourceBytes[getOffset(row) + getSize(row) - 1];
            }
        }
        for (int row = firstRow; row < endRow; offset += getSize(row++)) {
            Buffers.copyAhead(sourceBytes, getOffset(row), bytes, offset, getSize(row));
            handles[row] = ((long) offset << Integer.SIZE) | getSize(row);
        }
    }

    void setRowCapacity(int rowCapacity) {
        handles = Arrays.copyOf(handles, rowCapacity);
    }

    void clearRows(int rowCount) {
        Arrays.fill(handles, 0, rowCount, 0);
        size = 0;
    }

    private int allocatePayload(int row, int payloadSize) {
        int offset = allocateBytes(payloadSize);
        handles[row] = ((long) offset << Integer.SIZE) | payloadSize;
        return offset;
    }

    private int allocateBytes(int byteCount) {
        int offset = size;
        size = Math.addExact(size, byteCount);
        if (size > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size, bytes.length + bytes.length / 2));
        }
        return offset;
    }
}
