package org.gngtree.formats;

import java.nio.ByteBuffer;

/** The encodings of one coordinate in a binary file. */
enum ElementType {
    UINT8(Byte.BYTES),
    INT8(Byte.BYTES),
    FLOAT16(Short.BYTES),
    FLOAT32(Float.BYTES),
    FLOAT64(Double.BYTES);

    private final int byteCount;

    ElementType(int byteCount) {
        this.byteCount = byteCount;
    }

    int getByteCount() {
        return byteCount;
    }

    /** Consumes {@code count} elements of {@code source}, rounds them to float32 and stores them {@code stride} apart. */
    void decodeElements(ByteBuffer source, int count, float[] destination, int offset, int stride) {
        if (this == FLOAT32 && stride == 1) {
            source.asFloatBuffer().get(destination, offset, count);
            source.position(source.position() + count * byteCount);
            return;
        }
        for (int index = 0; index < count; index++) {
            destination[offset + index * stride] = switch (this) {
                case UINT8 -> Byte.toUnsignedInt(source.get());
                case INT8 -> source.get();
                case FLOAT16 -> Float.float16ToFloat(source.getShort());
                case FLOAT32 -> source.getFloat();
                case FLOAT64 -> (float) source.getDouble();
            };
        }
    }
}
