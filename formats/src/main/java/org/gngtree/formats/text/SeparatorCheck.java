package org.gngtree.formats.text;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.ReadOptions;

/**
 * Refuses text that has one separator between the coordinates and another next to the label, which would make a
 * coordinate part of the label. Labels such as {@code sample 12} pass. See journal/K48-two-separators.md.
 */
final class SeparatorCheck {
    private static final Pattern TRAILING_VALUE = Pattern.compile("(?s).*(?<separator>[\t;,| ])(?<value>[^\t;,| ]+)");
    private static final Pattern LEADING_VALUE = Pattern.compile("(?s)(?<value>[^\t;,| ]+)(?<separator>[\t;,| ]).*");

    private SeparatorCheck() {}

    /** Checks the columns on both sides of the vector. */
    static Optional<String> findProblem(TextLayout layout, ReadOptions options) {
        List<TextLine> rows = layout.getSampledRows();
        int[] vectorIndexes = layout.getVectorIndexes();
        // Quotes show where the fields end, and a list of all coordinates confirms their number.
        if (vectorIndexes.length == 0
                || rows.isEmpty()
                || rows.stream().anyMatch(TextLine::hasQuotes)
                || options.vectorColumns().size()
                        >= rows.getFirst().listCells().stream()
                                .filter(DecimalNumbers::isValue)
                                .count()) {
            return Optional.empty();
        }
        char separator = layout.getSeparator().getCharacter();
        List<String> names = layout.getHeader() == null ? List.of() : layout.getNames();
        int firstIndex = Arrays.stream(vectorIndexes).min().orElseThrow();
        int lastIndex = Arrays.stream(vectorIndexes).max().orElseThrow();
        for (int index : new int[] {firstIndex - 1, lastIndex + 1}) {
            boolean precedesVector = index < firstIndex;
            Pattern pattern = precedesVector ? TRAILING_VALUE : LEADING_VALUE;
            // A header that the separator alone divides into all names confirms the separator.
            boolean isConfirmed =
                    index >= 0 && index < names.size() && !names.get(index).matches("(?s).*[\t;,|].*");
            if (!isConfirmed
                    && includesCoordinate(
                            separator,
                            pattern,
                            getColumn(rows, index),
                            getColumn(rows, precedesVector ? firstIndex : lastIndex))) {
                return Optional.of("appears to have two separators: the field "
                        + DecimalNumbers.quoteText(rows.getFirst().getCell(index))
                        + " of column " + (index + 1)
                        + " includes a coordinate. Use one separator for all fields or, if"
                        + " the number is part of the text, add a header or list all coordinates with --vector-column");
            }
        }
        return Optional.empty();
    }

    private static boolean includesCoordinate(
            char separator, Pattern pattern, List<String> texts, List<String> coordinates) {
        List<Matcher> parts = texts.stream().map(pattern::matcher).toList();
        if (!coordinates.stream().allMatch(DecimalNumbers::isNumber)
                || !parts.stream().allMatch(part -> part.matches() && DecimalNumbers.isValue(part.group("value")))) {
            return false;
        }
        int coordinateDigitCount = countFractionCharacters(coordinates);
        List<String> values = parts.stream().map(part -> part.group("value")).toList();
        int digitCount = countFractionCharacters(values);
        String innerSeparator = parts.getFirst().group("separator");
        if (innerSeparator.equals(",") && coordinates.stream().anyMatch(number -> number.contains(","))) {
            // The comma is the decimal mark of a number in the next column.
            return texts.stream().noneMatch(DecimalNumbers::isNumber);
        }
        if (!innerSeparator.equals("\t") && digitCount == 0 && isCounter(values)) {
            return false;
        }
        if (innerSeparator.equals("\t") || (separator == ' ' && !innerSeparator.equals("|"))) {
            return true;
        }
        return coordinateDigitCount == 0
                ? !innerSeparator.equals(" ")
                : digitCount > 0 && 2 * digitCount >= coordinateDigitCount;
    }

    private static boolean isCounter(List<String> values) {
        double[] numbers = values.stream()
                .mapToDouble(value -> DecimalNumbers.parseNumber(value, '.'))
                .toArray();
        return numbers.length > 2
                && IntStream.range(1, numbers.length).allMatch(index -> numbers[index] > numbers[index - 1]);
    }

    private static int countFractionCharacters(List<String> numbers) {
        return numbers.stream()
                .mapToInt(DecimalNumbers::countFractionCharacters)
                .max()
                .orElse(0);
    }

    private static List<String> getColumn(List<TextLine> rows, int index) {
        return rows.stream().map(row -> index >= 0 ? row.getCell(index) : "").toList();
    }
}
