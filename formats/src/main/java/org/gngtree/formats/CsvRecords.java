package org.gngtree.formats;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;

/** The records of delimited text that have at least one non-blank field. */
final class CsvRecords implements Closeable {
    private final CsvReader<CsvRecord> reader;
    private final Iterator<CsvRecord> records;
    private final char separator;
    private long lineNumber;

    CsvRecords(InputStream input, char separator) {
        this.separator = separator;
        reader = CsvReader.builder()
                .fieldSeparator(separator)
                .detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(separator != ' ' && separator != '\t')
                .ofCsvRecord(input);
        records = reader.iterator();
    }

    /** Removes surrounding whitespace, including the no-break spaces of spreadsheets. */
    static String stripField(String field) {
        return field.replace('\u00a0', ' ').strip();
    }

    /**
     * Returns the next record without its trailing blank fields, or an empty list at the end.
     *
     * @throws CsvParseException if the quoting is invalid
     */
    List<String> readRecord() {
        while (records.hasNext()) {
            CsvRecord next = records.next();
            lineNumber = next.getStartingLineNumber();
            List<String> fields = separator == ' '
                    ? next.getFields().stream()
                            .filter(field -> !field.isEmpty())
                            .toList()
                    : next.getFields();
            int fieldCount = fields.size();
            while (fieldCount > 0 && stripField(fields.get(fieldCount - 1)).isEmpty()) {
                fieldCount--;
            }
            if (fieldCount > 0) {
                return fields.subList(0, fieldCount);
            }
        }
        return List.of();
    }

    long getLineNumber() {
        return lineNumber;
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
