package org.gngtree.formats;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a line of delimited text that would be skipped although it can be a row without coordinates. Skipping such a
 * row would change the ids of all later ones. See journal/K47-rows-without-coordinates.md.
 */
final class SkippedLineCheck {
    /** A measurement that is censored, as below the detection limit, or flagged. Among other names, {@code ND} is one too, so these are no placeholders. */
    private static final Pattern NOT_DETECTED = Pattern.compile(
            "(?i)n\\.[ad]\\.?|(?-i:ND|nd)|bdl|[<>\u2264\u2265]=? ?(lo[dq]|m?dl|[\\d.,]+(e[-+]?\\d+)?)|[-+]?[\\d.,]+\\*+");

    private static final Pattern DIGITS = Pattern.compile("\\d+");

    private final String location;
    private final CsvLayout layout;
    private final CsvSample sample;
    private final CsvRecords records;
    private final int columnCount;
    private final boolean hasLabelsWithCommentMark;

    /** Data frames write neither titles nor margins, and fill their index column in a row of nulls too. */
    private boolean canHaveNullRows;

    private @Nullable Long nullRowLine;

    SkippedLineCheck(String location, CsvLayout layout, CsvSample sample, CsvRecords records) {
        this.location = location;
        this.layout = layout;
        this.sample = sample;
        this.records = records;
        columnCount = layout.columnNames().size();
        canHaveNullRows = !layout.columnNames().getFirst().isEmpty();
        hasLabelsWithCommentMark = sample.records().stream()
                .skip(layout.preambleRecordCount())
                .anyMatch(fields -> fields.size() > 1 && CsvRecords.startsWithCommentMark(fields));
    }

    /** A comment and a line above units are no rows. */
    static boolean canBeFirstRow(CsvSample sample, int headerIndex) {
        List<String> nextLine = sample.getNames(headerIndex + 1);
        return !sample.isComment(headerIndex) && !(CsvHeader.areUnits(nextLine) && CsvHeader.hasUnit(nextLine));
    }

    /** Names such as {@code <2,<63} have the form of censored values, so an option or the dataset must confirm them. */
    static void checkHeader(String location, List<String> names, int[] vectorIndexes, ReadOptions options)
            throws InvalidVectorFileException {
        List<String> coordinates = getCoordinates(names, vectorIndexes);
        if (options.hasHeader() == null
                && options.listNamedColumns().isEmpty()
                && coordinates.stream().anyMatch(NOT_DETECTED.asMatchPredicate())
                && coordinates.stream().noneMatch(SkippedLineCheck::isText)
                && !options.columnOrder().containsAll(coordinates)) {
            throw new InvalidVectorFileException(
                    location,
                    0,
                    "has no value in the columns of the vector; every value must be a finite number. If the line is a header, pass --header=true");
        }
    }

    /**
     * Checks the records from {@code startIndex} to the first row, at {@code rowIndex}. Unknown words in the vector's columns
     * are no units if another field differs from that of a row only in its digits, as labels and dates do.
     */
    static void checkUnits(String location, CsvSample sample, int startIndex, int rowIndex, int[] vectorIndexes)
            throws InvalidVectorFileException {
        Set<Integer> vectorColumns = Arrays.stream(vectorIndexes).boxed().collect(Collectors.toSet());
        List<List<String>> rows =
                sample.records().subList(rowIndex, sample.records().size());
        for (int index = startIndex; index < rowIndex; index++) {
            List<String> fields = sample.records().get(index);
            List<String> coordinates = getCoordinates(fields, vectorIndexes);
            if (!sample.isComment(index)
                    && !CsvHeader.hasUnit(coordinates)
                    && coordinates.stream().anyMatch(SkippedLineCheck::isText)
                    && IntStream.range(0, fields.size())
                            .anyMatch(column -> !vectorColumns.contains(column)
                                    && resemblesRows(fields.get(column), rows, column))) {
                throw new InvalidVectorFileException(
                        location,
                        0,
                        "(line " + sample.lineNumbers().get(index)
                                + ") has no number in the columns of the vector, but otherwise resembles the rows; every value must be a finite number. If the line holds units, remove it");
            }
        }
    }

    private static boolean resemblesRows(String field, List<List<String>> rows, int column) {
        String form = maskDigits(field);
        return isText(field)
                && rows.stream()
                        .anyMatch(row -> column < row.size()
                                && maskDigits(row.get(column)).equals(form));
    }

    private static String maskDigits(String field) {
        return DIGITS.matcher(field).replaceAll("0");
    }

