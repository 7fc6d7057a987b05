package org.gngtree.formats;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;

/** Reads delimited text. A selected field holds one number or a bracketed list of numbers. */
final class CsvReader extends RecordReader {

    private static final Pattern SUMMARY_LABEL = Pattern.compile("(?i)((grand )?totals?|sum|average|mean):?");

    private final CsvLayout layout;
    private final List<String> titles;
    private final CsvRecords records;
    private final SkippedLineCheck skippedLineCheck;
    private final TruncationCheck truncationCheck;
    private final EmptyColumnCheck emptyColumnCheck;
    private final RepeatedHeaderCheck repeatedHeaderCheck;
    private final boolean checksQuotedLines;
    private final int[] otherCandidates;

    private final BitSet vectorColumns = new BitSet();

    private List<String> lastFields = List.of();
    private List<String> firstFields = List.of();
    private List<String> firstWrittenFields = List.of();
    private long recordCount;

    private CsvReader(InputFile input, CsvLayout layout, CsvSample sample, ReadOptions options) throws IOException {
        super(input.getLocation());
        titles = TitleOrderCheck.listTitles(sample, layout, options);
        this.layout = layout;
        setColumns(layout.columns());
        otherCandidates = layout.columns().listOtherCandidates(layout.columnNames(), options);
        Arrays.stream(otherCandidates).mapToObj(layout.columnNames()::get).forEach(this::addOmittedColumn);
        checksQuotedLines = options.hasQuotes() == null;
        Arrays.stream(layout.columns().vectorIndexes()).forEach(vectorColumns::set);
        truncationCheck = new TruncationCheck(location, layout);
        emptyColumnCheck = new EmptyColumnCheck(location, layout);
        repeatedHeaderCheck = new RepeatedHeaderCheck(location, layout, sample);
        // A byte order mark before a coordinate must refuse the file: that line can be the numeric header of a part.
        boolean hasMargin =
                !layout.hasHeader() && layout.columnNames().getFirst().isEmpty();
        boolean omitsLaterMarks = !vectorColumns.get(0) && !hasMargin;
        records = new CsvRecords(
                truncationCheck.observeStream(TextInput.openStream(input)),
                layout.separator(),
                options,
                omitsLaterMarks);
        skippedLineCheck = new SkippedLineCheck(location, layout, sample, records);
    }

    static RowReader open(InputFile input, ReadOptions options) throws IOException {
        String location = input.getLocation();
        CsvSample sample = CsvSample.readSample(input, options);
        Optional<CsvLayout> layout = CsvLayout.detectLayout(location, sample, options);
        if (layout.isPresent()) {
            return new CsvReader(input, layout.get(), sample, options).readFirstRow();
        }
        if (sample.records().isEmpty() && !TextInput.isPartitionFile(location)) {
            throw new InvalidVectorFileException(location, "has no rows");
        }
        return new EmptyFileReader(sample.splitAtAllSeparators());
    }

    @Override
    public List<String> getColumnNames() {
        return layout.hasHeader() ? super.getColumnNames() : List.of();
    }

    @Override
    public List<String> getTitles() {
        return titles;
    }

    @Override
    boolean decodeRecord() throws IOException {
        List<String> fields = readFields();
        if (fields.isEmpty()) {
            return false;
        }
        int[] vectorIndexes = layout.columns().vectorIndexes();
        int columnCount = layout.columnNames().size();
        if (fields.size() < columnCount
                && layout.separator() != ' '
                && records.getWrittenFields().size() >= columnCount) {
            fields = records.getWrittenFields().subList(0, columnCount);
        }
        int fieldCount = fields.size();
        if (fieldCount > columnCount || Arrays.stream(vectorIndexes).anyMatch(index -> index >= fieldCount)) {
            throw createRowError("has " + fields.size() + " fields, but the file has " + columnCount
                    + " columns: the row has another dimension, is truncated or is not data");
        }
        if (fields.size() < columnCount && !lacksOnlyLastFields(fields)) {
            throw createRowError("has " + fields.size() + " fields, but the file has " + columnCount
                    + " columns, and its separators do not show which value is missing");
        }
        if (layout.columns().isAllScalars()) {
            checkMargin(fields);
        }
        for (int index : vectorIndexes) {
            String field = CsvRecords.stripField(fields.get(index));
            if (field.startsWith("[") && field.endsWith("]")) {
                for (String element : DecimalNumbers.splitList(field)) {
                    addNumber(element, '.', index);
                }
            } else {
                addNumber(field, layout.decimalMark(), index);
            }
        }
        checkOtherLists(fields);
        int labelIndex = layout.columns().labelIndex();
        if (labelIndex >= 0) {
            String label = labelIndex < fields.size() ? CsvRecords.stripLabel(fields.get(labelIndex)) : "";
            if (!label.isEmpty() && records.isMalformed(fields.get(labelIndex))) {
                throw createRowError("has the label " + DecimalNumbers.quoteText(label)
                        + ", which is not valid UTF-8; save the file as CSV UTF-8");
            }
            setLabel(label);
        }
        return true;
    }

