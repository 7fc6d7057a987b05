package org.gngtree.core.patch;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.nio.LongBuffer;
import org.gngtree.core.codes.CodeFrame;
import org.gngtree.core.data.Buffers;

/**
 * The code bytes, the error and the id of rows, each row's together. At 64 dimensions a row takes one cache line, whereas its bytes lie in 49
 * lines of a {@link CodeFrame}. Not thread-safe.
 */
final class CodeTable {
    /** A large array starts a heap region with a header of 16 bytes, so this offset is that of a cache line. */
    private static final int FIRST_ROW_OFFSET = 48;

    private static final int TILE_SIZE = Long.BYTES;
    private static final long LOW_HALF = 0xFFFFFFFFL;

    private final int columnCount;

    /** A row has its code bytes, padded to whole tiles, a word with its error, and its id. */
    private final int errorOffset;

    private final int idOffset;
    private final int stride;
    private final byte[] table;
    private final int[] columnOffsets;
    private final int[] rowOffsets = new int[BLOCK_ROW_COUNT];

    CodeTable(int columnCount, int rowCount) {
        this.columnCount = columnCount;
        errorOffset = Math.ceilDiv(columnCount, TILE_SIZE) * TILE_SIZE;
        idOffset = errorOffset + Long.BYTES;
        stride = idOffset + Long.BYTES;
        // The padding receives the rows that fill the last block of a frame.
        table = new byte[FIRST_ROW_OFFSET + Math.multiplyExact(rowCount + BLOCK_ROW_COUNT, stride)];
        columnOffsets = new int[errorOffset];
    }

