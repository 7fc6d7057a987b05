package org.gngtree.core.gng;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Little-endian buffers and bulk transfers that advance the position, for the encodings of training state and trees. */
public final class Buffers {
    private Buffers() {}

    public static ByteBuffer allocate(int size) {
        return wrap(new byte[size]);
    }

    public static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Allocates space for a uint8 format version, which is written, and {@code size} more bytes. */
    public static ByteBuffer allocateVersioned(int version, int size) {
        return allocate(1 + size).put((byte) version);
    }

    /** Wraps the result of {@link #allocateVersioned} and consumes the version, which must equal {@code version}. */
    public static ByteBuffer wrapVersioned(byte[] bytes, String formatName, int version) {
        ByteBuffer buffer = wrap(bytes);
        int actualVersion = Byte.toUnsignedInt(buffer.get());
        if (actualVersion != version) {
            throw new IllegalArgumentException(formatName + " has format version " + actualVersion
                    + ", but this release reads version " + version);
        }
        return buffer;
    }

    public static void putFloats(ByteBuffer buffer, float[] values) {
        buffer.asFloatBuffer().put(values);
        buffer.position(buffer.position() + values.length * Float.BYTES);
    }

    public static float[] getFloats(ByteBuffer buffer, int count) {
        float[] values = new float[count];
        buffer.asFloatBuffer().get(values);
        buffer.position(buffer.position() + count * Float.BYTES);
        return values;
    }
}
