package org.gngtree.formats.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.formats.reader.ColumnBinding;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.ValueColumns;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * One reading of delimited text: its header, columns and decimal mark for one separator. The constructor throws if the
 * sample does not fit that reading. An ambiguity within a reading that fits is only recorded, since it must not make another
 * separator the only valid one.
 */
final class TextLayout {
    /** A number whose mark could also separate thousands. */
    private static final Pattern GROUPED_INTEGER = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

    private final String location;
    private final TextSample sample;
    private final ReadOptions options;
    private final Consumer<String> ambiguityConsumer;
    private final @Nullable TextLine header;
    private final List<String> names;
    private final ColumnBinding binding;
    private final int[] vectorIndexes;
    private final boolean startsWithCoordinate;
    private final int preambleLineCount;
    private final List<TextLine> rows;
    private final TextRowParser parser;

    TextLayout(InputFile input, TextSample sample, ReadOptions options, Consumer<String> ambiguityConsumer)
            throws InvalidVectorFileException {
        location = input.getLocation();
        this.sample = sample;
        this.options = options;
        this.ambiguityConsumer = ambiguityConsumer;
        List<TextLine> lines = sample.getLines();
        TextHeader position = TextHeader.findHeader(sample, ColumnBinding.listHeaderNames(input, options), options);
        Optional.ofNullable(position.ambiguity()).ifPresent(ambiguityConsumer);
        header = position.index() < 0 ? null : lines.get(position.index());
        int bodyIndex = header == null ? sample.findFirstNumbers() : position.index() + 1;
        if (header != null
                && options.hasUnitsRow()
                && bodyIndex < lines.size()
                && lines.get(bodyIndex).listCells().stream()
                        .noneMatch(cell -> DecimalNumbers.isNumber(cell) || DecimalNumbers.isList(cell))) {
            bodyIndex++;
        }
        List<TextLine> body = selectLines(
                bodyIndex, line -> !line.isComment() || (line.separator() != ' ' && line.hasValue() && canBeRow(line)));
        if (body.isEmpty() && (header == null || !sample.isWholeFile())) {
            throw sample.hasInvalidQuotes()
                    ? new InvalidVectorFileException(location, 0, TextLines.INVALID_QUOTES)
                    : new InvalidVectorFileException(
                            location,
                            "has no rows: its first records hold no number. It must be UTF-8 text, or have a byte order mark,"
                                    + " with fields separated by commas, semicolons, tabs, bars or spaces. If it has stray quotes, pass --quotes=false");
        }
        names = header == null ? numberColumns(body) : nameColumns(header, body);
        binding = new ColumnBinding(
                input, new ColumnBinding.Table(names, header != null, index -> holdsLists(body, index)), options);
        vectorIndexes = binding.selectFileColumns(binding.getVectorIndexes());
        startsWithCoordinate = Arrays.stream(vectorIndexes).anyMatch(index -> index == 0);
        preambleLineCount = header == null
                ? (int) lines.stream().limit(bodyIndex).takeWhile(this::isTitle).count()
                : bodyIndex;
        rows = selectLines(preambleLineCount, line -> !isSkippedComment(line));
        if (header != null) {
            checkHeader(header, lines.subList(0, position.index()));
        } else if (options.hasHeader() == null && !rows.isEmpty()) {
            checkFirstRow();
        }
        parser = new TextRowParser(location, names, binding, header != null, rows, selectDecimalMark());
    }

    @Nullable
    TextLine getHeader() {
        return header;
    }

    Separator getSeparator() {
        return sample.getSeparator();
    }

    ColumnBinding getBinding() {
        return binding;
    }

    /** Returns the cells of a row that hold coordinates. */
    int[] getVectorIndexes() {
        return vectorIndexes;
    }

    /** Returns the name or number of each column, or an empty string for a margin or a row index. */
    List<String> getNames() {
        return names;
    }

    TextRowParser getParser() {
        return parser;
    }

    /** Returns the titles, the header and the units. */
    List<TextLine> getPreamble() {
        return sample.getLines().subList(0, preambleLineCount);
    }

    List<TextLine> getSampledRows() {
        return rows;
    }

