package org.gngtree.core.io;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;

/** A reusable sequence of bit fields, least significant bit first, which is either written or read. Not thread-safe. */
public final class BitStream {
    private long[] words = new long[2];
    private int position;

    /** Starts to write at most {@code maxBitCount} bits. */
    public void startWriting(int maxBitCount) {
        reset(Math.ceilDiv(maxBitCount, Long.SIZE));
        words[0] = 0;
    }

    /** Appends {@code bits}, which must fit in {@code bitCount} bits, from 0 to 64. */
    public void writeBits(long bits, int bitCount) {
        int index = position >>> 6;
        words[index] |= bits << position;
        // Java masks a shift distance to six bits, so a shift by 1 to 64 takes two steps.
        words[index + 1] = bits >>> 1 >>> ~position;
        position += bitCount;
    }

    /** Consumes {@code bitCount} bits, from 0 to 64. They are the low bits of the result, whose other bits are arbitrary. */
    public long readBits(int bitCount) {
        int index = position >>> 6;
        long bits = (words[index] >>> position) | (words[index + 1] << 1 << ~position);
        position += bitCount;
        return bits;
    }

    /** Returns the number of bytes that hold the written bits. */
    int getByteCount() {
        return Math.ceilDiv(position, Byte.SIZE);
    }

    /** Writes the byte count as a LEB128 integer, and the bytes, to the little-endian {@code buffer}. */
    public void writeTo(ByteBuffer buffer) {
        int byteCount = getByteCount();
        int wordCount = byteCount / Long.BYTES;
        Buffers.putVarint(buffer, byteCount);
        buffer.asLongBuffer().put(words, 0, wordCount);
        buffer.position(buffer.position() + wordCount * Long.BYTES);
        for (int index = 0; index < byteCount % Long.BYTES; index++) {
            buffer.put((byte) (words[wordCount] >>> (index * Byte.SIZE)));
        }
    }

    /** Consumes what {@link #writeTo} wrote, and starts to read it. */
    public void startReading(ByteBuffer buffer) {
        int byteCount = Math.toIntExact(Buffers.getVarint(buffer));
        int wordCount = byteCount / Long.BYTES;
        reset(wordCount + 1);
        buffer.asLongBuffer().get(words, 0, wordCount);
        buffer.position(buffer.position() + wordCount * Long.BYTES);
        words[wordCount] = 0;
        for (int index = 0; index < byteCount % Long.BYTES; index++) {
            words[wordCount] |= Byte.toUnsignedLong(buffer.get()) << (index * Byte.SIZE);
        }
    }

    /** An access at the end of {@code wordCount} words touches two more. */
    private void reset(int wordCount) {
        if (words.length < wordCount + 2) {
            words = Arrays.copyOf(words, wordCount + 2);
        }
        position = 0;
    }
}