    /** Checks the current record, which precedes the first one with a number. Headers and units have text in the vector's columns. */
    void checkPreamble(long recordIndex, List<String> fields) throws InvalidVectorFileException {
        boolean hasAllFields = records.getWrittenFields().size() == columnCount;
        boolean isComment = CsvRecords.startsWithCommentMark(fields);
        boolean canBeRow =
                layout.hasHeader() ? recordIndex >= layout.headerIndex() && (hasAllFields || !isComment) : hasAllFields;
        boolean endsLevels = layout.hasHeaderLevels() && recordIndex == layout.headerIndex();
        List<String> coordinates = getCoordinates(fields, layout.columns().vectorIndexes());
        boolean hasText = recordIndex == layout.headerIndex()
                ? !coordinates.stream().allMatch(DecimalNumbers::isPlaceholder)
                : coordinates.stream().anyMatch(SkippedLineCheck::isText) && !hasEmptyCoordinates();
        // A spreadsheet pads a comment with separators.
        boolean isPaddedComment = hasAllFields
                && fields.size() < columnCount
                && layout.separator() != ' '
                && CsvRecords.isComment(fields, layout.separator())
                && !hasLabelsWithCommentMark;
        if (canBeRow && !endsLevels && !hasText && !isPaddedComment && !isDimensionlessUnits(fields)) {
            throw createError(
                    0,
                    records.getLineNumber(),
                    "has no value in the columns of the vector; every value must be a finite number. Skipping such a row would shift the later ids; if the line "
                            + (coordinates.stream().allMatch(String::isEmpty) ? "is a title" : "holds units")
                            + ", delete it");
        }
        boolean isTitle =
                !isComment && recordIndex != layout.headerIndex() && (fields.size() != columnCount || columnCount == 1);
        // One final separator can be the punctuation of a comment.
        if (isTitle
                || (isPaddedComment && fields.size() < columnCount - 1)
                || records.getSkippedLines().containsKey(columnCount)) {
            canHaveNullRows = false;
        }
    }

    /** Checks the blank lines before the current record, a row or a comment. Those after the last row change no id. */
    void checkBlankLines(boolean isRow, long rowNumber) throws InvalidVectorFileException {
        Map<Integer, Long> skippedLines = records.getSkippedLines();
        if (canHaveNullRows && nullRowLine == null && !skippedLines.isEmpty()) {
            // For a null in the only column, pandas writes "", and Polars and DuckDB write an empty line.
            nullRowLine = skippedLines.getOrDefault(
                    columnCount,
                    columnCount == 1 && layout.hasHeader() && !layout.hasDoubledLineEnds()
                            ? skippedLines.get(0)
                            : null);
        }
        if (isRow && nullRowLine != null) {
            throw createError(
                    rowNumber,
                    nullRowLine,
                    "has only empty fields, so it can be a row of missing values, which must be finite numbers, or an"
                            + " empty row of a spreadsheet. Fill in or delete such lines"
                            + (columnCount > 1
                                    ? " or, to skip them all, add a title line of one word at the top of the file"
                                    : "")
                            + "; later rows are numbered without the deleted or skipped ones");
        }
    }

    /** Between spaces, empty coordinates move a later label into their columns. */
    private boolean hasEmptyCoordinates() {
        List<String> writtenFields = records.getWrittenFields();
        return writtenFields.size() == columnCount
                && getCoordinates(writtenFields, layout.columns().vectorIndexes()).stream()
                        .allMatch(String::isEmpty);
    }

    /** A writer that marks missing values with a dash would mark the missing label too, unless the rows have empty labels. */
    private boolean isDimensionlessUnits(List<String> fields) {
        int labelIndex = layout.columns().labelIndex();
        return labelIndex >= 0
                && IntStream.range(0, fields.size())
                        .allMatch(index -> CsvRecords.stripField(fields.get(index))
                                .matches(index == labelIndex ? "(?i)(units?)?" : "-?"))
                && !sample.listColumn(labelIndex)
                        .contains(labelIndex < fields.size() ? CsvRecords.stripField(fields.get(labelIndex)) : "");
    }

    private static List<String> getCoordinates(List<String> fields, int[] vectorIndexes) {
        return Arrays.stream(vectorIndexes)
                .filter(index -> index < fields.size())
                .mapToObj(index -> CsvRecords.stripField(fields.get(index)))
                .toList();
    }

    private static boolean isText(String field) {
        return !DecimalNumbers.isPlaceholder(field)
                && !NOT_DETECTED.matcher(field).matches();
    }

    private InvalidVectorFileException createError(long rowNumber, long lineNumber, String problem) {
        return new InvalidVectorFileException(location, rowNumber, "(line " + lineNumber + ") " + problem);
    }
}