    /** Returns whether a sampled row has a number that is not integral in column {@code index}. */
    boolean hasFractions(int index) {
        return rows.stream()
                .mapToDouble(
                        row -> DecimalNumbers.parseNumber(row.getCell(index).replace(',', '.'), '.'))
                .anyMatch(number -> !Double.isNaN(number) && number != Math.rint(number));
    }

    boolean startsWithCoordinate() {
        return startsWithCoordinate;
    }

    /** A row can start with {@code #} only if its first column is no coordinate. */
    boolean isSkippedComment(TextLine line) {
        return line.isComment() && (startsWithCoordinate || !canBeRow(line));
    }

    private boolean canBeRow(TextLine line) {
        return line.separator() == ' '
                ? sample.isFullWidth(line.width())
                : line.fields().size() >= sample.getWidth() || line.hasValue();
    }

    private List<TextLine> selectLines(int firstIndex, Predicate<TextLine> condition) {
        return sample.getLines().stream().skip(firstIndex).filter(condition).toList();
    }

    /** An empty column is a margin only before or after all others, and if no option or schema selects it. */
    private List<String> numberColumns(List<TextLine> body) {
        List<String> selectedNames = Stream.of(
                        ValueColumns.selectColumns(options, _ -> true).listNames(),
                        options.ignoredColumns(),
                        options.columnMap().values())
                .flatMap(Collection::stream)
                .toList();
        int columnCount = body.getFirst().fields().size();
        IntSummaryStatistics usedIndexes = IntStream.range(0, columnCount)
                .filter(index -> !isEmptyColumn(body, index))
                .summaryStatistics();
        return IntStream.range(0, columnCount)
                .mapToObj(index -> (index >= usedIndexes.getMin() && index <= usedIndexes.getMax())
                                || selectedNames.contains(String.valueOf(index + 1))
                        ? String.valueOf(index + 1)
                        : "")
                .toList();
    }

    /** An unnamed column with values gets its number, unless it is the row index of pandas or R. */
    private static List<String> nameColumns(TextLine header, List<TextLine> body) {
        List<String> names = new ArrayList<>(header.listNames());
        long nameCount = names.stream().filter(name -> !name.isEmpty()).count();
        names.addAll(Collections.nCopies(header.fields().size() - header.width(), ""));
        boolean isFirst = true;
        for (int index = 0; index < names.size(); index++) {
            boolean isUnnamed = names.get(index).isEmpty();
            if (isUnnamed && isEmptyColumn(body, index)) {
                continue;
            }
            if (isUnnamed && !(isFirst && (nameCount > 1 || countsFromZero(body, index)))) {
                names.set(index, String.valueOf(index + 1));
            }
            isFirst = false;
        }
        return names;
    }

    private static boolean isEmptyColumn(List<TextLine> body, int index) {
        return body.stream().allMatch(line -> line.getCell(index).isEmpty());
    }

    private static boolean countsFromZero(List<TextLine> body, int index) {
        return TextHeader.countsFromZero(
                body.stream().map(line -> line.getCell(index)).toList());
    }

    private static boolean holdsLists(List<TextLine> body, int index) {
        return body.stream().anyMatch(line -> DecimalNumbers.isList(line.getCell(index)));
    }

    /** Any other line above the first complete row is a row that lacks values. */
    private boolean isTitle(TextLine line) {
        if (line.isComment()) {
            return isSkippedComment(line);
        }
        if (line.separator() == ' ' || line.fields().size() < sample.getWidth()) {
            return !line.listCells().stream().allMatch(DecimalNumbers::isValue);
        }
        return line.listCells(vectorIndexes).stream()
                .anyMatch(cell -> !cell.isEmpty() && !DecimalNumbers.isValue(cell));
    }

