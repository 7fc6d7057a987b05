package org.gngtree.core.patch;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.patch.TileTransposer.LINE_BYTES;
import static org.gngtree.core.patch.TileTransposer.TILE_SIZE;

import java.nio.LongBuffer;
import java.util.Arrays;
import org.gngtree.core.codes.CodeFrame;
import org.gngtree.core.data.Buffers;

/**
 * The codes, the two errors and the id of rows, each row's together. At 64 dimensions a row takes one cache line, whereas its bytes lie in 50
 * lines of a file. Not thread-safe.
 *
 * <p>A <i>frame buffer</i> has a {@link CodeFrame}, followed by the axis errors of its rows and by scratch space.
 */
final class CodeTable {
    /** A large array starts a heap region with a header of 16 bytes, so this word is the first of a cache line. */
    private static final int FIRST_ROW_INDEX = 6;

    /** The bytes of a row that precede its codes: the axis error and the error. */
    static final int ERROR_COUNT = 2;

    private static final TileTransposer TRANSPOSER = TileTransposer.SELECTED;

    private final int columnCount;

    /** A row has this many words with its errors and codes, and one with its id. */
    private final int tileCount;

    private final TablePool pool;
    private final long[] table;
    private final int[] codeOffsets;
    private final int[] columnOffsets;

    /** Word {@code k} of line {@code 8 * tile + j} belongs to row {@code 8 * k + j} of a block. */
    private final byte[] lines;

    private final int[] lineOffsets;
    private final int[] rowIndexes = new int[BLOCK_ROW_COUNT];

    CodeTable(int columnCount, int rowCount, TablePool pool) {
        this.pool = pool;
        this.columnCount = columnCount;
        tileCount = Math.ceilDiv(ERROR_COUNT + columnCount, TILE_SIZE);
        table = pool.acquireTable(FIRST_ROW_INDEX + Math.multiplyExact(rowCount, tileCount + 1));
        codeOffsets = new int[columnCount];
        columnOffsets = new int[tileCount * TILE_SIZE];
        lines = new byte[columnOffsets.length * LINE_BYTES];
        lineOffsets = new int[columnOffsets.length];
        Arrays.setAll(lineOffsets, line -> line * LINE_BYTES);
    }

    /** Returns the memory to the pool. This table must not be used afterwards. */
    void releaseMemory() {
        pool.releaseTable(table);
    }

    /** Returns the size of a frame buffer. The scratch space has the errors in whole lines, and a line for the columns that only fill a tile. */
    static int computeBufferBytes(CodeFrame frame) {
        return frame.getSize() + (ERROR_COUNT * frame.getBlockCount() + 1) * LINE_BYTES;
    }

    /** Stores the codes and errors of the frame buffer {@code bytes} from {@code firstRow} on. */
    void loadFrame(CodeFrame frame, byte[] bytes, int firstRow) {
        System.arraycopy(bytes, CodeFrame.ERROR_OFFSET, bytes, locateErrors(frame), frame.getRowCount());
        for (int block = 0; block < frame.getBlockCount(); block++) {
            locateColumns(frame, block);
            transposeLines(bytes, columnOffsets, lines, lineOffsets);
            int blockRow = block * BLOCK_ROW_COUNT;
            scatterLines(locateRow(firstRow + blockRow), Math.min(BLOCK_ROW_COUNT, frame.getRowCount() - blockRow));
        }
    }

    void setIds(int firstRow, long[] ids) {
        for (int row = 0; row < ids.length; row++) {
            table[locateRow(firstRow + row) + tileCount] = ids[row];
        }
    }

    /** Reads the errors and codes of {@code row} from {@code source}, which must have seven more bytes. */
    void loadRow(int row, byte[] source, int offset, long id) {
        for (int tile = 0; tile < tileCount; tile++) {
            table[locateRow(row) + tile] = (long) Buffers.LONGS.get(source, offset + tile * TILE_SIZE);
        }
        table[locateRow(row) + tileCount] = id;
    }

    /** Writes the errors and columns of {@code rows} to the frame buffer {@code bytes}, and appends their ids to {@code ids}. */
    void storeFrame(CodeFrame frame, int[] rows, byte[] bytes, LongBuffer ids) {
        long[] blockIds = new long[BLOCK_ROW_COUNT];
        for (int block = 0; block < frame.getBlockCount(); block++) {
            int firstRow = block * BLOCK_ROW_COUNT;
            gatherLines(rows, firstRow, blockIds);
            ids.put(blockIds, 0, Math.min(BLOCK_ROW_COUNT, rows.length - firstRow));
            locateColumns(frame, block);
            transposeLines(lines, lineOffsets, bytes, columnOffsets);
        }
        System.arraycopy(bytes, locateErrors(frame), bytes, CodeFrame.ERROR_OFFSET, rows.length);
    }

    private void scatterLines(int firstIndex, int rowCount) {
        int stride = tileCount + 1;
        for (int tile = 0; tile < tileCount; tile++) {
            for (int lane = 0; lane < rowCount; lane++) {
                table[firstIndex + lane * stride + tile] = (long) Buffers.LONGS.get(lines, locateWord(tile, lane));
            }
        }
    }

    private void gatherLines(int[] rows, int firstRow, long[] blockIds) {
        // This loop does nothing else, so that many cache misses overlap.
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
            rowIndexes[lane] = locateRow(rows[Math.min(firstRow + lane, rows.length - 1)]);
            blockIds[lane] = table[rowIndexes[lane] + tileCount];
        }
        for (int tile = 0; tile < tileCount; tile++) {
            for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
                Buffers.LONGS.set(lines, locateWord(tile, lane), table[rowIndexes[lane] + tile]);
            }
        }
    }

    private static int locateWord(int tile, int lane) {
        return (tile * TILE_SIZE + (lane & (TILE_SIZE - 1))) * LINE_BYTES + (lane & -TILE_SIZE);
    }

    private int locateRow(int row) {
        return FIRST_ROW_INDEX + row * (tileCount + 1);
    }

    private static int locateErrors(CodeFrame frame) {
        return frame.getSize() + frame.getBlockCount() * LINE_BYTES;
    }

    private void locateColumns(CodeFrame frame, int block) {
        columnOffsets[0] = frame.getSize() + block * BLOCK_ROW_COUNT;
        columnOffsets[1] = locateErrors(frame) + block * BLOCK_ROW_COUNT;
        frame.locateColumns(block, codeOffsets);
        System.arraycopy(codeOffsets, 0, columnOffsets, ERROR_COUNT, columnCount);
        Arrays.fill(
                columnOffsets, ERROR_COUNT + columnCount, columnOffsets.length, computeBufferBytes(frame) - LINE_BYTES);
    }

    private static void transposeLines(byte[] source, int[] sourceOffsets, byte[] target, int[] targetOffsets) {
        for (int first = 0; first < sourceOffsets.length; first += TILE_SIZE) {
            TRANSPOSER.transposeLines(source, sourceOffsets, target, targetOffsets, first);
        }
    }
}
