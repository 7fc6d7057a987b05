package org.gngtree.core.data;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The ids of a chunk's rows as ascending <i>offsets</i> from its first id. Row 0 has offset 0, and without gaps every
 * offset equals the row index. Each run of consecutive ids takes 8 bytes. Immutable.
 */
public final class ChunkIds {
    private static final int RUN_SIZE = 2 * Integer.BYTES;

    private final int rowCount;
    private final int[] runRows;
    private final int[] runOffsets;

    private ChunkIds(int rowCount, int[] runRows, int[] runOffsets) {
        this.rowCount = rowCount;
        this.runRows = runRows;
        this.runOffsets = runOffsets;
    }

    public static ChunkIds createConsecutive(int rowCount) {
        return new ChunkIds(rowCount, new int[1], new int[1]);
    }

    /** Encodes at least one strictly ascending id. The last must exceed the first by less than 2^31 - 1. */
    public static ChunkIds fromIds(long[] ids) {
        for (int row = 1; row < ids.length; row++) {
            if (ids[row] <= ids[row - 1] || ids[row] - ids[0] >= Integer.MAX_VALUE) {
                throw new IllegalArgumentException(
                        "the ids of a chunk must ascend from %d and stay below %d, got %d after %d"
                                .formatted(ids[0], ids[0] + Integer.MAX_VALUE, ids[row], ids[row - 1]));
            }
        }
        int[] runRows = IntStream.range(0, ids.length)
                .filter(row -> row == 0 || ids[row] != ids[row - 1] + 1)
                .toArray();
        return new ChunkIds(
                ids.length,
                runRows,
                Arrays.stream(runRows).map(row -> (int) (ids[row] - ids[0])).toArray());
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the number of ids between the first and the last that no row has. */
    public int countAbsentIds() {
        return runOffsets[runRows.length - 1] - runRows[runRows.length - 1];
    }

    public boolean hasGaps() {
        return runRows.length > 1;
    }

    public int getOffset(int row) {
        if (!hasGaps()) {
            return row;
        }
        int run = findFloor(runRows, row);
        return runOffsets[run] + row - runRows[run];
    }

    /** Returns the index of the row with {@code offset}, which must not be negative, or -1 if there is none. */
    public int findRow(int offset) {
        if (!hasGaps()) {
            return offset < rowCount ? offset : -1;
        }
        int run = findFloor(runOffsets, offset);
        int row = runRows[run] + offset - runOffsets[run];
        return row < getEndRow(run) ? row : -1;
    }

    /** Sets the ids of all {@code rows}, which are those from {@code firstRow} on of the chunk that starts at {@code firstId}. */
    public void numberRows(long firstId, int firstRow, RowBlock rows) {
        long[] ids = rows.getIds();
        int endRow = Objects.checkFromIndexSize(firstRow, rows.getRowCount(), rowCount) + rows.getRowCount();
        for (int row = firstRow, run = findFloor(runRows, firstRow); row < endRow; run++) {
            long baseId = firstId + runOffsets[run] - runRows[run];
            for (int end = Math.min(endRow, getEndRow(run)); row < end; row++) {
                ids[row - firstRow] = baseId + row;
            }
        }
    }

    /** Encodes int32 row count, then int32 first row and int32 first offset of each run. */
    public byte[] toBytes() {
        return Buffers.encode(Integer.BYTES + runRows.length * RUN_SIZE, buffer -> {
            buffer.putInt(rowCount);
            for (int run = 0; run < runRows.length; run++) {
                buffer.putInt(runRows[run]).putInt(runOffsets[run]);
            }
        });
    }

    public static ChunkIds fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrap(bytes);
        int rowCount = buffer.getInt();
        int[] runRows = new int[buffer.remaining() / RUN_SIZE];
        int[] runOffsets = new int[runRows.length];
        for (int run = 0; run < runRows.length; run++) {
            runRows[run] = buffer.getInt();
            runOffsets[run] = buffer.getInt();
        }
        return new ChunkIds(rowCount, runRows, runOffsets);
    }

    private int getEndRow(int run) {
        return run + 1 < runRows.length ? runRows[run + 1] : rowCount;
    }

    private static int findFloor(int[] ascendingValues, int value) {
        int index = Arrays.binarySearch(ascendingValues, value);
        return index >= 0 ? index : -index - 2;
    }
}
