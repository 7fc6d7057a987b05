package org.gngtree.formats;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;

/** Finds the header of delimited text among its titles, comments and units. See journal/K97-units-replace-header.md. */
final class CsvHeader {
    /** No option can select a column whose name is repeated. */
    static final String POSITIONAL_ADVICE =
            "pass --header=false, which names the columns 1, 2 and so on, and does not check their order";

    /** A metric or other common unit with an optional exponent. A final {@code Mg} is magnesium. */
    private static final String UNIT_SYMBOL =
            "(?!Mg$)([GMkhdcmunp\u00b5\u03bc]?(m|g|s|l|L|Hz|Pa|N|J|W|V|A|K|mol|bar|rad|eV|Da|B)"
                    + "|h|\u00b0 ?[CF]?|((wt|at|vol|mol)\\.? ?)?%"
                    + "|(?i:units?|in|ft|lbs?|deg|sec|min|hr|days?|years?|ppm|px|counts?|a\\.?u\\.?"
                    + "|rpm|mmHg|atm|torr|dBm|ppb|cps|deg ?[CF]|hertz|celsius|kelvin|percent|inch(es)?"
                    + "|(kilo|centi|milli|micro|nano)?(met(er|re)|gram|second|volt|amp(ere)?|watt|ohm|newton|pascal)s?))"
                    + "(\\^-?\\d|(?<=m|s)-1|[\u00b2\u00b3])?";

    /** Text in brackets, a quotient of units or the name of a type. {@code Ca/Fe} and {@code Fe%} are names. */
    private static final Pattern UNIT = Pattern.compile(
            "[(\\[].*[)\\]]|(1/)?" + UNIT_SYMBOL + "(/" + UNIT_SYMBOL + "\\d?)*|(?i:float|double|int|string|real)\\d*");

    /** Words that are frequent in comments and name no column. */
    private static final Set<String> STOP_WORDS = Set.of("and", "for", "of", "the", "with");

    private CsvHeader() {}

