package org.gngtree.formats;

import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;

/** Refuses a header of numbers that recurs among the rows of concatenated files. See journal/K234-repeated-numeric-header.md. */
final class RepeatedHeaderCheck {
    /** A row of fewer integers can equal the header by chance. */
    private static final int MIN_INTEGER_COLUMN_COUNT = 8;

    private final String location;
    private final List<String> headerFields;
    private final boolean isEnabled;

    RepeatedHeaderCheck(String location, CsvLayout layout, CsvSample sample) {
        this.location = location;
        headerFields = layout.hasHeader() ? sample.records().get(layout.headerIndex()) : List.of();
        List<List<String>> rows = sample.records().stream()
                .skip(layout.preambleRecordCount())
                .filter(fields -> !equalsHeader(fields) && !CsvRecords.isComment(fields, layout.separator()))
                .toList();
        isEnabled = headerFields.stream().anyMatch(DecimalNumbers::isNumber) && isHeaderUnlike(rows);
    }

    void checkRow(List<String> fields, long rowNumber, long lineNumber) throws InvalidVectorFileException {
        if (isEnabled && equalsHeader(fields)) {
            throw new InvalidVectorFileException(
                    location,
                    rowNumber,
                    "(line " + lineNumber
                            + ") repeats the header; delete it or, if it is a vector, rename the columns");
        }
    }

    /** Returns whether the header is long, has text or an empty index field, or all {@code rows} have fractions. */
    private boolean isHeaderUnlike(List<List<String>> rows) {
        return headerFields.size() >= MIN_INTEGER_COLUMN_COUNT
                || headerFields.stream().anyMatch(field -> !field.isEmpty() && !DecimalNumbers.isNumber(field))
                || (headerFields.getFirst().isEmpty()
                        && rows.stream().anyMatch(row -> !row.getFirst().isEmpty()))
                || (!rows.isEmpty()
                        && rows.stream().allMatch(row -> row.stream().anyMatch(DecimalNumbers::isFraction)));
    }

    /** An appended file can start with a byte order mark. */
    private boolean equalsHeader(List<String> fields) {
        return fields.size() == headerFields.size()
                && CsvRecords.stripField(fields.getFirst().replace("\ufeff", ""))
                        .equals(headerFields.getFirst())
                && IntStream.range(1, fields.size())
                        .allMatch(index ->
                                CsvRecords.stripField(fields.get(index)).equals(headerFields.get(index)));
    }
}
