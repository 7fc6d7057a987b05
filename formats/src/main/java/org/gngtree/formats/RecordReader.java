package org.gngtree.formats;

import java.io.IOException;
import java.nio.DoubleBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;
import org.jspecify.annotations.Nullable;

/** The common part of the formats that are decoded one record at a time, and whose first row sets the dimension. */
abstract class RecordReader implements RowReader {
    /** Bounds the memory for JSON Lines, in which each row can have new fields. */
    private static final int MAX_OMITTED_NAME_COUNT = 10_000;

    final String location;

    private final double[] values = new double[RowBlock.MAX_DIMENSION];
    private final Set<String> omittedNames = new LinkedHashSet<>();
    private @Nullable String label;
    private @Nullable ColumnSelection columns;
    private int valueCount;
    private int dimension;
    private long rowNumber;
    private boolean hasDecodedRow;
    private boolean firstRowHasFractions;

    RecordReader(String location) {
        this.location = location;
    }

    /** Decodes the next record through {@link #addValue} and {@link #setLabel}, or returns false at the end. */
    abstract boolean decodeRecord() throws IOException;

    /** Passes over the next record, or returns false at the end. */
    abstract boolean skipRecord() throws IOException;

    /** Returns the line of the current record, counted from 1, or 0 if the format has no lines. */
    abstract long getLineNumber();

    /** Returns whether a file without rows is known to be complete. Such a file has dimension 0. */
    boolean canBeEmpty() {
        return false;
    }

    /** Decodes row 0, which determines the dimension. Closes this reader on failure. */
    final RowReader readFirstRow() throws IOException {
        try {
            hasDecodedRow = decodeRecord();
            if (hasDecodedRow) {
                dimension = RowReader.checkDimension(location, valueCount);
            } else if (!canBeEmpty()) {
                throw new InvalidVectorFileException(location, "has no rows");
            }
            return this;
        } catch (IOException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    final void addValue(double value) {
        if (valueCount < values.length) {
            values[valueCount] = value;
        }
        if (rowNumber == 0) {
            firstRowHasFractions |= value != Math.rint(value);
        }
        valueCount++;
    }

    /**
     * Refuses the default list column if {@code list}, in the column {@code name}, resembles a vector more: it is longer,
     * or at least half as long while only it has fractions. Must follow {@link #addValue}.
     */
    final void checkTextList(String name, TextList list) throws InvalidVectorFileException {
        boolean onlyListHasFractions = list.hasFractions() && !firstRowHasFractions;
        if (valueCount > 0
                && (list.length() > valueCount || (onlyListHasFractions && 2 * list.length() >= valueCount))) {
            throw createAmbiguityError(name);
        }
    }

    final InvalidVectorFileException createAmbiguityError(String otherName) {
        return ColumnSelection.createAmbiguityError(
                location, Objects.requireNonNull(columns).vectorNames().getFirst(), otherName);
    }

    final void setColumns(ColumnSelection selection) {
        columns = selection;
    }

    /** Records a column that could be meant instead of the default list. */
    final void addOmittedColumn(String name) {
        if (omittedNames.size() < MAX_OMITTED_NAME_COUNT) {
            omittedNames.add(name);
        }
    }

    final void setLabel(String newLabel) {
        label = newLabel;
    }

    final long getRowNumber() {
        return rowNumber;
    }

    final InvalidVectorFileException createRowError(String problem) {
        long lineNumber = getLineNumber();
        return new InvalidVectorFileException(
                location, rowNumber, (lineNumber > 0 ? "(line " + lineNumber + ") " : "") + problem);
    }

    @Override
    public List<String> getColumnNames() {
        return columns == null ? List.of() : columns.vectorNames();
    }

    @Override
    public final List<String> getDefaultScalarColumns() {
        return columns != null
                        && columns.isAllScalars()
                        && columns.vectorNames().size() == dimension
                ? columns.vectorNames()
                : List.of();
    }

    @Override
    public final String describeOmittedColumns(ReadOptions options) {
        return columns == null || columns.isAllScalars()
                ? ""
                : OmittedColumns.formatMessage(columns.vectorNames().getFirst(), omittedNames, options);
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
        for (long index = 0; index < rowCount && (hasDecodedRow || skipRecord()); index++) {
            finishRow();
        }
    }

    @Override
    public final void readRows(int rowCount, RowBatch batch) throws IOException {
        if (readAvailableRows(rowCount, batch) < rowCount) {
            throw createRowError("cannot be read: the file is truncated");
        }
    }

    @Override
    public final int readFirstRows(int maxRowCount, RowBatch batch) throws IOException {
        return readAvailableRows(maxRowCount, batch);
    }

    private int readAvailableRows(int maxRowCount, RowBatch batch) throws IOException {
        int rowCount = 0;
        for (; rowCount < maxRowCount && (hasDecodedRow || decodeRecord()); rowCount++) {
            if (valueCount != dimension) {
                throw createRowError("has dimension " + valueCount + ", but row 0 has dimension " + dimension);
            }
            batch.setValues(rowCount * dimension, DoubleBuffer.wrap(values), dimension);
            if (label != null) {
                batch.labels().add(label);
            }
            finishRow();
        }
        return rowCount;
    }

    private void finishRow() {
        hasDecodedRow = false;
        valueCount = 0;
        rowNumber++;
    }
}
