package org.gngtree.formats;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.gngtree.core.data.RowBlock;

/**
 * One pass over the rows of one file, which either counts or reads them. A reader checks the file's structure; {@link
 * VectorFile} checks the values.
 */
interface RowReader extends Closeable {
    static int checkDimension(String location, long dimension) throws InvalidVectorFileException {
        if (dimension < 1 || dimension > RowBlock.MAX_DIMENSION) {
            throw new InvalidVectorFileException(
                    location,
                    0,
                    "has dimension " + dimension + ", but the dimension must be 1 to " + RowBlock.MAX_DIMENSION);
        }
        return (int) dimension;
    }

    int getDimension();

    /** Returns the names of the columns that form the vector, if the format has any. */
    default List<String> getColumnNames() {
        return List.of();
    }

    /** Returns the number of rows in the file. A text format consumes the file to count them. */
    long countRows() throws IOException;

    void skipRows(long rowCount) throws IOException;

    /**
     * Stores the next {@code rowCount} rows from {@code destination[offset]}, and appends their labels to {@code
     * labels} if there is a label column. The caller never reads past the end.
     */
    void readRows(int rowCount, float[] destination, int offset, List<String> labels) throws IOException;
}
