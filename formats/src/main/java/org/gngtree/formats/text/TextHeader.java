package org.gngtree.formats.text;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.ReadOptions;
import org.jspecify.annotations.Nullable;

/**
 * The header among the lines of a {@link TextSample}.
 *
 * @param index -1 if there is none
 * @param ambiguity the refusal if another line can be the header too
 */
record TextHeader(int index, @Nullable String ambiguity) {
    private static final int MIN_MONOTONIC_INTEGER_COUNT = 3;
    private static final int MIN_MONOTONIC_NUMBER_COUNT = 8;

    /** Finds the first line with {@code knownNames}, or else the only full-width line above the numbers. */
    static TextHeader findHeader(TextSample sample, List<String> knownNames, ReadOptions options) {
        if (Boolean.FALSE.equals(options.hasHeader())) {
            return new TextHeader(-1, null);
        }
        List<TextLine> lines = sample.getLines();
        int numbersIndex = sample.findFirstNumbers();
        IntPredicate isFullWidth =
                index -> sample.isFullWidth(lines.get(index).listNames().size());
        // Any later row can equal names that are numbers.
        int endIndex = knownNames.stream().allMatch(DecimalNumbers::isNumber)
                ? Math.min(numbersIndex + 1, lines.size())
                : lines.size();
        OptionalInt namedIndex = IntStream.concat(
                        IntStream.range(0, endIndex).filter(isFullWidth), IntStream.range(0, endIndex))
                .filter(index -> hasNames(lines.get(index), knownNames, options))
                .findFirst();
        if (namedIndex.isPresent()) {
            return new TextHeader(namedIndex.getAsInt(), null);
        }
        if (numbersIndex + 1 < lines.size() && isDefaultHeader(lines.get(numbersIndex), lines.get(numbersIndex + 1))) {
            return new TextHeader(numbersIndex, null);
        }
        int[] candidates = IntStream.range(0, numbersIndex)
                .filter(isFullWidth)
                .filter(index -> !lines.get(index).hasValue())
                .toArray();
        int count = candidates.length - (options.hasUnitsRow() && candidates.length > 1 ? 1 : 0);
        if (count == 0) {
            return new TextHeader(options.hasHeader() != null && numbersIndex < lines.size() ? numbersIndex : -1, null);
        }
        int headerIndex = candidates[count - 1];
        if (count > 1 || (candidates.length > 1 && candidates[1] != candidates[0] + 1)) {
            return new TextHeader(
                    headerIndex,
                    formatAmbiguity(
                            lines.get(candidates[0]),
                            lines.get(candidates[1]),
                            "pass --units-row if units follow the header, or join the lines of a multi-line header"));
        }
        TextLine header = lines.get(headerIndex);
        return new TextHeader(
                headerIndex,
                lines.stream()
                        .limit(numbersIndex)
                        .filter(line -> !line.equals(header) && isAlternativeComment(line, header, options))
                        .findFirst()
                        .map(line -> formatAmbiguity(header, line, "or pass --header=false to read them by position"))
                        .orElse(null));
    }

    /**
     * Names in a comment can contain spaces. In space-separated text, a comment of another width is thus a header candidate too
     * if it has one name per column with another separator, or is longer and stands between {@code header} and the rows.
     */
    private static boolean isAlternativeComment(TextLine line, TextLine header, ReadOptions options) {
        if (line.separator() != ' ' || !line.isComment() || !header.isComment()) {
            return false;
        }
        int columnCount = header.listNames().size();
        return (line.number() > header.number() && line.listNames().size() > columnCount && !options.hasUnitsRow())
                || (columnCount > 1 && String.join(" ", line.listNames()).split("[,;|\t]", -1).length == columnCount);
    }

    private static String formatAmbiguity(TextLine line, TextLine otherLine, String advice) {
        return "lines " + Math.min(line.number(), otherLine.number()) + " and "
                + Math.max(line.number(), otherLine.number())
                + " can both be the header; name the coordinates with --vector-column, " + advice;
    }

    static boolean hasNames(TextLine line, List<String> knownNames, ReadOptions options) {
        return !knownNames.isEmpty()
                && ColumnNames.containsNames(
                        ColumnNames.renameColumns(line.listNames(), options.columnMap()), knownNames);
    }

