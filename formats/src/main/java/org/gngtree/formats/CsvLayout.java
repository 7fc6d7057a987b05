package org.gngtree.formats;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;

/**
 * How a delimited text file is written, as derived from its first records.
 *
 * @param hasDoubledLineEnds see {@link CsvSample}
 * @param preambleRecordCount the number of title and header records
 * @param headerIndex the index of the header among them, or -1
 * @param hasHeaderLevels whether that record ends a header of several lines
 * @param columnNames from the header, or the column numbers from 1; empty for a column that holds no data
 */
record CsvLayout(
        char separator,
        char decimalMark,
        boolean hasDoubledLineEnds,
        int preambleRecordCount,
        int headerIndex,
        boolean hasHeaderLevels,
        List<String> columnNames,
        ColumnSelection columns) {

    /** A number whose mark could also separate thousands. */
    private static final Pattern GROUPED_INTEGER = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

    /** A number with a decimal comma, or an integer, after the comma has been taken for a separator. */
    private static final Pattern SPLIT_NUMBER = Pattern.compile("[-+]?\\d+(,\\d+([eE][-+]?\\d+)?)?");

    /** Integers are not written as {@code -0} or {@code 05}. */
    private static final Pattern SPLIT_FRACTION = Pattern.compile("-0,.*|.*,0\\d.*");

    /** Returns the layout, or nothing if the file is empty or has only a header. */
    static Optional<CsvLayout> detectLayout(String location, CsvSample csvSample, ReadOptions options)
            throws InvalidVectorFileException {
        char separator = csvSample.separator();
        List<List<String>> sample = csvSample.records();
        int valuesIndex = csvSample.findFirstValues();
        if (separator == ',' && options.hasDecimalComma() == null && valuesIndex < sample.size()) {
            checkSingleColumn(location, csvSample, valuesIndex);
        }
        Optional<HeaderLevels> levels = HeaderLevels.findLevels(csvSample, valuesIndex, options);
        int headerIndex =
                levels.isPresent() ? levels.get().lastIndex() : CsvHeader.findHeader(location, csvSample, options);
        int dataIndex = Math.max(headerIndex + 1, valuesIndex);
        if (dataIndex == sample.size()) {
            if (csvSample.hasInvalidQuotes()) {
                throw new InvalidVectorFileException(location, 0, CsvRecords.INVALID_QUOTES);
            }
            if (csvSample.isWholeFile() && (sample.size() <= 1 || headerIndex >= 0)) {
                return Optional.empty();
            }
            throw new InvalidVectorFileException(
                    location,
                    "has no rows: its first records hold no number. It must be UTF-8 text, or have a byte order mark,"
                            + " with fields separated by semicolons, tabs, bars, spaces or, without --decimal-comma=true, commas. If it has stray quotes, pass --quotes=false");
        }
        List<String> firstRow = sample.get(dataIndex);
        List<String> headerNames = headerIndex < 0
                ? List.of()
                : levels.map(HeaderLevels::names).orElseGet(() -> csvSample.getNames(headerIndex));
        List<String> names = new ArrayList<>(headerNames);
        if (headerIndex >= 0) {
            checkHeader(location, names, firstRow);
            if (Boolean.TRUE.equals(options.hasDecimalComma())
                    && names.size() == 1
                    && names.getFirst().matches(".*,\\S.*")) {
                throw new InvalidVectorFileException(
                        location,
                        "has one column with decimal commas, but its header "
                                + DecimalNumbers.quoteText(names.getFirst())
                                + " suggests several; pass --decimal-comma=false, or remove the comma from the header");
            }
        } else {
            int columnCount = countColumns(csvSample, dataIndex, options);
            for (int index = 0; index < columnCount; index++) {
                names.add(isMargin(sample.subList(dataIndex, sample.size()), index) ? "" : String.valueOf(index + 1));
            }
        }
        ColumnSelection columns = ColumnSelection.selectColumns(
                location,
                names,
                index -> index < firstRow.size() && firstRow.get(index).startsWith("["),
                headerIndex >= 0 ? options : options.withColumnOrder(List.of()));
        checkFirstCoordinate(location, headerNames, columns);
        if (columns.isAllScalars() && options.hasHeader() == null) {
            CsvHeader.checkIndentedTitle(location, csvSample, headerIndex, headerNames);
        }
        // A leading record that resembles a comment is a row if its first field is a label.
        int firstRowIndex = IntStream.range(headerIndex + 1, dataIndex)
                .filter(index -> Arrays.stream(columns.vectorIndexes())
                        .allMatch(column -> column < sample.get(index).size()
                                && DecimalNumbers.isValue(sample.get(index).get(column))))
                .filter(index -> sample.get(index).size() == firstRow.size())
                .findFirst()
                .orElse(dataIndex);
        List<List<String>> rows = sample.subList(dataIndex, sample.size()).stream()
                .filter(fields -> !CsvRecords.isComment(fields, separator))
                .toList();
        // A writer that quotes text has shown where the fields end, and a list of all coordinates confirms their
        // number.
        if (csvSample.quotedRecords().nextSetBit(dataIndex) < 0
                && options.vectorColumns().size()
                        < firstRow.stream().filter(DecimalNumbers::isValue).count()) {
            SeparatorCheck.checkRows(
                    location, separator, headerIndex >= 0 ? names : List.of(), rows, columns.vectorIndexes());
        }
        if (headerIndex >= 0) {
            if (SkippedLineCheck.canBeFirstRow(csvSample, headerIndex)) {
                SkippedLineCheck.checkHeader(location, headerNames, columns.vectorIndexes(), options);
            }
            SkippedLineCheck.checkUnits(location, csvSample, headerIndex + 1, firstRowIndex, columns.vectorIndexes());
        }
        HeaderLevels.checkRepeatedNames(location, csvSample, headerIndex, names, columns.vectorIndexes());
        NumericHeaderCheck.checkRowBelowNames(location, names, rows, columns.vectorIndexes());
        checkNumericHeader(location, csvSample, headerIndex, rows, columns, options);
        return Optional.of(new CsvLayout(
                separator,
                detectDecimalMark(location, listNumbers(sample.subList(dataIndex, sample.size()), columns), options),
                csvSample.hasDoubledLineEnds(),
                firstRowIndex,
                headerIndex,
                levels.isPresent(),
                names,
                columns));
    }

    boolean hasHeader() {
        return headerIndex >= 0;
    }

    /** Refuses a first row that can be the header, if no line above it is certainly one. */
    private static void checkNumericHeader(
            String location,
            CsvSample csvSample,
            int headerIndex,
            List<List<String>> rows,
            ColumnSelection columns,
            ReadOptions options)
            throws InvalidVectorFileException {
        int valuesIndex = csvSample.findFirstValues();
        if (headerIndex < 0 && options.hasHeader() == null) {
            if (IntStream.range(0, valuesIndex).anyMatch(index -> TitleLines.isMetadataAboveRows(csvSample, index))) {
                NumericHeaderCheck.checkRowBelowTitle(location, rows, columns.vectorIndexes());
            }
            NumericHeaderCheck.checkFirstRow(location, rows, columns.vectorIndexes());
        } else if (headerIndex >= 0
                && headerIndex < valuesIndex
                && options.vectorColumns().isEmpty()
                && canBeTitle(csvSample, headerIndex, valuesIndex, options)) {
            NumericHeaderCheck.checkRowBelowTitle(location, rows, columns.vectorIndexes());
        }
    }

    /** Returns whether record {@code headerIndex} can be a title or metadata above a header of numbers. */
    private static boolean canBeTitle(CsvSample sample, int headerIndex, int valuesIndex, ReadOptions options) {
        List<String> firstRow = sample.records().get(valuesIndex);
        boolean expectsHeader = Boolean.TRUE.equals(options.hasHeader()) || CsvHeader.isColumnNumbering(firstRow);
        boolean isDetached = headerIndex < valuesIndex - 1
                && sample.records().get(valuesIndex - 1).size() < firstRow.size();
        return sample.isMetadata(headerIndex, valuesIndex)
                || TitleLines.hasKeyAboveFractions(sample, headerIndex)
                || (expectsHeader && (sample.resemblesSentence(headerIndex) || isDetached));
    }

    /** Refuses two columns of integers if anything suggests one column with decimal commas. */
    private static void checkSingleColumn(String location, CsvSample csvSample, int valuesIndex)
            throws InvalidVectorFileException {
        List<List<String>> sample = csvSample.records();
        List<String> lines = sample.stream()
                .skip(valuesIndex)
                .map(fields -> String.join(",", fields))
                .toList();
        List<String> previous = valuesIndex == 0 ? List.of() : sample.get(valuesIndex - 1);
        // A final comma confirms a second column only below a header, as in the units "mm,".
        boolean followsComma = previous.size() > 1
                || (valuesIndex > 1
                        && csvSample.writtenFieldCounts().get(valuesIndex - 1) > 1
                        && sample.get(valuesIndex - 2).size() > 1
                        && !csvSample.resemblesSentence(valuesIndex - 2));
        if ((followsComma && (csvSample.isComment(valuesIndex - 1) || !csvSample.resemblesSentence(valuesIndex - 1)))
                || csvSample.writtenFieldCounts().get(valuesIndex) > 2
                || csvSample.spacedRecords().get(valuesIndex)
                || lines.stream().noneMatch(line -> line.contains(","))
                || !lines.stream().allMatch(SPLIT_NUMBER.asMatchPredicate())) {
            return;
        }
        boolean hasSingleName = previous.size() == 1 && !CsvRecords.startsWithCommentMark(previous);
        if (hasSingleName
                || lines.stream().anyMatch(SPLIT_FRACTION.asMatchPredicate())
                || (lines.size() > 1 && lines.stream().allMatch(line -> line.startsWith("0,")))) {
            throw new InvalidVectorFileException(
                    location,
                    "can be one column with decimal commas or two columns of integers; pass --decimal-comma=true or --decimal-comma=false");
        }
    }

    private static void checkHeader(String location, List<String> names, List<String> firstRow)
            throws InvalidVectorFileException {
        if (names.size() < firstRow.size()) {
            throw new InvalidVectorFileException(
                    location,
                    0,
                    "has " + firstRow.size() + " fields, but the header has " + names.size()
                            + "; give each column a name, also that of the row names, which R's write.table omits");
        }
        boolean followsName = false;
        for (int index = 0; index < firstRow.size(); index++) {
            // Only a leading column without a name is a row index.
            if (followsName
                    && names.get(index).isEmpty()
                    && !firstRow.get(index).isEmpty()) {
                names.set(index, String.valueOf(index + 1));
            }
            followsName |= !names.get(index).isEmpty();
        }
    }

    /** After {@code groupby("name").rolling(3)}, pandas writes the row number as a second, unnamed level of the index. */
    private static void checkFirstCoordinate(String location, List<String> headerNames, ColumnSelection columns)
            throws InvalidVectorFileException {
        int index = Arrays.stream(columns.vectorIndexes()).min().orElse(-1);
        if (columns.isAllScalars()
                && index >= 0
                && !headerNames.isEmpty()
                && headerNames.get(index).isEmpty()) {
            throw new InvalidVectorFileException(
                    location,
                    "column " + (index + 1)
                            + " has no name and precedes the other coordinates, so it can be a row index;"
                            + " pass --ignore-column " + (index + 1)
                            + " or, if it is a coordinate, list it in --vector-column");
        }
    }

    /** Without a header, an empty last field of the first row is a column only if it is the label or ignored. */
    private static int countColumns(CsvSample sample, int rowIndex, ReadOptions options) {
        int columnCount = sample.records().get(rowIndex).size();
        for (int number = columnCount + 1; number <= sample.writtenFieldCounts().get(rowIndex); number++) {
            String name = String.valueOf(number);
            if (sample.separator() != ' '
                    && (name.equals(options.labelColumn())
                            || options.ignoredColumns().contains(name))) {
                columnCount = number;
            }
        }
        return columnCount;
    }

    /** Returns whether all columns up to {@code index} are empty, as they are left of a table that is not in A1. */
    private static boolean isMargin(List<List<String>> rows, int index) {
        return rows.stream()
                .flatMap(fields -> fields.stream().limit(index + 1L))
                .allMatch(String::isEmpty);
    }

    private static List<String> listNumbers(List<List<String>> rows, ColumnSelection columns) {
        return rows.stream()
                .flatMap(fields -> Arrays.stream(columns.vectorIndexes())
                        .filter(index -> index < fields.size())
                        .mapToObj(fields::get))
                .filter(DecimalNumbers::isNumber)
                .toList();
    }

    private static char detectDecimalMark(String location, List<String> numbers, ReadOptions options)
            throws InvalidVectorFileException {
        if (options.hasDecimalComma() != null) {
            return options.hasDecimalComma() ? ',' : '.';
        }
        for (String number : numbers) {
            if (number.contains(",") != number.contains(".")
                    && !GROUPED_INTEGER.matcher(number).matches()) {
                return number.contains(",") ? ',' : '.';
            }
        }
        Optional<String> ambiguous =
                numbers.stream().filter(number -> number.contains(",")).findFirst();
        if (ambiguous.isPresent()) {
            throw new InvalidVectorFileException(
                    location,
                    "the comma in '" + ambiguous.get() + "' can be a decimal mark or a thousands separator; pass"
                            + " --decimal-comma=true, or save the file without thousands separators");
        }
        return '.';
    }
}
