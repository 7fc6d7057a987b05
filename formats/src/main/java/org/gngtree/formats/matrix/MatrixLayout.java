package org.gngtree.formats.matrix;

import java.nio.ByteOrder;

/**
 * The location and encoding of the rows of a binary file, as its header declares them.
 *
 * @param dataOffset the file position of the first row
 * @param endsFile whether nothing may follow the last row
 */
public record MatrixLayout(
        long dataOffset,
        long rowCount,
        long dimension,
        ElementType elementType,
        ByteOrder byteOrder,
        Arrangement arrangement,
        boolean endsFile) {

    /** The order of the elements. */
    public enum Arrangement {
        ROW_MAJOR,
        /** Row-major, with the dimension as an int32 in front of every row. */
        PREFIXED_ROWS,
        COLUMN_MAJOR
    }

    /** Returns the number of bytes that each row adds to the file. */
    public long getRowBytes() {
        return dimension * elementType.getByteCount() + (arrangement == Arrangement.PREFIXED_ROWS ? Integer.BYTES : 0);
    }
}
