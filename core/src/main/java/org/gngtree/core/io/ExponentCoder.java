package org.gngtree.core.io;

/**
 * A fixed prefix code for the 4-bit exponents of {@link RowPacker}, of which typical values need 2.5 to 3.1 bits.
 *
 * <p>An exponent is coded as its lowest bit and, in unary, its class: {12, 13}, {10, 11}, {9, 14}, {7, 8} or the rest, which
 * adds its three other bits. A group of 64 exponents is coded at once, as one mask per bit of the code. Each mask holds only the
 * exponents whose code is that long.
 */
final class ExponentCoder {
    /** The words of a group, each with eight exponents. */
    static final int GROUP_WORD_COUNT = 8;

    static final int MAX_CODE_BITS = 8;

    /** Eight exponents with the shortest code, to fill a group. */
    static final int PADDING_WORD = 0xCCCCCCCC;

    private static final int[] CODE_BITS = {8, 8, 8, 8, 8, 8, 8, 5, 5, 4, 3, 3, 2, 2, 4, 8};
    private static final long LOW_BITS = 0x1111111111111111L;

    private ExponentCoder() {}

    /** Returns the length of the code of {@code exponent}, from 0 to 15. */
    static int getCodeBits(int exponent) {
        return CODE_BITS[exponent];
    }

    /** Writes the group at {@code words[offset]}. */
    static void encodeGroup(int[] words, int offset, BitStream stream) {
        long first = joinWords(words, offset);
        long second = joinWords(words, offset + 2);
        long third = joinWords(words, offset + 4);
        long fourth = joinWords(words, offset + 6);
        long bit0 = transposeBits(first, second, third, fourth, 0);
        long bit1 = transposeBits(first, second, third, fourth, 1);
        long bit2 = transposeBits(first, second, third, fourth, 2);
        long bit3 = transposeBits(first, second, third, fourth, 3);
        long afterClass0 = ~(bit3 & bit2 & ~bit1);
        long afterClass1 = afterClass0 & ~(bit3 & ~bit2 & bit1);
        long afterClass2 = afterClass1 & ~(bit3 & (bit2 ^ bit0) & (bit1 ^ bit0));
        long afterClass3 = afterClass2 & (~(bit3 ^ bit0) | (bit2 ^ bit0) | (bit1 ^ bit0));
        stream.writeBits(bit0, Long.SIZE);
        stream.writeBits(afterClass0, Long.SIZE);
        writeSelected(stream, afterClass1, afterClass0);
        writeSelected(stream, afterClass2, afterClass1);
        writeSelected(stream, afterClass3, afterClass2);
        writeSelected(stream, bit1, afterClass3);
        writeSelected(stream, bit2, afterClass3);
        writeSelected(stream, bit3, afterClass3);
    }

    /** Reverses {@link #encodeGroup}. */
    static void decodeGroup(BitStream stream, int[] words, int offset) {
        long bit0 = stream.readBits(Long.SIZE);
        long afterClass0 = stream.readBits(Long.SIZE);
        long afterClass1 = readSelected(stream, afterClass0);
        long afterClass2 = readSelected(stream, afterClass1);
        long afterClass3 = readSelected(stream, afterClass2);
        long class3 = afterClass2 ^ afterClass3;
        long middleBits = ((afterClass1 ^ afterClass2) & ~bit0) | (class3 & bit0);
        long bit1 = readSelected(stream, afterClass3) | middleBits | (afterClass0 ^ afterClass1);
        long bit2 = readSelected(stream, afterClass3) | middleBits | ~afterClass0;
        long bit3 = readSelected(stream, afterClass3) | ~afterClass2 | (class3 & ~bit0);
        for (int pair = 0; pair < GROUP_WORD_COUNT / 2; pair++) {
            long exponents = transposeBits(bit0, bit1, bit2, bit3, pair);
            words[offset + 2 * pair] = (int) exponents;
            words[offset + 2 * pair + 1] = (int) (exponents >>> Integer.SIZE);
        }
    }

    private static long joinWords(int[] words, int offset) {
        return Integer.toUnsignedLong(words[offset]) | ((long) words[offset + 1] << Integer.SIZE);
    }

    /** Returns row {@code index} of the transposed 4-by-4 bit matrices that the four arguments hold at each multiple of four bits. */
    private static long transposeBits(long first, long second, long third, long fourth, int index) {
        return ((first >>> index) & LOW_BITS)
                | (((second >>> index) & LOW_BITS) << 1)
                | (((third >>> index) & LOW_BITS) << 2)
                | (((fourth >>> index) & LOW_BITS) << 3);
    }

    private static void writeSelected(BitStream stream, long bits, long mask) {
        stream.writeBits(Long.compress(bits, mask), Long.bitCount(mask));
    }

    private static long readSelected(BitStream stream, long mask) {
        return Long.expand(stream.readBits(Long.bitCount(mask)), mask);
    }
}
