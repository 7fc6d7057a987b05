package org.gngtree.formats.reader;

import java.io.IOException;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.attributes.InvalidValueException;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/** Executes a {@link ColumnBinding} for the table formats, which are decoded one record at a time. Row 0 sets the dimension. */
public abstract class RecordReader implements RowReader {
    protected final String location;

    private final double[] values = new double[RowBlock.MAX_DIMENSION];
    private final List<@Nullable Object> scalars = new ArrayList<>();
    private @Nullable ColumnBinding binding;
    private ValueColumns valueColumns = new ValueColumns(null, List.of());

    /** The number of values in each vector column, for the current record and for row 0. */
    private int[] columnLengths = new int[0];

    private int[] firstColumnLengths = new int[0];
    private int valueCount;
    private int dimension;
    private long rowNumber;
    private boolean hasDecodedRow;

    protected RecordReader(String location) {
        this.location = location;
    }

    /** Moves to the next record, or returns false at the end. The record's columns are read only if {@code isDecoded}. */
    protected abstract boolean advanceRecord(boolean isDecoded) throws IOException;

    /** Passes the number or the list in column {@code index} of the current record to {@link #addValue}. */
    protected abstract void readNumbers(int index) throws IOException;

    /** Returns the label or attribute in column {@code index} of the current record. */
    protected abstract @Nullable Object readScalar(int index) throws IOException;

    /** Returns the line of the current record, counted from 1, or 0 if the format has no lines. */
    protected abstract long getLineNumber();

    /** Returns the label that the null in column {@code name} stands for. */
    protected String convertNullLabel(String name) throws InvalidVectorFileException {
        throw createRowError("has null or no value in the label column '" + name + "'");
    }

    /** Decodes row 0. {@code newBinding} is null for a file without rows. Closes this reader on failure. */
    protected final RowReader readFirstRow(@Nullable ColumnBinding newBinding) throws IOException {
        binding = newBinding;
        try {
            if (newBinding != null) {
                valueColumns = newBinding.getFileColumns().values();
                columnLengths = new int[newBinding.getVectorIndexes().length];
            }
            hasDecodedRow = decodeRecord();
            if (hasDecodedRow) {
                dimension = RowReader.checkDimension(location, valueCount);
                firstColumnLengths = columnLengths.clone();
            }
            return this;
        } catch (IOException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    protected final void addValue(double value) {
        if (valueCount < values.length) {
            values[valueCount] = value;
        }
        valueCount++;
    }

    protected final long getRowNumber() {
        return rowNumber;
    }

    protected final InvalidVectorFileException createRowError(String problem) {
        long lineNumber = getLineNumber();
        return new InvalidVectorFileException(
                location, rowNumber, (lineNumber > 0 ? "(line " + lineNumber + ") " : "") + problem);
    }

    @Override
    public final FileColumns getColumns(ReadOptions options) {
        return binding == null ? RowReader.super.getColumns(options) : binding.getFileColumns();
    }

    @Override
    public final List<Integer> listColumnLengths() {
        return Arrays.stream(firstColumnLengths).boxed().toList();
    }

    @Override
    public boolean fitsFloat32() {
        return false;
    }

    @Override
    public final int getDimension() {
        return dimension;
    }

    @Override
    public long countRows() throws IOException {
        skipRows(Long.MAX_VALUE);
        return rowNumber;
    }

    @Override
    public final void skipRows(long rowCount) throws IOException {
        for (long index = 0; index < rowCount && (hasDecodedRow || advanceRecord(/* isDecoded= */ false)); index++) {
            finishRow();
        }
    }

    @Override
    public final void readRows(int rowCount, RowBatch batch) throws IOException {
        if (readAvailableRows(rowNumber, rowCount, batch) < rowCount) {
            throw createRowError("cannot be read: the file is truncated");
        }
    }

    @Override
    public final int readAvailableRows(long nextRow, int maxRowCount, RowBatch batch) throws IOException {
        int rowCount = 0;
        for (; rowCount < maxRowCount && (hasDecodedRow || decodeRecord()); rowCount++) {
            checkShape();
            batch.setValues(rowCount * dimension, DoubleBuffer.wrap(values), dimension);
            storeScalars(batch);
            finishRow();
        }
        return rowCount;
    }

    /** Two lists whose lengths differ from those in row 0 would shift the axes, even if their sum is the dimension. */
    private void checkShape() throws InvalidVectorFileException {
        if (valueCount != dimension) {
            throw createRowError("has dimension " + valueCount + ", but row 0 has dimension " + dimension);
        }
        int position = Arrays.mismatch(columnLengths, firstColumnLengths);
        if (position >= 0) {
            ColumnBinding columns = Objects.requireNonNull(binding);
            throw createRowError("has %d values in column '%s', but row 0 has %d"
                    .formatted(
                            columnLengths[position],
                            columns.getName(columns.getVectorIndexes()[position]),
                            firstColumnLengths[position]));
        }
    }

    private boolean decodeRecord() throws IOException {
        ColumnBinding columns = binding;
        if (columns == null || !advanceRecord(/* isDecoded= */ true)) {
            return false;
        }
        int position = 0;
        for (int index : columns.getVectorIndexes()) {
            int startCount = valueCount;
            if (columns.isFileColumn(index)) {
                readNumbers(index);
            } else {
                addPartitionValue(
                        columns.getName(index), Objects.requireNonNullElse(columns.getPartitionValue(index), ""));
            }
            columnLengths[position++] = valueCount - startCount;
        }
        scalars.clear();
        for (int index : columns.getValueIndexes()) {
            scalars.add(columns.isFileColumn(index) ? readScalar(index) : columns.getPartitionScalar(index));
        }
        return true;
    }

    private void addPartitionValue(String name, String text) throws InvalidVectorFileException {
        double value = DecimalNumbers.parseNumber(text, '.');
        if (Double.isNaN(value)) {
            throw createRowError("has " + DecimalNumbers.quoteText(text) + " in the partition column '" + name
                    + "'; every value must be a finite number; " + ColumnNames.ADVICE);
        }
        addValue(value);
    }

    private void storeScalars(RowBatch batch) throws InvalidVectorFileException {
        for (int index = 0; index < valueColumns.attributes().size(); index++) {
            try {
                batch.attributes().get(index).accept(scalars.get(index));
            } catch (InvalidValueException exception) {
                throw createRowError(AttributeValues.describeRefusal(
                        valueColumns.attributes().get(index), exception));
            }
        }
        if (valueColumns.label() != null) {
            try {
                String label = AttributeValues.convertText(scalars.getLast());
                batch.labels().add(label == null ? convertNullLabel(valueColumns.label()) : label);
            } catch (InvalidValueException exception) {
                throw createRowError(AttributeValues.describeRefusal(valueColumns.label(), exception));
            }
        }
    }

    private void finishRow() {
        hasDecodedRow = false;
        valueCount = 0;
        rowNumber++;
    }
}