    /** Returns why the first of {@code rows} can be a header too, or nothing. */
    static Optional<String> findHeaderEvidence(List<TextLine> rows, int[] vectorIndexes) {
        List<String> coordinates = rows.getFirst().listCells(vectorIndexes);
        if (coordinates.stream().anyMatch(DecimalNumbers::isValue)
                && !coordinates.stream().allMatch(DecimalNumbers::isValue)
                && rows.stream()
                        .skip(1)
                        .limit(1)
                        .anyMatch(row -> row.listCells(vectorIndexes).stream().allMatch(DecimalNumbers::isValue))) {
            return Optional.of("is partly text or empty");
        }
        if (coordinates.stream().allMatch(DecimalNumbers::isNumber)
                && rows.getFirst().listCells().stream()
                        .anyMatch(cell -> !cell.isEmpty() && !DecimalNumbers.isValue(cell))) {
            return Optional.of("is partly text");
        }
        if (countsFromZero(coordinates) || countsFromZero(rows.getFirst().listCells())) {
            return Optional.of("counts from 0");
        }
        if (hasIntegersAboveFractions(rows, vectorIndexes)) {
            return Optional.of("has only integers, above only fractions");
        }
        double[] numbers = parseNumbers(coordinates);
        boolean hasOnlyIntegers = Arrays.stream(numbers).allMatch(number -> number == Math.rint(number));
        boolean isSorted =
                numbers.length >= (hasOnlyIntegers ? MIN_MONOTONIC_INTEGER_COUNT : MIN_MONOTONIC_NUMBER_COUNT)
                        && isMonotonic(numbers)
                        && rows.size() > 1
                        && !isMonotonic(parseNumbers(rows.get(1).listCells(vectorIndexes)));
        return isSorted ? Optional.of("is sorted, unlike the next row") : Optional.empty();
    }

    /** Returns whether {@code cells} have the values of {@code names}, which are numbers. Those of pandas' default names are ordinary coordinates. */
    static boolean hasValuesOfNames(List<String> cells, List<String> names) {
        return !names.isEmpty()
                && !countsFromZero(names)
                && names.stream().allMatch(DecimalNumbers::isNumber)
                && Arrays.equals(
                        Arrays.stream(parseNumbers(cells)).sorted().toArray(),
                        Arrays.stream(parseNumbers(names)).sorted().toArray());
    }

    /**
     * Returns whether {@code header}, which has the schema's names, can be a row of integers too. It cannot if the names are in the
     * schema's order and it {@linkplain #findHeaderEvidence differs from} {@code rows}.
     */
    static boolean canBeIntegerRow(TextLine header, List<TextLine> rows, int[] vectorIndexes) {
        return header.listCells().stream().allMatch(cell -> cell.isEmpty() || DecimalNumbers.isValue(cell))
                && header.listCells(vectorIndexes).stream()
                        .allMatch(cell -> DecimalNumbers.isNumber(cell) && !DecimalNumbers.isFraction(cell))
                && (rows.isEmpty()
                        || !Arrays.equals(
                                vectorIndexes,
                                Arrays.stream(vectorIndexes).sorted().toArray())
                        || findHeaderEvidence(
                                        Stream.concat(Stream.of(header), rows.stream())
                                                .toList(),
                                        vectorIndexes)
                                .isEmpty());
    }

    /** Returns whether the first of {@code rows}, such as {@code 260,280}, can be the header below a full-width title. */
    static boolean canFollowTitle(List<TextLine> rows, int[] vectorIndexes) {
        return rows.size() > 2
                && hasIntegersAboveFractions(rows, vectorIndexes)
                && isMonotonic(parseNumbers(rows.getFirst().listCells(vectorIndexes)));
    }

    static boolean countsFromZero(List<String> cells) {
        return !cells.isEmpty()
                && IntStream.range(0, cells.size())
                        .allMatch(index -> cells.get(index).equals(String.valueOf(index)));
    }

    /** Recognizes {@code ,0,1,2}, which pandas writes for an array. Its empty cell rules out a row. */
    private static boolean isDefaultHeader(TextLine line, TextLine nextLine) {
        return line.getCell(0).isEmpty()
                && nextLine.getCell(0).equals("0")
                && countsFromZero(line.listCells().subList(1, line.width()));
    }

    private static boolean hasIntegersAboveFractions(List<TextLine> rows, int[] vectorIndexes) {
        List<String> cells = rows.getFirst().listCells(vectorIndexes);
        return rows.size() > 1
                && Set.copyOf(cells).size() > 1
                && cells.stream().allMatch(cell -> DecimalNumbers.isNumber(cell) && !DecimalNumbers.isFraction(cell))
                && !rows.get(1).listCells(vectorIndexes).equals(cells)
                && rows.stream()
                        .map(row -> row.listCells(vectorIndexes))
                        .allMatch(row -> row.equals(cells) || row.stream().allMatch(DecimalNumbers::isFraction));
    }

    private static double[] parseNumbers(List<String> cells) {
        return cells.stream()
                .mapToDouble(cell -> DecimalNumbers.parseNumber(cell.replace(',', '.'), '.'))
                .toArray();
    }

    private static boolean isMonotonic(double[] numbers) {
        return IntStream.range(1, numbers.length).allMatch(index -> numbers[index] > numbers[index - 1])
                || IntStream.range(1, numbers.length).allMatch(index -> numbers[index] < numbers[index - 1]);
    }
}
