package org.gngtree.formats;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.formats.storage.InputFile;

/**
 * An input file with its shape. Each failure to read it is an {@link InvalidVectorFileException}.
 *
 * @param columnNames the columns that form the vector, if they are known and named
 */
public record VectorFile(InputFile input, ReadOptions options, int dimension, long rowCount, List<String> columnNames) {
    /** Checks the header and the size of a binary file, or counts the rows of a text file. */
    public static VectorFile inspectFile(InputFile input, ReadOptions options) throws IOException {
        try (RowReader reader = VectorFormat.requireFormat(input.getLocation()).openReader(input, options)) {
            return new VectorFile(input, options, reader.getDimension(), reader.countRows(), reader.getColumnNames());
        }
    }

    /** Opens the file at row 0. */
    public RowCursor openCursor() throws IOException {
        RowReader reader = VectorFormat.requireFormat(input.getLocation()).openReader(input, options);
        if (reader.getDimension() != dimension) {
            reader.close();
            throw new InvalidVectorFileException(
                    input.getLocation(),
                    0,
                    "has dimension " + reader.getDimension() + ", but " + dimension + " is expected");
        }
        return new RowCursor(reader);
    }

    /** Reads rows in ascending order and checks every value. Not thread-safe. */
    public final class RowCursor implements Closeable {
        private final RowReader reader;
        private long nextRow;

        private RowCursor(RowReader reader) {
            this.reader = reader;
        }

        VectorFile getFile() {
            return VectorFile.this;
        }

        /**
         * Stores {@code count} rows from {@code destination[offset]}, and returns their labels, or an empty list if
         * there is no label column. {@code firstRow} must not precede the end of the previous call's rows.
         */
        public List<String> readRows(long firstRow, int count, float[] destination, int offset) throws IOException {
            List<String> labels = new ArrayList<>();
            reader.skipRows(firstRow - nextRow);
            reader.readRows(count, destination, offset, labels);
            nextRow = firstRow + count;
            for (int index = 0; index < count * dimension; index++) {
                float value = destination[offset + index];
                if (!Float.isFinite(value)) {
                    throw new InvalidVectorFileException(
                            input.getLocation(),
                            firstRow + index / dimension,
                            "has " + value + " in column " + index % dimension
                                    + " (both count from 0); every value must be a finite float32");
                }
            }
            if (Boolean.TRUE.equals(options.normalizes())) {
                for (int row = 0; row < count; row++) {
                    normalizeRow(firstRow + row, destination, offset + row * dimension);
                }
            }
            if (nextRow == rowCount) {
                checkUnchanged();
            }
            return labels;
        }

        private void normalizeRow(long rowNumber, float[] values, int offset) throws InvalidVectorFileException {
            double squaredLength = 0;
            for (int index = offset; index < offset + dimension; index++) {
                squaredLength += (double) values[index] * values[index];
            }
            if (squaredLength == 0) {
                throw new InvalidVectorFileException(
                        input.getLocation(),
                        rowNumber,
                        "is a zero vector, which --normalize cannot scale to length 1; remove the row");
            }
            double length = Math.sqrt(squaredLength);
            for (int index = offset; index < offset + dimension; index++) {
                values[index] = (float) (values[index] / length);
            }
        }

        void checkUnchanged() throws IOException {
            if (!input.isUnchanged()) {
                throw new InvalidVectorFileException(input.getLocation(), "was modified while it was being read");
            }
        }

        @Override
        public void close() throws IOException {
            reader.close();
        }
    }
}
