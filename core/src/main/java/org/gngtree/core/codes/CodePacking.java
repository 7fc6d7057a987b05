package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.FULL_BLOCK_SIZE;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Unpacks the columns of a {@link CodeSegment}, eight rows at a time. */
final class CodePacking {
    static final long HIGH_BITS = 0xC0C0C0C0C0C0C0C0L;

    private static final int PART_COUNT = 3;
    private static final ValueLayout.OfLong WORDS = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);

    private CodePacking() {}

    /** Stores the 16 columns of a packed block at {@code offset} of the buffer of a {@link TileReader}, from the three stages before it. */
    static void unpackBlock(MemorySegment buffer, int offset) {
        for (long index = offset; index < offset + FULL_BLOCK_SIZE; index += Long.BYTES) {
            long bits = 0;
            for (int part = 1; part <= PART_COUNT; part++) {
                bits |= (buffer.get(WORDS, index - (long) part * TileReader.STAGE_SIZE) & HIGH_BITS) >>> (2 * part);
            }
            buffer.set(WORDS, index, bits);
        }
    }
}