    @Override
    boolean skipRecord() throws IOException {
        return !readFields().isEmpty();
    }

    @Override
    long getLineNumber() {
        return records.getLineNumber();
    }

    @Override
    public void close() throws IOException {
        records.close();
    }

    /** The intended vector may be null in row 0, or in a notation that is not read. */
    private void checkOtherLists(List<String> fields) throws InvalidVectorFileException {
        for (int index : otherCandidates) {
            String field = index < fields.size() ? CsvRecords.stripField(fields.get(index)) : "";
            String name = layout.columnNames().get(index);
            TextList list = TextList.parseText(field);
            if (list.length() > 0 && field.startsWith("[") && !startsWithText(index)) {
                throw createAmbiguityError(name);
            }
            checkTextList(name, list);
        }
    }

    /** A column of free text can have a cell that resembles a list, such as a citation. */
    private boolean startsWithText(int columnIndex) {
        String field = columnIndex < firstFields.size() ? CsvRecords.stripField(firstFields.get(columnIndex)) : "";
        return !field.startsWith("[") && !DecimalNumbers.isValue(field) && !DecimalNumbers.isPlaceholder(field);
    }

    /** Returns the fields of the next row, or an empty list at the end. */
    private List<String> readFields() throws IOException {
        try {
            for (List<String> fields = records.readRecord(); !fields.isEmpty(); fields = records.readRecord()) {
                long recordIndex = recordCount++;
                boolean isPreamble = recordIndex < layout.preambleRecordCount();
                // A row can start with # only if its first column is not a coordinate.
                boolean isRow =
                        !isPreamble && !(vectorColumns.get(0) && CsvRecords.isComment(fields, layout.separator()));
                if (checksQuotedLines && hasLineBreak(fields, isRow)) {
                    checkQuotedLines(fields, isRow ? 1 : 0);
                }
                if (isPreamble) {
                    skippedLineCheck.checkPreamble(recordIndex, fields);
                } else {
                    skippedLineCheck.checkBlankLines(isRow, getRowNumber());
                }
                if (recordIndex == layout.headerIndex()) {
                    emptyColumnCheck.setHeader(records.getWrittenFields());
                }
                if (isRow) {
                    repeatedHeaderCheck.checkRow(fields, getRowNumber(), getLineNumber());
                    emptyColumnCheck.addRow(records.getWrittenFields());
                    truncationCheck.addRow(fields, records.getWrittenFields().size());
                    if (firstFields.isEmpty()) {
                        firstFields = fields;
                        firstWrittenFields = records.getWrittenFields();
                    }
                    lastFields = fields;
                    return fields;
                }
            }
        } catch (CsvParseException | UncheckedIOException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            if (cause instanceof IOException readFailure) {
                throw readFailure;
            }
            throw new InvalidVectorFileException(
                    location, getRowNumber(), CsvRecords.INVALID_QUOTES + ": " + cause.getMessage());
        }
        checkLastRow();
        truncationCheck.checkLastRow();
        emptyColumnCheck.checkRows();
        return List.of();
    }

    /**
     * Returns whether the {@code fields} of a short row are known to be in their columns: trailing separators stand for the
     * others, or a missing coordinate would have moved text into the vector. A run of spaces can hide an empty field.
     */
    private boolean lacksOnlyLastFields(List<String> fields) {
        List<String> writtenFields = records.getWrittenFields();
        int columnCount = layout.columnNames().size();
        int nextIndex = vectorColumns.length();
        boolean hasNumberAfterVector = nextIndex < firstFields.size()
                && DecimalNumbers.isValue(CsvRecords.stripField(firstFields.get(nextIndex)));
        if (layout.separator() != ' ') {
            return writtenFields.size() >= columnCount
                    || !hasNumberAfterVector
                    || fields.get(nextIndex - 1).endsWith("]");
        }
        boolean hasSingleSpaces = writtenFields.subList(0, fields.size()).equals(fields);
        return (hasSingleSpaces && writtenFields.size() == columnCount)
                || (fields.size() == columnCount - 1
                        && firstFields.size() == columnCount
                        && !hasNumberAfterVector
                        && (hasSingleSpaces || isAlignedWithFirstRow(writtenFields)));
    }

