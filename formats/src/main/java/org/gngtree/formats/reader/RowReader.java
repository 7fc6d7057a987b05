package org.gngtree.formats.reader;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.gngtree.core.data.RowBlock;

/**
 * One pass over the rows of one file, which either counts or reads them. A reader checks the file's structure; its caller checks the values.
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

    /** Returns 0 for a table without rows. */
    int getDimension();

    /** Returns the columns that the file supplies. By default it is a matrix, which is read by position. */
    default FileColumns getColumns(ReadOptions options) {
        return new FileColumns(options.listStoredNames(), ValueColumns.selectColumns(options, _ -> false), List.of());
    }

    /** Returns the number of values in each vector column of a table. It is empty for a matrix. */
    default List<Integer> listColumnLengths() {
        return List.of();
    }

    /** Describes what was omitted from the rows that were read or counted, apart from {@link FileColumns#omittedNames}. */
    default List<String> listMessages() {
        return List.of();
    }

    /** Returns whether float32 represents every value that the file's types allow. */
    boolean fitsFloat32();

    /** Returns the number of rows in the file. A text format consumes the file to count them. */
    long countRows() throws IOException;

    void skipRows(long rowCount) throws IOException;

    /** Stores the next {@code rowCount} rows, and their labels if there is a label column. The rows must exist. */
    void readRows(int rowCount, RowBatch batch) throws IOException;

    /** Stores up to {@code maxRowCount} rows from the current position {@code nextRow}, and returns their number. {@link #countRows} may follow. */
    default int readAvailableRows(long nextRow, int maxRowCount, RowBatch batch) throws IOException {
        int rowCount = (int) Math.min(maxRowCount, countRows() - nextRow);
        if (rowCount > 0) {
            readRows(rowCount, batch);
        }
        return rowCount;
    }
}
