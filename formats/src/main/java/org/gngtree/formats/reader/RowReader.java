package org.gngtree.formats.reader;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.gngtree.core.data.RowBlock;

/**
 * One pass over the rows of one file, which either counts or reads them. A reader checks the file's structure; {@link
 * VectorFile} checks the values.
 */
public interface RowReader extends Closeable {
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

    /** Returns the column of each axis if the vector is, by default, all scalar columns; otherwise an empty list. */
    default List<String> getDefaultScalarColumns() {
        return List.of();
    }

    /** Refuses the default vector if a column that reading the rows does not decode could be meant. Must precede them. */
    default void checkUnreadColumns(ReadOptions options) throws IOException {}

    /** Returns the lines of text that {@link TitleOrderCheck} compares. */
    default List<String> getTitles() {
        return List.of();
    }

    /** Returns the message of {@link OmittedColumns} for the rows that were read, or an empty string. */
    default String describeOmittedColumns(ReadOptions options) {
        return "";
    }

    /** Returns whether float32 represents every value that the file's types allow. */
    boolean fitsFloat32();

    /** Returns the number of rows in the file. A text format consumes the file to count them. */
    long countRows() throws IOException;

    void skipRows(long rowCount) throws IOException;

    /** Stores the next {@code rowCount} rows, and their labels if there is a label column. The rows must exist. */
    void readRows(int rowCount, RowBatch batch) throws IOException;

    /** Stores up to {@code maxRowCount} rows from row 0, and returns their number. {@link #countRows} may follow. */
    default int readFirstRows(int maxRowCount, RowBatch batch) throws IOException {
        int rowCount = (int) Math.min(maxRowCount, countRows());
        if (rowCount > 0) {
            readRows(rowCount, batch);
        }
        return rowCount;
    }
}
