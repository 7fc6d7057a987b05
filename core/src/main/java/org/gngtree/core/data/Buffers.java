package org.gngtree.core.data;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/** Little-endian buffers and bulk transfers that advance the position. */
public final class Buffers {
    private Buffers() {}

    /** Returns the {@code size} bytes that {@code writer} writes. */
    public static byte[] encode(int size, Consumer<ByteBuffer> writer) {
        byte[] bytes = new byte[size];
        writer.accept(wrap(bytes));
        return bytes;
    }

    public static ByteBuffer allocate(int size) {
        return wrap(new byte[size]);
    }

    public static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns a uint8 format version followed by the {@code size} bytes that {@code writer} writes. */
    public static byte[] encodeVersioned(int version, int size, Consumer<ByteBuffer> writer) {
        return encode(1 + size, buffer -> writer.accept(buffer.put((byte) version)));
    }

    /** Wraps the result of {@link #encodeVersioned} and consumes the version, which must equal {@code version}. */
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