    private void checkHeader(TextLine line, List<TextLine> titles) throws InvalidVectorFileException {
        if (names.size() == 1
                && !line.hasQuotes()
                && options.separator() == null
                && names.getFirst().matches("(?s).*,\\S.*")) {
            throw new InvalidVectorFileException(
                    location,
                    "has one column with decimal commas, but its header " + DecimalNumbers.quoteText(names.getFirst())
                            + " suggests several; pass --decimal-comma=false or --separator");
        }
        if (options.isQuery()
                && options.hasHeader() == null
                && !options.listStoredNames().isEmpty()
                && TextHeader.canBeIntegerRow(line, rows, vectorIndexes)) {
            ambiguityConsumer.accept("line " + line.number()
                    + " has the dataset's column names, which are integers, so it can be a query too; pass"
                    + " --header=false if it is a query, or --header=true if it is the header");
        }
        List<String> writtenNames = line.listNames();
        for (int index : vectorIndexes) {
            if (binding.isDefaultScalars()
                    && (index >= writtenNames.size() || writtenNames.get(index).isEmpty())) {
                ambiguityConsumer.accept("column " + (index + 1) + " has no name in line " + line.number()
                        + "; pass --header=false if that line is a title, or --ignore-column " + (index + 1)
                        + " if the column is a row index");
            }
        }
        if (binding.isDefaultScalars() && TextHeader.canFollowTitle(rows, vectorIndexes)) {
            ambiguityConsumer.accept("line " + rows.getFirst().number()
                    + " has sorted integers above only fractions, so it can be the header instead of line "
                    + line.number() + "; name the coordinates with --vector-column, or remove the title");
        }
        if (binding.isDefaultScalars()
                && !titles.isEmpty()
                && titles.getLast().isComment()
                && line.listCells(vectorIndexes).stream().allMatch(DecimalNumbers::isNumber)
                && TextHeader.findHeaderEvidence(
                                Stream.concat(Stream.of(line), rows.stream()).toList(), vectorIndexes)
                        .isEmpty()) {
            ambiguityConsumer.accept("--header=true can mean the numbers in line " + line.number()
                    + " or the comment in line " + titles.getLast().number()
                    + "; pass --header=false if the numbers are a row, or list them with --vector-column");
        }
        for (TextLine title : titles) {
            if (!title.isComment()
                    && sample.isFullWidth(title.width())
                    && title.listCells(vectorIndexes).stream().allMatch(DecimalNumbers::isValue)) {
                ambiguityConsumer.accept("line " + title.number() + " is a row above the header in line "
                        + line.number() + "; move or delete it");
            }
        }
    }

    private void checkFirstRow() {
        long lineNumber = rows.getFirst().number();
        String advice =
                "; pass --header=false if line " + lineNumber + " is a row, or --header=true if it is the header";
        for (TextLine title : getPreamble()) {
            if (!options.isFirstFile() || !title.getCell(0).startsWith("#")) {
                ambiguityConsumer.accept("line " + title.number()
                        + " is text above the numbers, but no header with one name for each of the " + sample.getWidth()
                        + " columns, including row names" + advice);
            }
        }
        if (TextHeader.hasValuesOfNames(rows.getFirst().listCells(vectorIndexes), options.listStoredNames())) {
            ambiguityConsumer.accept("line " + lineNumber
                    + " has the dataset's column names in another spelling, so it can be a header" + advice);
        }
        TextHeader.findHeaderEvidence(rows, vectorIndexes)
                .ifPresent(evidence -> ambiguityConsumer.accept(
                        "line " + lineNumber + " " + evidence + ", so it can be a header" + advice));
    }

    /** At most one mark makes all numbers valid, unless they have none, so the first number that shows one decides. */
    private char selectDecimalMark() throws InvalidVectorFileException {
        Supplier<Stream<String>> fractions = () -> rows.stream()
                .flatMap(row -> row.listCells(vectorIndexes).stream())
                .filter(DecimalNumbers::isFraction);
        if (options.hasDecimalComma() != null) {
            if (options.hasDecimalComma()
                    && options.separator() == null
                    && getSeparator() == Separator.COMMA
                    && fractions.get().findAny().isEmpty()) {
                throw new InvalidVectorFileException(
                        location, "has commas between its numbers, but --decimal-comma is true");
            }
            return options.hasDecimalComma() ? ',' : '.';
        }
        Optional<String> evidence = fractions
                .get()
                .filter(number -> number.contains(",") != number.contains(".")
                        && !GROUPED_INTEGER.matcher(number).matches())
                .findFirst();
        if (evidence.isEmpty()) {
            evidence = fractions.get().filter(number -> !number.contains(".")).findFirst();
            evidence.ifPresent(number -> ambiguityConsumer.accept(
                    "the comma in '" + number + "' can be a decimal mark or a thousands separator; pass"
                            + " --decimal-comma=true, or save the file without thousands separators"));
        }
        return evidence.orElse("").contains(",") ? ',' : '.';
    }
}
