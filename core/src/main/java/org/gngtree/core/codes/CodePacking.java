package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.FULL_BLOCK_SIZE;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes and unpacks the columns of a {@link CodeSegment}, eight rows at a time. */
final class CodePacking {
    static final long HIGH_BITS = 0xC0C0C0C0C0C0C0C0L;

    private static final int PART_COUNT = 3;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private CodePacking() {}

    /** Stores eight codes. The stages before a packed stage must be stored first. */
    static void storeCodes(long codes, byte[][] stages, int stage, int offset) {
        if (!CodeSegment.isPacked(stage)) {
            LONGS.set(stages[stage], offset, codes);
            return;
        }
        for (int part = 1; part <= PART_COUNT; part++) {
            byte[] target = stages[stage - part];
            LONGS.set(target, offset, (long) LONGS.get(target, offset) | (codes << (2 * part) & HIGH_BITS));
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
