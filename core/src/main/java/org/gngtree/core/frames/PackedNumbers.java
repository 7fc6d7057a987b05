package org.gngtree.core.frames;

import java.nio.ByteBuffer;
import java.util.BitSet;
import org.gngtree.core.data.Buffers;

/**
 * The optional numbers of one segment, at the start of a frame. Layout: int64 minimum, int64 maximum minus minimum, int32 count of null
 * words, those words as in {@link BitSet#toLongArray}, each number minus the minimum in just enough bits, and 8 bytes of padding.
 */
final class PackedNumbers {
    /** A wider value could span more than the 8 bytes of one read. */
    private static final int MAX_UNALIGNED_BIT_COUNT = 56;

    private static final int HEADER_SIZE = 2 * Long.BYTES + Integer.BYTES;

    private final byte[] frame;
    private final long minimum;
    private final long range;
    private final int nullWordCount;
    private final int bitCount;
    private final long valueMask;
    private final int valuesOffset;

    PackedNumbers(byte[] frame) {
        ByteBuffer header = Buffers.wrap(frame);
        this.frame = frame;
        minimum = header.getLong();
        range = header.getLong();
        nullWordCount = header.getInt();
        bitCount = countBits(range);
        valueMask = bitCount == 0 ? 0 : -1L >>> (Long.SIZE - bitCount);
        valuesOffset = HEADER_SIZE + nullWordCount * Long.BYTES;
    }

    /**
     * Returns a frame with {@code rowCount} of {@code numbers} from {@code firstRow} on, followed by {@code extraSize} zero bytes.
     *
     * @param nullRows counts from {@code firstRow}; the numbers of these rows are ignored
     */
    static byte[] encodeFrame(long[] numbers, int firstRow, int rowCount, BitSet nullRows, int extraSize) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int row = nullRows.nextClearBit(0); row < rowCount; row = nullRows.nextClearBit(row)) {
            for (int end = findRunEnd(nullRows, row, rowCount); row < end; row++) {
                minimum = Math.min(minimum, numbers[firstRow + row]);
                maximum = Math.max(maximum, numbers[firstRow + row]);
            }
        }
        long range = minimum > maximum ? 0 : maximum - minimum;
        int bitCount = countBits(range);
        long[] nullWords = nullRows.toLongArray();
        int valuesOffset = HEADER_SIZE + nullWords.length * Long.BYTES;
        byte[] frame = new byte[valuesOffset + computeValuesSize(rowCount, bitCount) + extraSize];
        Buffers.wrap(frame)
                .putLong(minimum)
                .putLong(range)
                .putInt(nullWords.length)
                .asLongBuffer()
                .put(nullWords);
        long word = 0;
        int usedBitCount = 0;
        int position = valuesOffset;
        for (int row = 0; row < rowCount && bitCount > 0; row++) {
            long value = nullWords.length > 0 && nullRows.get(row) ? 0 : numbers[firstRow + row] - minimum;
            word |= value << usedBitCount;
            usedBitCount += bitCount;
            if (usedBitCount >= Long.SIZE) {
                Buffers.LONGS.set(frame, position, word);
                position += Long.BYTES;
                usedBitCount -= Long.SIZE;
                word = usedBitCount == 0 ? 0 : value >>> (bitCount - usedBitCount);
            }
        }
        Buffers.LONGS.set(frame, position, word);
        return frame;
    }

    private static int findRunEnd(BitSet nullRows, int row, int rowCount) {
        int nextNull = nullRows.nextSetBit(row);
        return nextNull < 0 ? rowCount : nextNull;
    }

    private static int countBits(long range) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(range);
        return bitCount > MAX_UNALIGNED_BIT_COUNT ? Long.SIZE : bitCount;
    }

    private static int computeValuesSize(int rowCount, int bitCount) {
        return Math.ceilDiv(rowCount * bitCount, Byte.SIZE) + Long.BYTES;
    }

    /** Returns the position in the frame after the numbers of {@code rowCount} rows. */
    int getEndOffset(int rowCount) {
        return valuesOffset + computeValuesSize(rowCount, bitCount);
    }

    long getMinimum() {
        return minimum;
    }

    /** Returns the largest result of {@link #getOffset}, which is unsigned. */
    long getRange() {
        return range;
    }

    /** Returns the null bits of the 64 rows from {@code wordIndex * 64} on. */
    long getNullWord(int wordIndex) {
        return wordIndex < nullWordCount ? (long) Buffers.LONGS.get(frame, HEADER_SIZE + wordIndex * Long.BYTES) : 0;
    }

    /** Returns the null bits of {@code rows}, as {@link BitSet#toLongArray} does. */
    long[] selectNullWords(int[] rows) {
        BitSet nullRows = new BitSet();
        for (int index = 0; index < rows.length && nullWordCount > 0; index++) {
            if (isNull(rows[index])) {
                nullRows.set(index);
            }
        }
        return nullRows.toLongArray();
    }

    boolean isNull(int row) {
        return nullWordCount > 0 && (getNullWord(row / Long.SIZE) & (1L << row)) != 0;
    }

    /** Returns the number minus the minimum, or 0 for a null. */
    long getOffset(int row) {
        int bitPosition = row * bitCount;
        return ((long) Buffers.LONGS.get(frame, valuesOffset + (bitPosition >>> 3)) >>> (bitPosition & 7)) & valueMask;
    }

    /** Returns the number, or 0 for a null. */
    long getNumber(int row) {
        return isNull(row) ? 0 : minimum + getOffset(row);
    }
}
