package org.gngtree.core.cells;

import java.util.Arrays;
import org.gngtree.core.codes.CodeSegment;

/** One bit for each row of a segment. Groups are not aligned with segments, so 64 bits can be accessed at any row from -63. */
final class SegmentMask {
    /** The first and the last word are padding. */
    private final long[] words = new long[CodeSegment.MAX_ROW_COUNT / Long.SIZE + 2];

    /** Clears all bits that a segment of {@code rowCount} rows can access. */
    void clearRows(int rowCount) {
        Arrays.fill(words, 0, Math.ceilDiv(rowCount, Long.SIZE) + 2, 0);
    }

    void setRows(int firstRow, int endRow) {
        for (int row = firstRow; row < endRow; row += Long.SIZE - row % Long.SIZE) {
            words[row / Long.SIZE + 1] |= -1L >>> Math.max(0, Long.SIZE - (endRow - row)) << (row % Long.SIZE);
        }
    }

    long getWord(int word) {
        return words[word + 1];
    }

    long getBits(int firstRow) {
        int word = (firstRow + Long.SIZE) / Long.SIZE;
        // Shift distances are taken modulo 64, so a distance of 64 needs two shifts.
        return (words[word] >>> firstRow) | (words[word + 1] << 1 << ~firstRow);
    }

    void flipBits(int firstRow, long bits) {
        int word = (firstRow + Long.SIZE) / Long.SIZE;
        words[word] ^= bits << firstRow;
        words[word + 1] ^= bits >>> 1 >>> ~firstRow;
    }
}