    /** Stores the codes and errors of a frame from {@code firstRow} on, and overwrites up to 63 further rows. */
    void loadFrame(CodeFrame frame, byte[] bytes, int firstRow) {
        for (int block = 0; block < frame.getBlockCount(); block++) {
            int blockRow = block * BLOCK_ROW_COUNT;
            for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
                rowOffsets[lane] = locateRow(firstRow + blockRow + lane);
                table[rowOffsets[lane] + errorOffset] = bytes[CodeFrame.ERROR_OFFSET + blockRow + lane];
            }
            locateColumns(frame, block);
            transposeBytes(bytes, columnOffsets, table, rowOffsets);
        }
    }

    void setIds(int firstRow, long[] ids) {
        for (int row = 0; row < ids.length; row++) {
            Buffers.LONGS.set(table, locateRow(firstRow + row) + idOffset, ids[row]);
        }
    }

    /** Reads the code bytes of {@code row} from {@code source}. */
    void loadRow(int row, byte[] source, int offset, byte error, long id) {
        System.arraycopy(source, offset, table, locateRow(row), columnCount);
        table[locateRow(row) + errorOffset] = error;
        Buffers.LONGS.set(table, locateRow(row) + idOffset, id);
    }

    /** Writes the errors and the columns of a frame with {@code rows} to {@code bytes}, and appends their ids to {@code ids}. */
    void storeFrame(CodeFrame frame, int[] rows, byte[] bytes, LongBuffer ids) {
        int rowCount = frame.getRowCount();
        for (int block = 0; block < frame.getBlockCount(); block++) {
            int firstRow = block * BLOCK_ROW_COUNT;
            for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
                rowOffsets[lane] = locateRow(rows[Math.min(firstRow + lane, rowCount - 1)]);
            }
            int laneCount = Math.min(BLOCK_ROW_COUNT, rowCount - firstRow);
            // This loop does nothing else, so that many cache misses overlap.
            for (int lane = 0; lane < laneCount; lane++) {
                bytes[CodeFrame.ERROR_OFFSET + firstRow + lane] = table[rowOffsets[lane] + errorOffset];
            }
            for (int lane = 0; lane < laneCount; lane++) {
                ids.put((long) Buffers.LONGS.get(table, rowOffsets[lane] + idOffset));
            }
            locateColumns(frame, block);
            transposeBytes(table, rowOffsets, bytes, columnOffsets);
        }
    }

    private int locateRow(int row) {
        return FIRST_ROW_OFFSET + row * stride;
    }

    /** The padding of a row stands for its last column. */
    private void locateColumns(CodeFrame frame, int block) {
        frame.locateColumns(block, columnOffsets);
        for (int column = columnCount; column < columnOffsets.length; column++) {
            columnOffsets[column] = columnOffsets[columnCount - 1];
        }
    }

    /** Copies {@code source[sourceOffsets[i] + j]} to {@code target[targetOffsets[j] + i]}. Among equal target offsets, the first wins. */
    private static void transposeBytes(byte[] source, int[] sourceOffsets, byte[] target, int[] targetOffsets) {
        for (int sourceIndex = 0; sourceIndex < sourceOffsets.length; sourceIndex += TILE_SIZE) {
            for (int targetIndex = 0; targetIndex < targetOffsets.length; targetIndex += TILE_SIZE) {
                transposeTile(source, sourceOffsets, sourceIndex, target, targetOffsets, targetIndex);
            }
        }
    }

    /** Transposes 8 by 8 bytes in registers, by exchanging the off-diagonal quarters of squares of 8, 4 and 2 bytes. */
    private static void transposeTile(
            byte[] source, int[] sourceOffsets, int sourceIndex, byte[] target, int[] targetOffsets, int targetIndex) {
        long word0 = (long) Buffers.LONGS.get(source, sourceOffsets[sourceIndex] + targetIndex);
        long word1 = (long) Buffers.LONGS.get(source, sourceOffsets[sourceIndex + 1] + targetIndex);
        long word2 = (long) Buffers.LONGS.get(source, sourceOffsets[sourceIndex + 2] + targetIndex);
        long word3 = (long) Buffers.LONGS.get(source, sourceOffsets[sourceIndex + 3] + targetIndex);
        long word4 = (long) Buffers.LONGS.get(source, sourceOffsets[sourceIndex + 4] + targetIndex);
        long word5 = (long) Buffers.LONGS.get(source, sourceOffsets[sourceIndex + 5] + targetIndex);
        long word6 = (long) Buffers.LONGS.get(source, sourceOffsets[sourceIndex + 6] + targetIndex);
        long word7 = (long) Buffers.LONGS.get(source, sourceOffsets[sourceIndex + 7] + targetIndex);
        long low0 = (word0 & LOW_HALF) | (word4 << 32);
        long low1 = (word1 & LOW_HALF) | (word5 << 32);
        long low2 = (word2 & LOW_HALF) | (word6 << 32);
        long low3 = (word3 & LOW_HALF) | (word7 << 32);
        long high0 = (word0 >>> 32) | (word4 & ~LOW_HALF);
        long high1 = (word1 >>> 32) | (word5 & ~LOW_HALF);
        long high2 = (word2 >>> 32) | (word6 & ~LOW_HALF);
        long high3 = (word3 >>> 32) | (word7 & ~LOW_HALF);
        storeHalfTile(high0, high1, high2, high3, target, targetOffsets, targetIndex + 4, sourceIndex);
        storeHalfTile(low0, low1, low2, low3, target, targetOffsets, targetIndex, sourceIndex);
    }

    /** Transposes the two squares of 4 by 4 bytes in four words, and stores the words in descending order. */
    private static void storeHalfTile(
            long word0, long word1, long word2, long word3, byte[] target, int[] offsets, int index, int shift) {
        long evenPairs = ((word0 >>> 16) ^ word2) & 0x0000FFFF0000FFFFL;
        long oddPairs = ((word1 >>> 16) ^ word3) & 0x0000FFFF0000FFFFL;
        long first = word0 ^ (evenPairs << 16);
        long second = word1 ^ (oddPairs << 16);
        long third = word2 ^ evenPairs;
        long fourth = word3 ^ oddPairs;
        long lowBytes = ((first >>> 8) ^ second) & 0x00FF00FF00FF00FFL;
        long highBytes = ((third >>> 8) ^ fourth) & 0x00FF00FF00FF00FFL;
        Buffers.LONGS.set(target, offsets[index + 3] + shift, fourth ^ highBytes);
        Buffers.LONGS.set(target, offsets[index + 2] + shift, third ^ (highBytes << 8));
        Buffers.LONGS.set(target, offsets[index + 1] + shift, second ^ lowBytes);
        Buffers.LONGS.set(target, offsets[index] + shift, first ^ (lowBytes << 8));
    }
}
