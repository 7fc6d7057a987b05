package org.gngtree.formats;

import java.io.IOException;
import java.nio.ByteOrder;

/** The {@code .fvecs} format: for each row an int32 dimension and the float32 values, all little-endian. */
final class FvecsFormat {
    private FvecsFormat() {}

    static MatrixLayout parseLayout(BinaryFile file) throws IOException {
        long dimension =
                Integer.toUnsignedLong(file.readHeader(0, Integer.BYTES).getInt());
        // A partial last row counts, so that the reader reports it as truncated.
        long rowCount = Math.ceilDiv(file.getSize(), Integer.BYTES + dimension * Float.BYTES);
        return new MatrixLayout(
                0,
                rowCount,
                dimension,
                ElementType.FLOAT32,
                ByteOrder.LITTLE_ENDIAN,
                MatrixLayout.Arrangement.PREFIXED_ROWS);
    }
}
