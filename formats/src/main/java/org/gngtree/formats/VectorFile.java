package org.gngtree.formats;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.formats.reader.AttributeValues;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.reader.ValueColumns;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * An input file that is bound to the schema in its {@code options}. Each failure to read it is an {@link InvalidVectorFileException}.
 *
 * @param messages describe the columns and lines that the inspection has omitted
 */
public record VectorFile(InputFile input, ReadOptions options, long rowCount, List<String> messages) {
    /** Describes a file that another process has inspected. It can be a first file, unless the schema has names. */
    public VectorFile(InputFile input, ReadOptions options, long rowCount) {
        this(
                input,
                options.toBuilder()
                        .setIsFirstFile(options.listStoredNames().isEmpty())
                        .build(),
                rowCount,
                List.of());
    }

    public DatasetSchema getSchema() {
        return Objects.requireNonNull(options.schema());
    }

    public int dimension() {
        return getSchema().dimension();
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

    /** Checks the header, the size and the first rows of a file, and counts the rows of a text file. {@code options} must have a schema. */
    public static VectorFile inspectFile(InputFile input, ReadOptions options) throws IOException {
        try (RowReader reader = openReader(input, options, DecoderLimit.HEAP)) {
            checkFirstRows(input.getLocation(), reader, options);
            long rowCount = reader.countRows();
            List<String> messages = new ArrayList<>(reader.listMessages());
            List<String> omittedNames = reader.getColumns(options).omittedNames();
            if (!omittedNames.isEmpty()) {
                messages.addFirst(
                        "omitted columns (" + omittedNames.size() + "): " + ColumnNames.formatNames(omittedNames));
            }
            return new VectorFile(input, options, rowCount, messages);
        }
    }

    /** Refuses a file with rows that does not supply the whole schema. */
    private static RowReader openReader(InputFile input, ReadOptions options, DecoderLimit limit) throws IOException {
        String location = input.getLocation();
        RowReader reader = VectorFormat.requireFormat(location).openReader(input, options, limit);
        if (reader.getDimension() == 0) {
            return reader;
        }
        try {
            options.checkDimension(location, reader.getDimension());
            options.checkColumnLengths(location, reader.listColumnLengths());
            DatasetSchema schema = Objects.requireNonNull(options.schema());
            ValueColumns columns = reader.getColumns(options).values();
            if ((columns.label() == null) != (schema.labelColumn() == null)
                    || !columns.attributes().equals(schema.attributeColumns())) {
                throw new InvalidVectorFileException(
                        location,
                        "supplies the label and attribute columns " + columns.listNames() + ", but the import has "
                                + new ValueColumns(schema.labelColumn(), schema.attributeColumns()).listNames()
                                + "; import this file separately");
            }
            return reader;
        } catch (IOException | RuntimeException exception) {
            reader.close();
            throw exception;
        }
    }

    /** A cursor checks the rounding too, but its batches can be too short for that if the chunks are small. */
    private static void checkFirstRows(String location, RowReader reader, ReadOptions options) throws IOException {
        int dimension = reader.getDimension();
        if (dimension == 0 || !checksRounding(reader, options)) {
            return;
        }
        int valueCount = RoundingCheck.getBatchRowCount(dimension) * dimension;
        RowBatch sample = new RowBatch(
                dimension,
                new float[valueCount],
                0,
                new double[valueCount],
                new ArrayList<>(),
                createConsumers(options, List.of()));
        int rowCount = reader.readAvailableRows(0, RoundingCheck.getBatchRowCount(dimension), sample);
        checkFinite(location, sample, 0, rowCount);
        new RoundingCheck(location, dimension).checkRows(sample, 0, rowCount);
    }

    /** Returns a consumer for each attribute of the schema, which discards the values if there are no {@code builders}. */
    private static List<Consumer<@Nullable Object>> createConsumers(ReadOptions options, List<ColumnBuilder> builders) {
        return builders.isEmpty()
                ? Collections.nCopies(
                        Objects.requireNonNull(options.schema())
                                .attributeColumns()
                                .size(),
                        _ -> {})
                : builders.stream()
                        .<Consumer<@Nullable Object>>map(builder -> value -> AttributeValues.addValue(builder, value))
                        .toList();
    }

    private static boolean checksRounding(RowReader reader, ReadOptions options) {
        return !reader.fitsFloat32() && !options.allowsRounding();
    }

    private static void checkFinite(String location, RowBatch batch, long firstRow, int rowCount)
            throws InvalidVectorFileException {
        int dimension = batch.dimension();
        if (RowBatch.areFinite(batch.values(), batch.offset(), batch.offset() + rowCount * dimension)) {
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

    /** Returns the columns that are neither read nor ignored by an option. Opens the file. */
    public List<String> listOmittedNames() throws IOException {
        try (RowReader reader = openReader(input, options, DecoderLimit.HEAP)) {
            return reader.getColumns(options).omittedNames();
        }
    }

    /** Returns this file with its vector columns in the order in which they are written. */
    public VectorFile bindInFileOrder() throws IOException {
        try (RowReader reader = openReader(input, options, DecoderLimit.HEAP)) {
            DatasetSchema schema = getSchema();
            List<String> names = reader.getColumns(options).namesInFileOrder();
            return names.equals(schema.vectorColumns())
                    ? this
                    : new VectorFile(
                            input,
                            options.toBuilder()
                                    .setVectorColumns(List.of())
                                    .setSchema(new DatasetSchema(
                                            schema.dimension(),
                                            names,
                                            schema.labelColumn(),
                                            schema.attributeColumns(),
                                            schema.normalized()))
                                    .build(),
                            rowCount,
                            messages);
        }
    }

    /** Opens the file at row 0. */
    public RowCursor openCursor() throws IOException {
        return openCursor(DecoderLimit.HEAP);
    }

    /** Opens the file at row 0. The cursor refuses a page or a chunk that would exceed {@code limit}. */
    public RowCursor openCursor(DecoderLimit limit) throws IOException {
        RowReader reader = openReader(input, options, limit);
        if (reader.getDimension() == 0 && rowCount > 0) {
            reader.close();
            throw new InvalidVectorFileException(input.getLocation(), "has 0 rows, but row_count is " + rowCount);
        }
        return new RowCursor(reader);
    }

    /** Reads rows in ascending order and checks every value. Not thread-safe. */
    public final class RowCursor implements Closeable {
        private final RowReader reader;
        private final int dimension = dimension();
        private final RoundingCheck roundingCheck;
        private final double @Nullable [] exactValues;
        private long nextRow;

        private RowCursor(RowReader reader) {
            this.reader = reader;
            roundingCheck = new RoundingCheck(input.getLocation(), dimension);
            exactValues = checksRounding(reader, options)
                    ? new double[RoundingCheck.getBatchRowCount(dimension) * dimension]
                    : null;
        }

        public VectorFile getFile() {
            return VectorFile.this;
        }

        /**
         * Stores {@code count} rows from {@code destination[offset]}, and returns their labels, or an empty list if
         * there is no label column. {@code firstRow} must not precede the end of the previous call's rows.
         */
        public List<String> readRows(long firstRow, int count, float[] destination, int offset) throws IOException {
            return readRows(firstRow, count, destination, offset, List.of());
        }

        /** Also adds the rows' attributes to {@code attributes}, which has a builder for each of the schema, or none. */
        public List<String> readRows(
                long firstRow, int count, float[] destination, int offset, List<ColumnBuilder> attributes)
                throws IOException {
            List<Consumer<@Nullable Object>> consumers = createConsumers(options, attributes);
            List<String> labels = new ArrayList<>();
            reader.skipRows(firstRow - nextRow);
            int maxBatchRowCount = exactValues == null ? count : RoundingCheck.getBatchRowCount(dimension);
            for (int row = 0; row < count; row += maxBatchRowCount) {
                int batchRowCount = Math.min(maxBatchRowCount, count - row);
                RowBatch batch =
                        new RowBatch(dimension, destination, offset + row * dimension, exactValues, labels, consumers);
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
