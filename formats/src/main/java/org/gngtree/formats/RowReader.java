package org.gngtree.formats;

import java.io.Closeable;
import java.io.IOException;

/**
 * One pass over the rows of one file. Reading is strictly sequential, so a format needs no random access. A reader
 * checks the file's structure; {@link VectorFiles} checks the values and the agreement between files.
 */
interface RowReader extends Closeable {
    int getDimension();

    /** Returns the number of rows in the file. A format without a header may take a separate pass to count them. */
    long countRows() throws IOException;

    /** Stores the next {@code rowCount} rows from {@code destination[offset]}. The caller never reads past the end. */
    void readRows(int rowCount, float[] destination, int offset) throws IOException;
}
