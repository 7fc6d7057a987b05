package org.gngtree.formats;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gngtree.formats.storage.InputFile;

/**
 * How a delimited text file is written, as derived from its first records.
 *
 * @param preambleRecordCount the number of title and header records
 * @param columnNames from the header, or the column numbers from 1; empty for a column that holds no data
 */
record CsvLayout(
        char separator,
        char decimalMark,
        int preambleRecordCount,
        boolean hasHeader,
        List<String> columnNames,
        ColumnSelection columns) {
    private static final List<Character> SEPARATORS = List.of('\t', ';', ',', '|', ' ');
    private static final int SAMPLE_BYTES = 256 << 10;
    private static final int SAMPLE_RECORD_COUNT = 100;
    /** Makes the number of records with a value the first criterion for a separator. */
    private static final int RECORD_SCORE = 1000;
    /** A number whose mark could also separate thousands. */
    private static final Pattern GROUPED_INTEGER = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

    static CsvLayout detectLayout(InputFile input, ReadOptions options) throws IOException {
        byte[] prefix;
        try (InputStream stream = Channels.newInputStream(input.openChannel())) {
            prefix = stream.readNBytes(SAMPLE_BYTES);
        }
        String location = input.getLocation();
        char separator = detectSeparator(prefix);
        List<List<String>> sample = parseSample(prefix, separator);
        int headerIndex = findHeader(location, sample, options);
        int dataIndex = Math.max(headerIndex + 1, findFirstValues(sample));
        if (dataIndex == sample.size()) {
            throw new InvalidVectorFileException(
                    location,
                    sample.isEmpty() || headerIndex >= 0
                            ? "has no rows"
                            : "has no rows: its first records hold no number. It must be UTF-8 text, or have a byte order mark,"
                                    + " with fields separated by commas, semicolons, tabs, bars or spaces");
        }
        List<String> firstRow = sample.get(dataIndex);
        List<String> names = new ArrayList<>();
        if (headerIndex >= 0) {
            // NumPy writes its header as a comment.
            sample.get(headerIndex).stream()
                    .filter(name -> separator != ' ' || !name.equals("#"))
                    .forEach(name -> names.add(name.replaceFirst("^# +", "")));
            checkHeader(location, names, firstRow);
        } else {
            for (int index = 0; index < firstRow.size(); index++) {
                names.add(isMargin(sample.subList(dataIndex, sample.size()), index) ? "" : String.valueOf(index + 1));
            }
        }
        ColumnSelection columns = ColumnSelection.selectColumns(
                location,
                names,
                index -> index < firstRow.size() && firstRow.get(index).startsWith("["),
                headerIndex >= 0 ? options : options.withColumnOrder(List.of()));
        List<String> numbers = sample.stream()
                .skip(dataIndex)
                .flatMap(fields -> Arrays.stream(columns.vectorIndexes())
                        .filter(index -> index < fields.size())
                        .mapToObj(fields::get))
                .filter(DecimalNumbers::isNumber)
                .toList();
        return new CsvLayout(
                separator, detectDecimalMark(location, numbers, options), dataIndex, headerIndex >= 0, names, columns);
    }

    /** Returns the separator that yields the most numbers and the least text. */
    private static char detectSeparator(byte[] prefix) throws IOException {
        char bestSeparator = ',';
        long bestScore = Long.MIN_VALUE;
        for (char separator : SEPARATORS) {
            long score = 0;
            for (List<String> fields : parseSample(prefix, separator)) {
                long valueCount =
                        fields.stream().filter(DecimalNumbers::isValue).count();
                long textCount =
                        fields.stream().filter(field -> !field.isEmpty()).count() - valueCount;
                // A space also splits titles and labels, so its text fields weigh more.
                score += valueCount == 0 ? 0 : 2 * valueCount - textCount * (separator == ' ' ? 4 : 1) + RECORD_SCORE;
            }
            if (score > bestScore) {
                bestScore = score;
                bestSeparator = separator;
            }
        }
        return bestSeparator;
    }

    private static List<List<String>> parseSample(byte[] prefix, char separator) throws IOException {
        List<List<String>> sample = new ArrayList<>();
        try (CsvRecords records = new CsvRecords(new ByteArrayInputStream(prefix), separator)) {
            for (List<String> fields = records.readRecord();
                    !fields.isEmpty() && sample.size() < SAMPLE_RECORD_COUNT;
                    fields = records.readRecord()) {
                sample.add(fields.stream().map(CsvRecords::stripField).toList());
            }
        } catch (CsvParseException exception) {
            // The separator is wrong, the prefix ends within quotes, or the reader will report the error with its row.
            return sample;
        }
        return sample;
    }

    /** Returns the index of the first record with a value. */
    private static int findFirstValues(List<List<String>> sample) {
        int index = 0;
        while (index < sample.size() && sample.get(index).stream().noneMatch(DecimalNumbers::isValue)) {
            index++;
        }
        return index;
    }

    /** Returns the index of the header, or -1. Only records without any value are ever skipped as titles. */
    private static int findHeader(String location, List<List<String>> sample, ReadOptions options)
            throws InvalidVectorFileException {
        int valuesIndex = findFirstValues(sample);
        if (Boolean.FALSE.equals(options.hasHeader()) || valuesIndex == sample.size()) {
            return -1;
        }
        List<String> values = sample.get(valuesIndex);
        List<String> textNames = options.listNamedColumns().stream()
                .filter(name -> !DecimalNumbers.isNumber(name))
                .toList();
        for (int index = valuesIndex - 1; index >= 0 && !textNames.isEmpty(); index--) {
            List<String> candidate = sample.get(index);
            // A row of units can lie between the header and the values.
            if (candidate.size() >= values.size()
                    && textNames.stream().allMatch(name -> ColumnSelection.indexOfName(candidate, name) >= 0)) {
                return index;
            }
        }
        if (valuesIndex > 0) {
            List<String> previous = sample.get(valuesIndex - 1);
            if (previous.size() >= values.size() || (previous.size() > 1 && previous.size() == values.size() - 1)) {
                return valuesIndex - 1;
            }
        }
        boolean hasNames = textNames.stream().anyMatch(name -> ColumnSelection.indexOfName(values, name) >= 0);
        boolean isNumbered = isColumnNumbering(values);
        if (Boolean.TRUE.equals(options.hasHeader())
                || hasNames
                || (isNumbered && values.getFirst().isEmpty())) {
            return valuesIndex;
        }
        if (isNumbered) {
            throw new InvalidVectorFileException(
                    location,
                    0,
                    "counts 0, 1, ..., so it can be a header or a vector; pass --header=true or --header=false");
        }
        return -1;
    }

    /** Recognizes the default column names of pandas. */
    private static boolean isColumnNumbering(List<String> fields) {
        List<String> numbers = fields.stream().filter(DecimalNumbers::isNumber).toList();
        return numbers.size() > 1
                && IntStream.range(0, numbers.size())
                        .allMatch(index -> numbers.get(index).equals(String.valueOf(index)));
    }

    private static void checkHeader(String location, List<String> names, List<String> firstRow)
            throws InvalidVectorFileException {
        if (names.size() < firstRow.size()) {
            throw new InvalidVectorFileException(
                    location, 0, "has " + firstRow.size() + " fields, but the header has " + names.size());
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

    /** Returns whether all columns up to {@code index} are empty, as they are left of a table that is not in A1. */
    private static boolean isMargin(List<List<String>> rows, int index) {
        return rows.stream()
                .flatMap(fields -> fields.stream().limit(index + 1L))
                .allMatch(String::isEmpty);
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
