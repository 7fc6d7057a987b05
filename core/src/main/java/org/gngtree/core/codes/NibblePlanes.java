package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.FULL_BLOCK_SIZE;
import static org.gngtree.core.data.Buffers.LONGS;

/**
 * The 16 columns of stage 0, rearranged in memory. The low nibble of a code is its cell divided by 4, which suffices to exclude
 * most blocks, so a scan first reads only {@code coarse}: 8 instead of 16 bytes per row.
 *
 * <p>A block has 8 columns in each array. Column {@code c} holds axis {@code c} in its low nibbles and axis {@code c + 8} in its high ones.
 *
 * @param coarse the low nibbles of the original bytes
 * @param fine their high nibbles
 */
record NibblePlanes(byte[] coarse, byte[] fine) {
    static final int BLOCK_SIZE = FULL_BLOCK_SIZE / 2;
    static final long LOW_NIBBLES = 0x0F0F0F0F0F0F0F0FL;

    static NibblePlanes splitColumns(byte[] columns) {
        NibblePlanes planes = new NibblePlanes(new byte[columns.length / 2], new byte[columns.length / 2]);
        for (int offset = 0; offset < planes.coarse.length; offset += BLOCK_SIZE) {
            exchangeNibbles(
                    columns, 2 * offset, columns, 2 * offset + BLOCK_SIZE, planes.coarse, offset, planes.fine, offset);
        }
        return planes;
    }

    /** Reads each cache line of the mask {@code blocks}, counted from {@code firstBlock}, so that their misses overlap, and returns a sum of bytes. */
    int prefetchCoarse(int firstBlock, long blocks) {
        int sum = 0;
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            sum += prefetchBlock(coarse, firstBlock + Long.numberOfTrailingZeros(remaining));
        }
        return sum;
    }

    /** Like {@link #prefetchCoarse}, for both planes of one block. */
    int prefetchPlanes(int block) {
        return prefetchBlock(coarse, block) + prefetchBlock(fine, block);
    }

    private static int prefetchBlock(byte[] plane, int block) {
        int sum = plane[block * BLOCK_SIZE + BLOCK_SIZE - 1];
        for (int column = 0; column < BLOCK_SIZE; column += CodeSegment.BLOCK_ROW_COUNT) {
            sum += plane[block * BLOCK_SIZE + column];
        }
        return sum;
    }

    /** Returns the argument of {@link #splitColumns}. */
    byte[] joinColumns() {
        byte[] columns = new byte[2 * coarse.length];
        for (int block = 0; block < coarse.length / BLOCK_SIZE; block++) {
            joinBlock(block, columns, block * FULL_BLOCK_SIZE);
        }
        return columns;
    }

    /** Stores the original 16 columns of {@code block} from {@code offset}. */
    void joinBlock(int block, byte[] columns, int offset) {
        exchangeNibbles(
                coarse, block * BLOCK_SIZE, fine, block * BLOCK_SIZE, columns, offset, columns, offset + BLOCK_SIZE);
    }

    /** Copies two half blocks, with the high nibbles of the first and the low nibbles of the second exchanged. This is its own inverse. */
    private static void exchangeNibbles(
            byte[] first,
            int firstOffset,
            byte[] second,
            int secondOffset,
            byte[] low,
            int lowOffset,
            byte[] high,
            int highOffset) {
        for (int index = 0; index < BLOCK_SIZE; index += Long.BYTES) {
            long firstWord = (long) LONGS.get(first, firstOffset + index);
            long secondWord = (long) LONGS.get(second, secondOffset + index);
            long difference = ((firstWord >>> 4) ^ secondWord) & LOW_NIBBLES;
            LONGS.set(low, lowOffset + index, firstWord ^ (difference << 4));
            LONGS.set(high, highOffset + index, secondWord ^ difference);
        }
    }
}
