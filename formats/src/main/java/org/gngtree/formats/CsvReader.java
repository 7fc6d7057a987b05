package org.gngtree.formats;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.gngtree.formats.storage.InputFile;

/** Reads delimited text. A selected field holds one number or a bracketed list of numbers. */
final class CsvReader extends RecordReader {
    private static final Pattern LIST_SEPARATOR = Pattern.compile("\\s*,\\s*|\\s+");

    private static final Pattern SUMMARY_LABEL = Pattern.compile("(?i)((grand )?totals?|sum|average|mean):?");

    private final CsvLayout layout;
    private final CsvRecords records;
    private List<String> lastFields = List.of();

    private CsvReader(InputFile input, CsvLayout layout) throws IOException {
        super(input.getLocation());
        this.layout = layout;
        setColumnNames(layout.hasHeader() ? layout.columns().vectorNames() : List.of());
        records = new CsvRecords(Channels.newInputStream(input.openChannel()), layout.separator());
        for (int index = 0; index < layout.preambleRecordCount(); index++) {
            records.readRecord();
        }
    }

    static RowReader open(InputFile input, ReadOptions options) throws IOException {
        return new CsvReader(input, CsvLayout.detectLayout(input, options)).readFirstRow();
    }

    @Override
    boolean decodeRecord() throws IOException {
        List<String> fields = readFields();
        if (fields.isEmpty()) {
            return false;
        }
        int[] vectorIndexes = layout.columns().vectorIndexes();
        int columnCount = layout.columnNames().size();
        if (fields.size() > columnCount || Arrays.stream(vectorIndexes).anyMatch(index -> index >= fields.size())) {
            throw createRowError("has " + fields.size() + " fields, but the file has " + columnCount
                    + " columns: the row has another dimension, is truncated or is not data");
        }
        for (int index : vectorIndexes) {
            String field = CsvRecords.stripField(fields.get(index));
            if (field.startsWith("[") && field.endsWith("]")) {
                for (String element : LIST_SEPARATOR.split(
                        field.substring(1, field.length() - 1).strip(), -1)) {
                    addNumber(element, '.', index);
                }
            } else {
                addNumber(field, layout.decimalMark(), index);
            }
        }
        int labelIndex = layout.columns().labelIndex();
        if (labelIndex >= 0) {
            String label = labelIndex < fields.size() ? CsvRecords.stripField(fields.get(labelIndex)) : "";
            if (label.indexOf('\ufffd') >= 0) {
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

    private List<String> readFields() throws InvalidVectorFileException {
        try {
            List<String> fields = records.readRecord();
            if (fields.isEmpty()) {
                checkLastRow();
            }
            lastFields = fields;
            return fields;
        } catch (CsvParseException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            throw new InvalidVectorFileException(
                    location, getRowNumber(), "is truncated or has invalid quotes: " + cause.getMessage());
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
            } else {
                advice = "every value must be a finite number"
                        + (text.isEmpty() || DecimalNumbers.isValue(text) ? "" : "; " + ColumnSelection.ADVICE);
            }
            throw createRowError("has " + (text.isEmpty() ? "no value" : DecimalNumbers.quoteText(text))
                    + " in column '" + layout.columnNames().get(columnIndex) + "'; " + advice);
        }
        addValue(value);
    }
}
