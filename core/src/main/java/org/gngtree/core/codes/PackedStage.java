package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.FULL_BLOCK_SIZE;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Moves the codes of a packed stage to and from the high bits of the three stages before it, eight rows at a time. */
final class PackedStage {
    static final long HIGH_BITS = 0xC0C0C0C0C0C0C0C0L;

    private static final int PART_COUNT = 3;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private PackedStage() {}

    static void packColumn(byte[] codes, byte[][] stages, int stage, int offset) {
        for (int part = 1; part <= PART_COUNT; part++) {
            byte[] target = stages[stage - part];
            for (int row = 0; row < BLOCK_ROW_COUNT; row += Long.BYTES) {
                long bits = (long) LONGS.get(codes, row) << (2 * part) & HIGH_BITS;
                LONGS.set(target, offset + row, (long) LONGS.get(target, offset + row) | bits);
            }
        }
    }

    /** Stores the 16 columns that start at {@code offset} at the same offset of {@code codes}. */
    static void unpackBlock(byte[][] stages, int stage, int offset, byte[] codes) {
        for (int index = offset; index < offset + FULL_BLOCK_SIZE; index += Long.BYTES) {
            long bits = 0;
            for (int part = 1; part <= PART_COUNT; part++) {
                bits |= ((long) LONGS.get(stages[stage - part], index) & HIGH_BITS) >>> (2 * part);
            }
            LONGS.set(codes, index, bits);
        }
    }
}