    /** Returns the index of the header, or -1. Only comments and records without any value are ever skipped as titles. */
    static int findHeader(String location, CsvSample csvSample, ReadOptions options) throws InvalidVectorFileException {
        List<List<String>> sample = csvSample.records();
        int valuesIndex = csvSample.findFirstValues();
        if (Boolean.FALSE.equals(options.hasHeader()) || valuesIndex == sample.size()) {
            return -1;
        }
        List<String> values = sample.get(valuesIndex);
        List<String> textNames = options.listNamedColumns().stream()
                .filter(name -> !DecimalNumbers.isNumber(name))
                .toList();
        for (int index = valuesIndex - 1; index >= 0 && !textNames.isEmpty(); index--) {
            List<String> candidate = csvSample.getNames(index);
            // A row of units can lie between the header and the values.
            if (candidate.size() >= values.size()
                    && textNames.stream().allMatch(name -> ColumnSelection.indexOfName(candidate, name) >= 0)) {
                return index;
            }
        }
        List<Integer> candidates = IntStream.range(0, valuesIndex)
                .filter(index -> index == valuesIndex - 1
                        ? isHeader(csvSample, index, values.size(), options)
                        : isDistantHeader(csvSample, index, valuesIndex, options))
                .boxed()
                .toList();
        boolean hasOnlyMetadata = options.hasHeader() == null
                && candidates.stream().allMatch(index -> TitleLines.isMetadataAboveRows(csvSample, index));
        if (!candidates.isEmpty() && !hasOnlyMetadata) {
            int index = selectHeader(location, csvSample, candidates, values.size(), options);
            if (options.vectorColumns().isEmpty()) {
                checkUnnamedColumns(location, csvSample, index, valuesIndex);
            }
            if (index < valuesIndex - 1
                    && options.hasHeader() == null
                    && !options.columnOrder().isEmpty()
                    && options.listNamedColumns().isEmpty()
                    && csvSample.isComment(index)
                    && csvSample.separator() != ' '
                    && csvSample.spacedRecords().get(index)) {
                List<String> names = csvSample.getNames(index);
                checkCommentKeepsAxes(location, names, options);
                return ColumnOrder.compareNames(names, options.columnOrder()) == ColumnOrder.OVERLAPPING ? -1 : index;
            }
            return index;
        }
        boolean hasNames = textNames.stream().anyMatch(name -> ColumnSelection.indexOfName(values, name) >= 0);
        boolean isNumbered = isColumnNumbering(values)
                || (valuesIndex + 1 < sample.size() && isBlockNumbering(values, sample.get(valuesIndex + 1)));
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

    /** Only the header's names keep the axes of later files in order, so units or a title must not replace it. */
    private static int selectHeader(
            String location, CsvSample sample, List<Integer> candidates, int columnCount, ReadOptions options)
            throws InvalidVectorFileException {
        List<Integer> remaining =
                preferMatches(candidates, index -> sample.getNames(index).size() == columnCount);
        remaining = preferMatches(
                remaining,
                index -> !arePartialUnits(sample.getNames(index))
                        || candidates.stream()
                                .allMatch(other -> other >= index || TitleLines.hasMetadataKey(sample, other, index)));
        remaining = preferMatches(remaining, index -> hasDistinctNames(sample.getNames(index)));
        remaining = preferMatches(
                remaining,
                index -> sample.getNames(index).stream()
                        .anyMatch(name ->
                                !name.isEmpty() && ColumnSelection.indexOfName(options.columnOrder(), name) >= 0));
        remaining = preferMatches(remaining, index -> !sample.resemblesSentence(index));
        int lastCandidate = remaining.getLast();
        // If another line remained, it could be metadata with an unknown key.
        if (remaining.stream()
                .allMatch(index -> index == lastCandidate || TitleLines.hasMetadataKey(sample, index, lastCandidate))) {
            remaining = List.of(lastCandidate);
        }
        int firstIndex = remaining.getFirst();
        List<Integer> withoutUnits =
                preferMatches(remaining, index -> index == firstIndex || !resemblesUnits(sample.getNames(index)));
        List<Integer> uncommented = preferMatches(remaining, index -> !sample.isComment(index));
        int lastIndex = uncommented.getLast();
        boolean isFreeText = sample.separator() == ' ' || sample.isComment(lastIndex);
        List<Integer> lastBlock =
                preferMatches(uncommented, index -> isFreeText || !sample.hasBlankLineBetween(index, lastIndex));
        remaining = withoutUnits.stream().filter(lastBlock::contains).toList();
        int valuesIndex = sample.findFirstValues();
        if (remaining.isEmpty()) {
            // A commented or detached header above units has the form of a title above names such as L, A and B.
            if (columnCount > 1 && !withoutUnits.stream().allMatch(index -> sample.isMetadata(index, valuesIndex))) {
                throw createAmbiguityError(location, sample, withoutUnits.getLast(), lastIndex);
            }
            return lastIndex;
        }
        remaining = preferMatches(remaining, index -> index == lastIndex || !sample.isMetadata(index, valuesIndex));
        // Spaces, comments and single columns hold free text, which usually precedes the header.
        if (remaining.size() > 1 && columnCount > 1 && !isFreeText) {
            throw createAmbiguityError(location, sample, remaining.getFirst(), remaining.getLast());
        }
        return preferMatches(remaining, index -> areSystematicNames(sample.getNames(index)))
                .getLast();
    }

    /** Units for only the last columns have the form of a header with an unnamed index. Capitals such as A and B are more often names. */
    private static boolean arePartialUnits(List<String> names) {
        List<String> texts = names.stream()
                .filter(name -> !DecimalNumbers.isPlaceholder(name))
                .toList();
        return names.getFirst().isEmpty()
                && texts.stream().allMatch(UNIT.asMatchPredicate())
                && !texts.stream().allMatch(text -> text.matches("[A-Z]"));
    }

    /** The header's unnamed columns are not read. If another line names one, its numbers must have the form of a row index. */
    private static void checkUnnamedColumns(String location, CsvSample sample, int headerIndex, int valuesIndex)
            throws InvalidVectorFileException {
        int unnamedCount = (int)
                sample.getNames(headerIndex).stream().takeWhile(String::isEmpty).count();
        List<String> values = sample.records().get(valuesIndex);
        if (values.stream().limit(unnamedCount).noneMatch(DecimalNumbers::isValue)
                || (unnamedCount == 1
                        && startsWithDistinctIntegers(sample, valuesIndex)
                        && (!areUnits(sample.getNames(headerIndex))
                                || isColumnNumbering(sample.records().stream()
                                        .skip(valuesIndex)
                                        .map(List::getFirst)
                                        .toList())))) {
            return;
        }
        for (int index = 0; index < valuesIndex; index++) {
            List<String> names = sample.getNames(index);
            if (names.size() >= values.size()
                    && IntStream.range(0, Math.min(unnamedCount, values.size()))
                            .anyMatch(column ->
                                    !names.get(column).isEmpty() && DecimalNumbers.isValue(values.get(column)))) {
                throw createAmbiguityError(location, sample, index, headerIndex);
            }
        }
    }

    /** A lone name such as {@code ,Results} can be a title. A row index rarely holds fractions, or starts below a blank line. */
    static void checkIndentedTitle(String location, CsvSample sample, int headerIndex, List<String> names)
            throws InvalidVectorFileException {
        int unnamedCount = (int) names.stream().takeWhile(String::isEmpty).count();
        if (unnamedCount == names.size() - 1
                && !DecimalNumbers.isNumber(names.getLast())
                && sample.records().get(sample.findFirstValues()).stream()
                        .limit(unnamedCount)
                        .anyMatch(DecimalNumbers::isNumber)
                && (sample.hasBlankLineBetween(headerIndex, headerIndex + 1)
                        || IntStream.range(0, unnamedCount)
                                .mapToObj(sample::listColumn)
                                .flatMap(List::stream)
                                .anyMatch(DecimalNumbers::isFraction))) {
            throw new InvalidVectorFileException(
                    location,
                    "has " + DecimalNumbers.quoteText(names.getLast())
                            + " above its last column only, which can be a title or a header with an unnamed row index;"
                            + " pass --header=false to read all columns, or --header=true to read only the last");
        }
    }

    private static boolean startsWithDistinctIntegers(CsvSample sample, int valuesIndex) {
        List<String> fields = IntStream.range(valuesIndex, sample.records().size())
                .filter(index -> !sample.isComment(index))
                .mapToObj(index -> sample.records().get(index).getFirst())
                .toList();
        return Set.copyOf(fields).size() == fields.size() && fields.stream().allMatch(field -> field.matches("\\d+"));
    }

    /** Free text consists neither of single letters nor of one word with different numbers, as {@code dim_0 dim_1} does. */
    static boolean areSystematicNames(List<String> names) {
        return names.size() > 1
                && !resemblesUnits(names)
                && (names.stream().allMatch(name -> name.matches("\\p{L}"))
                        || names.stream()
                                        .map(name -> name.replaceAll("\\d", ""))
                                        .distinct()
                                        .count()
                                == 1);
    }

    private static InvalidVectorFileException createAmbiguityError(
            String location, CsvSample sample, int firstIndex, int secondIndex) {
        return new InvalidVectorFileException(
                location,
                "has two lines that can be its header, which start with "
                        + DecimalNumbers.quoteText(ColumnSelection.formatNames(sample.getNames(firstIndex)))
                        + " and "
                        + DecimalNumbers.quoteText(ColumnSelection.formatNames(sample.getNames(secondIndex)))
                        + (hasDistinctNames(sample.getNames(secondIndex))
                                ? "; list the coordinates with --vector-column, or remove one line"
                                : "; remove one line, or " + POSITIONAL_ADVICE));
    }

    /** A comment such as {@code # Smith, Jones} can be a sentence or a header, which matters only if it moves an axis. */
    private static void checkCommentKeepsAxes(String location, List<String> names, ReadOptions options)
            throws InvalidVectorFileException {
        boolean movesAxis = IntStream.range(0, names.size()).anyMatch(index -> {
            int axis = ColumnSelection.indexOfName(options.columnOrder(), names.get(index));
            return axis >= 0 && axis != index;
        });
        if (movesAxis) {
            throw new InvalidVectorFileException(
                    location,
                    "has the comment " + DecimalNumbers.quoteText(ColumnSelection.formatNames(names))
                            + ", which can be a title or a header that reorders the dataset's columns "
                            + ColumnSelection.formatNames(options.columnOrder())
                            + "; pass --header=true or --header=false");
        }
    }

    /** Returns the {@code indexes} that satisfy {@code condition} or, if there is none, all of them. */
    private static List<Integer> preferMatches(List<Integer> indexes, IntPredicate condition) {
        List<Integer> matches = indexes.stream().filter(condition::test).toList();
        return matches.isEmpty() ? indexes : matches;
    }

    /** Leading columns without a name are a row index or a margin. */
    static boolean hasDistinctNames(List<String> names) {
        List<String> namedColumns = names.stream().dropWhile(String::isEmpty).toList();
        return Set.copyOf(namedColumns).size() == namedColumns.size()
                && namedColumns.stream().noneMatch(DecimalNumbers::isPlaceholder);
    }

    static boolean areUnits(List<String> fields) {
        return fields.stream()
                .filter(field -> !DecimalNumbers.isPlaceholder(field))
                .allMatch(UNIT.asMatchPredicate());
    }

    /** Ignores {@code min} and {@code count}, which are also aggregate functions. */
    static boolean hasUnit(List<String> fields) {
        return fields.stream()
                .filter(field -> !field.equals("min") && !field.equals("count"))
                .anyMatch(UNIT.asMatchPredicate());
    }

    /** Beside symbols, as in {@code min,mAU}, but not beside a word such as {@code max}, {@code min} stands for minutes. */
    private static boolean resemblesUnits(List<String> names) {
        boolean hasMinutes = names.size() > 1
                && names.contains("min")
                && names.stream().allMatch(name -> name.equals("min") || !name.matches(".*\\p{Ll}{2}.*"));
        return (hasMinutes || hasUnit(names))
                && 2 * names.stream().filter(UNIT.asMatchPredicate()).count() >= names.size();
    }

    /** A line that others separate from the rows must name exactly their columns. */
    private static boolean isDistantHeader(CsvSample sample, int index, int valuesIndex, ReadOptions options) {
        List<String> names = sample.getNames(index);
        int columnCount = sample.records().get(valuesIndex).size();
        return names.size() == columnCount
                && names.stream().noneMatch(STOP_WORDS::contains)
                && !omitsCoordinate(sample, names, valuesIndex)
                && isHeader(sample, index, columnCount, options)
                && (Boolean.TRUE.equals(options.hasHeader())
                        || options.listNamedColumns().stream()
                                .allMatch(name -> ColumnSelection.indexOfName(names, name) >= 0));
    }

    /** A column without a name is not read. The line above the rows must confirm that, if the column holds numbers. */
    private static boolean omitsCoordinate(CsvSample sample, List<String> names, int valuesIndex) {
        List<String> values = sample.records().get(valuesIndex);
        List<String> previous = sample.records().get(valuesIndex - 1);
        long unnamedCount = names.stream().takeWhile(String::isEmpty).count();
        return unnamedCount > previous.stream().takeWhile(String::isEmpty).count()
                && values.stream().limit(unnamedCount).anyMatch(DecimalNumbers::isValue);
    }

    /** A comment is free text unless it has one name per column and no number. */
    private static boolean isHeader(CsvSample sample, int index, int columnCount, ReadOptions options) {
        List<String> names = sample.getNames(index);
        if (sample.isComment(index)) {
            return names.size() == columnCount
                    && (Boolean.TRUE.equals(options.hasHeader())
                            || names.stream().noneMatch(DecimalNumbers::isNumber));
        }
        return names.size() >= columnCount || (names.size() > 1 && names.size() == columnCount - 1);
    }

    /**
     * Recognizes the default names of concatenated frames, such as {@code 0,1,2,0,1}, above a row with a fraction. Since
     * {@code 0,1,0,1} can be flags, all values below it must be fractions.
     */
    static boolean isBlockNumbering(List<String> fields, List<String> nextRow) {
        List<String> numbers = fields.stream().dropWhile(String::isEmpty).toList();
        int nextNumber = 0;
        for (String number : numbers) {
            if (nextNumber > 1 && number.equals("0")) {
                nextNumber = 0;
            }
            if (!number.equals(String.valueOf(nextNumber++))) {
                return false;
            }
        }
        long fractionCount = nextRow.stream()
                .filter(field -> DecimalNumbers.isNumber(field) && !field.matches("[-+]?\\d+"))
                .count();
        return numbers.size() > 1 && fractionCount >= (numbers.contains("2") ? 1 : numbers.size());
    }

    /** Recognizes the default column names of pandas. */
    static boolean isColumnNumbering(List<String> fields) {
        List<String> numbers = fields.stream().filter(DecimalNumbers::isNumber).toList();
        return numbers.size() > 1
                && IntStream.range(0, numbers.size())
                        .allMatch(index -> numbers.get(index).equals(String.valueOf(index)));
    }
}
