package org.gngtree.formats.matrix;

import java.io.IOException;
import java.nio.ByteOrder;

/** The {@code .fvecs} and {@code .bvecs} formats: per row a little-endian int32 dimension, then the values. */
public final class FvecsFormat {
    private FvecsFormat() {}

    public static MatrixLayout parseLayout(BinaryFile file, ElementType elementType) throws IOException {
        long dimension =
                Integer.toUnsignedLong(file.readHeader(0, Integer.BYTES).getInt());
        // A partial last row counts, so that the reader reports it as truncated.
        long rowCount = Math.ceilDiv(file.getSize(), Integer.BYTES + dimension * elementType.getByteCount());
        return new MatrixLayout(
                0,
                rowCount,
                dimension,
                elementType,
                ByteOrder.LITTLE_ENDIAN,
                MatrixLayout.Arrangement.PREFIXED_ROWS,
                /* endsFile= */ true);
    }
}
