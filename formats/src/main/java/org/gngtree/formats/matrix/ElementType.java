package org.gngtree.formats.matrix;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.gngtree.formats.reader.RowBatch;

/** The encodings of one coordinate in a binary file. */
public enum ElementType {
    UINT8('u', Byte.BYTES),
    UINT16('u', Short.BYTES),
    UINT32('u', Integer.BYTES),
    UINT64('u', Long.BYTES),
    INT8('i', Byte.BYTES),
    INT16('i', Short.BYTES),
    INT32('i', Integer.BYTES),
    INT64('i', Long.BYTES),
    FLOAT16('f', Short.BYTES),
    FLOAT32('f', Float.BYTES),
    FLOAT64('f', Double.BYTES);

    public static final String DESCRIPTION = "float16, float32, float64 or an integer type";

    /** Fewer elements, as in a row of a narrow HDF5 chunk, do not repay the creation of a buffer view. */
    private static final int MIN_BULK_COUNT = 16;

    private final char kind;
    private final int byteCount;

    ElementType(char kind, int byteCount) {
        this.kind = kind;
        this.byteCount = byteCount;
    }

    /** {@code kind} is NumPy's code: {@code u} for unsigned, {@code i} for signed and {@code f} for floating-point. */
    public static Optional<ElementType> findType(char kind, int byteCount) {
        return Arrays.stream(values())
                .filter(type -> type.kind == kind && type.byteCount == byteCount)
                .findFirst();
    }

    public static double convertUnsigned(long value) {
        return (double) value + (value < 0 ? 0x1p64 : 0);
    }

    public int getByteCount() {
        return byteCount;
    }

    /** Returns whether float32 represents every value of this type. */
    public boolean fitsFloat32() {
        return this == FLOAT32 || byteCount <= Short.BYTES;
    }

    /** Consumes {@code count} elements of {@code source}, and stores them {@code stride} apart from {@code firstIndex}. */
    public void decodeElements(ByteBuffer source, int count, RowBatch batch, int firstIndex, int stride) {
        int endPosition = source.position() + count * byteCount;
        boolean isBulk = stride == 1 && count >= MIN_BULK_COUNT;
        if (this == FLOAT32 && isBulk) {
            batch.setValues(firstIndex, source.asFloatBuffer(), count);
        } else if (this == FLOAT64 && isBulk) {
            batch.setValues(firstIndex, source.asDoubleBuffer(), count);
        } else {
            for (int index = 0; index < count; index++) {
                batch.setValue(firstIndex + index * stride, decodeElement(source));
            }
        }
        source.position(endPosition);
    }

    private double decodeElement(ByteBuffer source) {
        return switch (this) {
            case UINT8 -> Byte.toUnsignedInt(source.get());
            case UINT16 -> Short.toUnsignedInt(source.getShort());
            case UINT32 -> (double) Integer.toUnsignedLong(source.getInt());
            case UINT64 -> convertUnsigned(source.getLong());
            case INT8 -> source.get();
            case INT16 -> source.getShort();
            case INT32 -> source.getInt();
            case INT64 -> (double) source.getLong();
            case FLOAT16 -> Float.float16ToFloat(source.getShort());
            case FLOAT32 -> source.getFloat();
            case FLOAT64 -> source.getDouble();
        };
    }
}
