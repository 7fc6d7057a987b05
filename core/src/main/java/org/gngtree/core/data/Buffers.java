package org.gngtree.core.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/** Little-endian buffers and bulk transfers that advance the position. */
public final class Buffers {
    /** Reads and writes a long at any offset of a byte array. */
    public static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    public static final int MAX_VARINT_SIZE = 10;

    private static final int BITS_PER_VARINT_BYTE = 7;
    private static final int SHORT_COPY_SIZE = 24;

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

    /** Like {@link System#arraycopy} for ranges that do not overlap, but faster for a few bytes. It may overwrite up to 24 bytes after the target range. */
    public static void copyAhead(byte[] source, int sourceOffset, byte[] target, int targetOffset, int size) {
        if (size <= SHORT_COPY_SIZE
                && sourceOffset <= source.length - SHORT_COPY_SIZE
                && targetOffset <= target.length - SHORT_COPY_SIZE) {
            for (int offset = 0; offset < SHORT_COPY_SIZE; offset += Long.BYTES) {
                LONGS.set(target, targetOffset + offset, (long) LONGS.get(source, sourceOffset + offset));
            }
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, size);
        }
    }

    /** Writes an unsigned LEB128 integer. */
    public static void putVarint(ByteBuffer buffer, long value) {
        long rest = value;
        for (; rest >>> BITS_PER_VARINT_BYTE != 0; rest >>>= BITS_PER_VARINT_BYTE) {
            buffer.put((byte) (rest | 0x80));
        }
        buffer.put((byte) rest);
    }

    public static long getVarint(ByteBuffer buffer) {
        long value = 0;
        for (int shift = 0; ; shift += BITS_PER_VARINT_BYTE) {
            byte next = buffer.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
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