    /** Returns whether row 0 is padded with spaces, and each field starts or ends at the same offset as its counterpart there. */
    private boolean isAlignedWithFirstRow(List<String> writtenFields) {
        return !firstWrittenFields.subList(0, firstFields.size()).equals(firstFields)
                && FieldSpan.areAligned(writtenFields, firstWrittenFields);
    }

    /** Without a header, only the sample has shown that the leading columns hold no data. */
    private void checkMargin(List<String> fields) throws InvalidVectorFileException {
        for (int index = 0;
                !layout.hasHeader() && layout.columnNames().get(index).isEmpty();
                index++) {
            if (!CsvRecords.stripField(fields.get(index)).isEmpty()) {
                throw createRowError(
                        "has " + DecimalNumbers.quoteText(fields.get(index)) + " in column " + (index + 1)
                                + ", in which the first rows have no value; if it is no coordinate, list the others with --vector-column");
            }
        }
    }

    /** Skips the coordinates of a row, in which a line break makes an invalid number. */
    private boolean hasLineBreak(List<String> fields, boolean isRow) {
        BitSet skippedColumns = isRow ? vectorColumns : new BitSet();
        for (int index = skippedColumns.nextClearBit(0);
                index < fields.size();
                index = skippedColumns.nextClearBit(index + 1)) {
            if (fields.get(index).contains("\n") || fields.get(index).contains("\r")) {
                return true;
            }
        }
        return false;
    }

    /** Two stray quotes, such as inch marks, are valid quoting, and turn all rows between them into one field. */
    private void checkQuotedLines(List<String> fields, int maxRowCount) throws InvalidVectorFileException {
        String separator = String.valueOf(layout.separator());
        long rowCount = String.join(separator, fields)
                .lines()
                .map(line ->
                        layout.separator() == ' ' ? line.strip().split(" +", -1) : line.split("\\" + separator, -1))
                .filter(parts -> Arrays.stream(layout.columns().vectorIndexes())
                        .allMatch(index ->
                                index < parts.length && DecimalNumbers.isValue(CsvRecords.stripField(parts[index]))))
                .count();
        if (rowCount > maxRowCount) {
            throw createRowError(
                    "has a quoted field that spans lines which resemble rows; pass --quotes=false if \" is an"
                            + " ordinary character, or --quotes=true if the field has several lines");
        }
    }

    /** A row of totals is well-formed if the table has a text column, so only its label reveals it. */
    private void checkLastRow() throws InvalidVectorFileException {
        for (String field : lastFields) {
            if (SUMMARY_LABEL.matcher(CsvRecords.stripField(field)).matches()) {
                throw new InvalidVectorFileException(
                        location,
                        getRowNumber() - 1,
                        "is the last one and is labelled '" + field
                                + "', like a summary of the others; remove it or, if it is a vector, move it up");
            }
        }
    }

    private void addNumber(String text, char decimalMark, int columnIndex) throws InvalidVectorFileException {
        double value = DecimalNumbers.parseNumber(text, decimalMark);
        if (Double.isNaN(value)) {
            String advice;
            if (DecimalNumbers.isNumber(text)) {
                advice = "the decimal mark is '" + decimalMark
                        + "' (see --decimal-comma), and thousands separators are not accepted";
            } else if (DecimalNumbers.isGroupedNumber(text)) {
                advice = "thousands separators are not accepted";
            } else {
                advice = "every value must be a finite number"
                        + (text.isEmpty() || DecimalNumbers.isValue(text) ? "" : "; " + ColumnSelection.ADVICE);
            }
            if (!layout.hasHeader() && getRowNumber() == 0) {
                advice += ". If the line is a header, pass --header=true";
            }
            throw createRowError("has " + (text.isEmpty() ? "no value" : DecimalNumbers.quoteText(text))
                    + " in column '" + layout.columnNames().get(columnIndex) + "'; " + advice);
        }
        addValue(value);
    }
}
