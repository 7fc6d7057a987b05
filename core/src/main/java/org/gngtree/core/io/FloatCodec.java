package org.gngtree.core.io;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Copies rows between float arrays and little-endian bytes at any alignment. */
public final class FloatCodec {
    private static final ValueLayout.OfFloat LAYOUT =
            ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private FloatCodec() {}

    public static void encodeFloats(
            float[] source, int sourceOffset, byte[] destination, int destinationOffset, int count) {
        MemorySegment.copy(source, sourceOffset, MemorySegment.ofArray(destination), LAYOUT, destinationOffset, count);
    }

    public static void decodeFloats(
            byte[] source, int sourceOffset, float[] destination, int destinationOffset, int count) {
        MemorySegment.copy(MemorySegment.ofArray(source), LAYOUT, sourceOffset, destination, destinationOffset, count);
    }

    static void decodeFloats(
            MemorySegment source, int sourceOffset, float[] destination, int destinationOffset, int count) {
        MemorySegment.copy(source, LAYOUT, sourceOffset, destination, destinationOffset, count);
    }
}
