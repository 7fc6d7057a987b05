package org.gngtree.formats;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;

/**
 * Refuses a first row that resembles a header of numbers, such as wavelengths: it is sorted, and differs from the other
 * rows in every column, by its notation or by its magnitude. See journal/K7-ambiguous-text.md.
 */
final class NumericHeaderCheck {
    private static final int MIN_COLUMN_COUNT = 2;
    private static final int MIN_ROW_COUNT = 5;
    private static final int MIN_VALUE_COUNT = 24;

    /** An outlier is at least this many ranges away from the other values of its column. */
    private static final int OUTLIER_RANGE_COUNT = 2;

    private NumericHeaderCheck() {}

    /** Checks a file in which no header was found or requested. Pandas names a single column 0. */
    static void checkFirstRow(String location, List<List<String>> rows, int[] vectorIndexes)
            throws InvalidVectorFileException {
        if (rows.size() >= MIN_ROW_COUNT
                && rows.size() * vectorIndexes.length >= MIN_VALUE_COUNT
                && (vectorIndexes.length >= MIN_COLUMN_COUNT || rows.getFirst().equals(List.of("0")))
                && startsWithHeader(omitRepetitions(rows), vectorIndexes)) {
            throw new InvalidVectorFileException(
                    location,
                    0,
                    "is sorted and unlike the other rows, so it can be a header or a vector; pass --header=true or --header=false");
        }
    }

    /** Omits the repetitions of the first row, which concatenated files have, if most other {@code rows} are distinct. */
    private static List<List<String>> omitRepetitions(List<List<String>> rows) {
        // A header is followed by a row, not by its own repetition.
        if (rows.getFirst().equals(rows.get(1))) {
            return rows;
        }
        List<List<String>> distinctRows = rows.stream().distinct().toList();
        return distinctRows.size() >= MIN_ROW_COUNT && 2 * distinctRows.size() > rows.size() ? distinctRows : rows;
    }

    /** Checks a file whose header can also be a title, above the real one. */
    static void checkRowBelowTitle(String location, List<List<String>> rows, int[] vectorIndexes)
            throws InvalidVectorFileException {
        if (vectorIndexes.length > 1 && rows.size() > 2 && startsWithHeader(rows, vectorIndexes)) {
            throw new InvalidVectorFileException(
                    location,
                    0,
                    "is sorted and unlike the other rows, so either it or the text above it can be the header; remove the title or, if the text is the header, name its columns with --vector-column");
        }
    }

    /** Checks a file whose header repeats its {@code names}, so that the first row can be the level that tells them apart. */
    static void checkRowBelowNames(String location, List<String> names, List<List<String>> rows, int[] vectorIndexes)
            throws InvalidVectorFileException {
        List<List<Integer>> groups =
                Arrays.stream(vectorIndexes).boxed().collect(Collectors.groupingBy(names::get)).values().stream()
                        .filter(group -> group.size() > 1)
                        .toList();
        if (groups.isEmpty() || rows.size() < 2) {
            return;
        }
        if (CsvHeader.isBlockNumbering(rows.getFirst(), rows.get(1))
                || (hasEqualGroups(rows.getFirst(), groups) && !hasEqualGroups(rows.get(1), groups))
                || (rows.size() >= MIN_ROW_COUNT
                        && groups.stream()
                                .allMatch(group -> startsWithHeader(
                                        rows,
                                        group.stream()
                                                .mapToInt(Integer::intValue)
                                                .toArray())))) {
            throw new InvalidVectorFileException(
                    location,
                    0,
                    "is unlike the other rows and follows repeated names, so it can be a second level of the header; write one header line with distinct names");
        }
    }

    /** Returns whether several {@code groups} of columns all hold the same sequence of distinct fields. */
    private static boolean hasEqualGroups(List<String> fields, List<List<Integer>> groups) {
        List<List<String>> sequences = groups.stream()
                .map(group -> group.stream()
                        .filter(index -> index < fields.size())
                        .map(fields::get)
                        .distinct()
                        .toList())
                .distinct()
                .toList();
        return groups.size() > 1
                && sequences.size() == 1
                && sequences.getFirst().size() == groups.getFirst().size();
    }

    private static boolean startsWithHeader(List<List<String>> rows, int[] vectorIndexes) {
        int[] indexes = Arrays.stream(vectorIndexes).sorted().toArray();
        if (rows.stream().anyMatch(fields -> fields.size() <= indexes[indexes.length - 1])
                || !isStrictlySorted(Arrays.stream(indexes)
                        .mapToDouble(index -> parseNumber(rows.getFirst().get(index)))
                        .toArray())) {
            return false;
        }
        List<List<String>> columns = Arrays.stream(indexes)
                .mapToObj(
                        index -> rows.stream().map(fields -> fields.get(index)).toList())
                .toList();
        return columns.stream().allMatch(NumericHeaderCheck::startsWithOnlyInteger)
                || columns.stream().allMatch(NumericHeaderCheck::startsWithOutlier);
    }

    private static boolean isStrictlySorted(double[] values) {
        return IntStream.range(1, values.length).allMatch(index -> values[index] > values[index - 1])
                || IntStream.range(1, values.length).allMatch(index -> values[index] < values[index - 1]);
    }

    private static boolean startsWithOnlyInteger(List<String> column) {
        return DecimalNumbers.countFractionCharacters(column.getFirst()) == 0
                && column.stream().skip(1).allMatch(number -> DecimalNumbers.countFractionCharacters(number) > 0);
    }

    private static boolean startsWithOutlier(List<String> column) {
        DoubleSummaryStatistics others = column.stream()
                .skip(1)
                .mapToDouble(NumericHeaderCheck::parseNumber)
                .summaryStatistics();
        double margin = OUTLIER_RANGE_COUNT * (others.getMax() - others.getMin());
        double value = parseNumber(column.getFirst());
        return value > others.getMax() + margin || value < others.getMin() - margin;
    }

    private static double parseNumber(String text) {
        return DecimalNumbers.parseNumber(text, text.contains(",") ? ',' : '.');
    }
}
