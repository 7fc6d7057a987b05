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
    private final int columnCount;

    /** The words of a row that hold its code bytes. Its error and its id follow. */
    private final int codeWordCount;

    private final int stride;
    private final long[] words;
    private final int[] columnOffsets;
    private final long[] tile = new long[Long.BYTES];
    private final long[] blockWords;

    CodeTable(int columnCount, int rowCount) {
        this.columnCount = columnCount;
        codeWordCount = Math.ceilDiv(columnCount, Long.BYTES);
        stride = codeWordCount + 2;
        // The padding receives the rows that fill the last block of a frame.
        words = new long[Math.multiplyExact(rowCount + BLOCK_ROW_COUNT, stride)];
        columnOffsets = new int[columnCount];
        blockWords = new long[BLOCK_ROW_COUNT * stride];
    }

    /** Stores the rows of a frame from {@code firstRow} on, and overwrites up to 63 further rows. */
    void loadFrame(CodeFrame frame, byte[] bytes, long[] ids, int firstRow) {
        for (int block = 0; block < frame.getBlockCount(); block++) {
            frame.locateColumns(block, columnOffsets);
            int blockStart = (firstRow + block * BLOCK_ROW_COUNT) * stride;
            for (int word = 0; word < codeWordCount; word++) {
                for (int row = 0; row < BLOCK_ROW_COUNT; row += Long.BYTES) {
                    loadTile(bytes, word * Long.BYTES, row, blockStart + row * stride + word);
                }
            }
        }
        for (int row = 0; row < ids.length; row++) {
            setScalars(firstRow + row, bytes[CodeFrame.ERROR_OFFSET + row], ids[row]);
        }
    }

    /** Reads the code bytes of {@code row} from {@code source}, where seven further bytes must be readable. */
    void loadRow(int row, byte[] source, int offset, byte error, long id) {
        for (int word = 0; word < codeWordCount; word++) {
            words[row * stride + word] = (long) Buffers.LONGS.get(source, offset + word * Long.BYTES);
        }
        setScalars(row, error, id);
    }

    /** Writes the errors and the columns of a frame with {@code rows} to {@code bytes}, and appends their ids to {@code ids}. */
    void storeFrame(CodeFrame frame, int[] rows, byte[] bytes, LongBuffer ids) {
        int rowCount = frame.getRowCount();
        for (int block = 0; block < frame.getBlockCount(); block++) {
            int firstRow = block * BLOCK_ROW_COUNT;
            // This loop does nothing else, so that many cache misses overlap.
            for (int lane = 0; lane < BLOCK_ROW_COUNT; lane++) {
                int row = rows[Math.min(firstRow + lane, rowCount - 1)];
                System.arraycopy(words, row * stride, blockWords, lane * stride, stride);
            }
            for (int lane = 0; lane < Math.min(BLOCK_ROW_COUNT, rowCount - firstRow); lane++) {
                bytes[CodeFrame.ERROR_OFFSET + firstRow + lane] = (byte) blockWords[lane * stride + codeWordCount];
                ids.put(blockWords[lane * stride + codeWordCount + 1]);
            }
            frame.locateColumns(block, columnOffsets);
            for (int word = 0; word < codeWordCount; word++) {
                for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += Long.BYTES) {
                    storeTile(bytes, word * Long.BYTES, lane, lane * stride + word);
                }
            }
        }
    }

    private void setScalars(int row, byte error, long id) {
        words[row * stride + codeWordCount] = error;
        words[row * stride + codeWordCount + 1] = id;
    }

    /** A tile has eight columns of eight rows. */
    private void loadTile(byte[] bytes, int firstColumn, int firstLane, int firstWord) {
        for (int index = 0; index < Long.BYTES; index++) {
            int column = Math.min(firstColumn + index, columnCount - 1);
            tile[index] = (long) Buffers.LONGS.get(bytes, columnOffsets[column] + firstLane);
        }
        transposeTile(tile);
        for (int index = 0; index < Long.BYTES; index++) {
            words[firstWord + index * stride] = tile[index];
        }
    }

    private void storeTile(byte[] bytes, int firstColumn, int firstLane, int firstWord) {
        for (int index = 0; index < Long.BYTES; index++) {
            tile[index] = blockWords[firstWord + index * stride];
        }
        transposeTile(tile);
        // In descending order, the last column overwrites the padding of its word.
        for (int index = Long.BYTES - 1; index >= 0; index--) {
            int column = Math.min(firstColumn + index, columnCount - 1);
            Buffers.LONGS.set(bytes, columnOffsets[column] + firstLane, tile[index]);
        }
    }

    /** Exchanges byte {@code i} of word {@code j} with byte {@code j} of word {@code i}. */
    private static void transposeTile(long[] tile) {
        exchangeQuarters(tile, 0, 1, 2, 3, 4, 0x00000000FFFFFFFFL);
        exchangeQuarters(tile, 0, 1, 4, 5, 2, 0x0000FFFF0000FFFFL);
        exchangeQuarters(tile, 0, 2, 4, 6, 1, 0x00FF00FF00FF00FFL);
    }

    private static void exchangeQuarters(
            long[] tile, int first, int second, int third, int fourth, int distance, long mask) {
        exchangeBytes(tile, first, distance, mask);
        exchangeBytes(tile, second, distance, mask);
        exchangeBytes(tile, third, distance, mask);
        exchangeBytes(tile, fourth, distance, mask);
    }

    private static void exchangeBytes(long[] tile, int index, int distance, long mask) {
        long difference = ((tile[index] >>> (distance * Byte.SIZE)) ^ tile[index + distance]) & mask;
        tile[index] ^= difference << (distance * Byte.SIZE);
        tile[index + distance] ^= difference;
    }
}
