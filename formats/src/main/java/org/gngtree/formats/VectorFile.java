package org.gngtree.formats;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * An input file with its shape. Each failure to read it is an {@link InvalidVectorFileException}.
 *
 * @param columnNames the columns that form the vector, if they are known and named
 * @param titles the lines above the rows that name no column, but can be a header
 * @param omissionMessage names the default vector and the columns that are not imported, or is empty
 * @param hasLargeIntegers whether the inspected rows have integers that can collide in float32 with those of other rows
 */
public record VectorFile(
        InputFile input,
        ReadOptions options,
        int dimension,
        long rowCount,
        List<String> columnNames,
        List<String> titles,
        String omissionMessage,
        boolean hasLargeIntegers) {
    /** Describes a file that is not inspected. */
    public VectorFile(InputFile input, ReadOptions options, int dimension, long rowCount, List<String> columnNames) {
        this(input, options, dimension, rowCount, columnNames, List.of(), "", false);
    }

    /**
     * Returns the memory that reading {@code input} takes beside the rows and fixed buffers, and refuses the file if that
     * exceeds {@code limit}. Reads only metadata.
     */
    public static long estimateDecoderBytes(InputFile input, ReadOptions options, DecoderLimit limit)
            throws IOException {
        long byteCount = VectorFormat.requireFormat(input.getLocation()).estimateDecoderBytes(input, options, limit);
        limit.checkBytes(input.getLocation(), byteCount);
        return byteCount;
    }

    /** Checks the header, the size and the first rows of a file, and counts the rows of a text file. */
    public static VectorFile inspectFile(InputFile input, ReadOptions options) throws IOException {
        try (RowReader reader =
                VectorFormat.requireFormat(input.getLocation()).openReader(input, options, DecoderLimit.HEAP)) {
            LargeIntegers largeIntegers = LargeIntegers.createForCursor();
            reader.checkUnreadColumns(options);
            checkFirstRows(input.getLocation(), reader, options, largeIntegers);
            return new VectorFile(
                    input,
                    options,
                    reader.getDimension(),
                    reader.countRows(),
                    reader.getColumnNames(),
                    reader.getTitles(),
                    reader.describeOmittedColumns(options),
                    !largeIntegers.isEmpty());
        }
    }

    /** Reads only the start of a file, so the result has a {@code rowCount} of 0. */
    public static VectorFile readHeader(InputFile input, ReadOptions options) throws IOException {
        try (RowReader reader =
                VectorFormat.requireFormat(input.getLocation()).openReader(input, options, DecoderLimit.HEAP)) {
            return new VectorFile(
                    input, options, reader.getDimension(), 0, reader.getColumnNames(), reader.getTitles(), "", false);
        }
    }

    /** A cursor checks the rounding too, but its batches can be too short for that if the chunks are small. */
    private static void checkFirstRows(
            String location, RowReader reader, ReadOptions options, LargeIntegers largeIntegers) throws IOException {
        int dimension = reader.getDimension();
        List<String> scalarColumns = reader.getDefaultScalarColumns();
        // An earlier import has settled that the dataset's columns are coordinates.
        boolean checksIdentifiers = scalarColumns.size() > 1
                && !options.allowsIntegerColumns()
                && scalarColumns.stream()
                        .anyMatch(name -> ColumnSelection.indexOfName(options.columnOrder(), name) < 0);
        if (dimension == 0 || !(checksIdentifiers || checksRounding(reader, options))) {
            return;
        }
        int valueCount = RoundingCheck.getBatchRowCount(dimension) * dimension;
        RowBatch sample = new RowBatch(
                dimension,
                new float[valueCount],
                0,
                reader.fitsFloat32() ? null : new double[valueCount],
                new ArrayList<>());
        int rowCount = reader.readFirstRows(RoundingCheck.getBatchRowCount(dimension), sample);
        checkFinite(location, sample, 0, rowCount);
        if (checksIdentifiers) {
            IdentifierCheck.checkColumns(location, scalarColumns, sample, rowCount);
        }
        if (checksRounding(reader, options)) {
            new RoundingCheck(location, dimension, largeIntegers).checkRows(sample, 0, rowCount);
        }
    }

    private static boolean checksRounding(RowReader reader, ReadOptions options) {
        return !reader.fitsFloat32() && !options.allowsRounding();
    }

    private static void checkFinite(String location, RowBatch batch, long firstRow, int rowCount)
            throws InvalidVectorFileException {
        int dimension = batch.dimension();
        if (areFinite(batch.values(), batch.offset(), batch.offset() + rowCount * dimension)) {
            return;
        }
        for (int index = 0; index < rowCount * dimension; index++) {
            float value = batch.values()[batch.offset() + index];
            if (!Float.isFinite(value)) {
                throw new InvalidVectorFileException(
                        location,
                        firstRow + index / dimension,
                        "has " + value + " in column " + index % dimension
                                + " (both count from 0); every value must be a finite float32");
            }
        }
    }

    /** The loop has no branch, so the JIT compiler vectorizes it. Only the largest exponent carries into the sign bit. */
    private static boolean areFinite(float[] values, int start, int end) {
        int bits = 0;
        for (int index = start; index < end; index++) {
            bits |= (Float.floatToRawIntBits(values[index]) & Integer.MAX_VALUE) + (1 << (Float.PRECISION - 1));
        }
        return bits >= 0;
    }

    /** Opens the file at row 0. */
    public RowCursor openCursor() throws IOException {
        return openCursor(DecoderLimit.HEAP);
    }

    /** Opens the file at row 0. The cursor refuses a page or a chunk that would exceed {@code limit}. */
    public RowCursor openCursor(DecoderLimit limit) throws IOException {
        return openCursor(LargeIntegers.createForCursor(), limit);
    }

    /** Opens the file at row 0, and checks its rounding against the {@code largeIntegers} of earlier files too. */
    public RowCursor openCursor(LargeIntegers largeIntegers) throws IOException {
        return openCursor(largeIntegers, DecoderLimit.HEAP);
    }

    private RowCursor openCursor(LargeIntegers largeIntegers, DecoderLimit limit) throws IOException {
        RowReader reader = VectorFormat.requireFormat(input.getLocation()).openReader(input, options, limit);
        if (reader.getDimension() != dimension) {
            reader.close();
            throw new InvalidVectorFileException(
                    input.getLocation(),
                    0,
                    "has dimension " + reader.getDimension() + ", but " + dimension + " is expected");
        }
        return new RowCursor(reader, largeIntegers);
    }

    /** Reads rows in ascending order and checks every value. Not thread-safe. */
    public final class RowCursor implements Closeable {
        private final RowReader reader;
        private final RoundingCheck roundingCheck;
        private final double @Nullable [] exactValues;
        private long nextRow;

        private RowCursor(RowReader reader, LargeIntegers largeIntegers) {
            this.reader = reader;
            roundingCheck = new RoundingCheck(input.getLocation(), dimension, largeIntegers);
            exactValues = checksRounding(reader, options)
                    ? new double[RoundingCheck.getBatchRowCount(dimension) * dimension]
                    : null;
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
            int maxBatchRowCount = exactValues == null ? count : RoundingCheck.getBatchRowCount(dimension);
            for (int row = 0; row < count; row += maxBatchRowCount) {
                int batchRowCount = Math.min(maxBatchRowCount, count - row);
                RowBatch batch = new RowBatch(dimension, destination, offset + row * dimension, exactValues, labels);
                reader.readRows(batchRowCount, batch);
                checkFinite(input.getLocation(), batch, firstRow + row, batchRowCount);
                if (exactValues != null) {
                    roundingCheck.checkRows(batch, firstRow + row, batchRowCount);
                }
            }
            nextRow = firstRow + count;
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

        /** Refuses a file without exactly {@code rowCount} rows. This consumes a text file, and so checks its end too. */
        public void checkRowCount() throws IOException {
            long actualRowCount = reader.countRows();
            if (actualRowCount != rowCount) {
                throw new InvalidVectorFileException(
                        input.getLocation(), "has " + actualRowCount + " rows, but row_count is " + rowCount);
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
