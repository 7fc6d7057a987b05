package org.gngtree.formats;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;

/**
 * A header that does not split into one name per column has the form of a title, and names no axis. This check refuses
 * a file if such a line has the words of another file's, or of the column names, in another order. See
 * journal/K182-unsplit-header.md.
 */
public final class TitleOrderCheck {
    /** A number counts only as the end of a name, as in {@code PC 1}, since those of a date change their order. */
    private static final Pattern WORD = Pattern.compile("\\p{L}[\\p{L}\\p{N}]*+([ _]\\p{N}++)?");

    /** A Boolean parameter, such as {@code clip=True}. Any other value can be a column name, as in {@code col1=x} and {@code 1=NO}. */
    private static final Pattern BOOLEAN_PARAMETER =
            Pattern.compile("(?iU)\\b\\w++\\s*+=\\s*+(true|false|yes|(?-i:[Nn]o)|on|off)\\b");

    private TitleOrderCheck() {}

    /** The words of a title or of column names, and where they were read. */
    private record Line(String origin, List<String> words) {
        static Line parseText(String origin, String text) {
            return new Line(origin, splitWords(text));
        }

        List<String> sortWords() {
            return words.stream().sorted().toList();
        }
    }

    static List<String> splitWords(String text) {
        return WORD.matcher(text.toLowerCase(Locale.ROOT))
                .results()
                .map(match -> match.group().replaceFirst("[ _]", ""))
                .toList();
    }

    /** Returns the lower-case words of each title of {@code file}. */
    public static List<List<String>> listTitleWords(VectorFile file) {
        return file.titles().stream()
                .map(TitleOrderCheck::splitWords)
                .distinct()
                .toList();
    }

    /** Returns the lines above the rows that can be a header, unless an option or the names determine the column order. */
    static List<String> listTitles(CsvSample sample, CsvLayout layout, ReadOptions options) {
        int[] indexes = layout.columns().vectorIndexes();
        if (!options.vectorColumns().isEmpty()
                || Boolean.FALSE.equals(options.hasHeader())
                || IntStream.range(1, indexes.length).anyMatch(axis -> indexes[axis] < indexes[axis - 1])) {
            return List.of();
        }
        return IntStream.range(0, layout.preambleRecordCount())
                .filter(index -> index != layout.headerIndex() && canNameColumns(sample, layout, index))
                .mapToObj(index -> String.join(" ", listFields(sample, layout, options, index)))
                .map(title -> BOOLEAN_PARAMETER.matcher(title).replaceAll(""))
                .filter(title ->
                        indexes.length > 1 && WORD.matcher(title).results().count() >= indexes.length)
                .toList();
    }

    /** Below the header, omits the fields of ignored columns, which can move together with their units. */
    private static List<String> listFields(CsvSample sample, CsvLayout layout, ReadOptions options, int index) {
        List<String> fields = sample.getNames(index);
        if (!layout.hasHeader()
                || index < layout.headerIndex()
                || fields.size() != layout.columnNames().size()
                || options.ignoredColumns().stream().allMatch(DecimalNumbers::isNumber)) {
            return sample.records().get(index);
        }
        return IntStream.of(layout.columns().vectorIndexes())
                .mapToObj(fields::get)
                .toList();
    }

    /** Returns whether record {@code index} can be the real header, and the selected one a title, a remark or units. */
    private static boolean canNameColumns(CsvSample sample, CsvLayout layout, int index) {
        if (!layout.hasHeader() || sample.isComment(layout.headerIndex())) {
            return true;
        }
        List<String> names = layout.columns().vectorNames();
        boolean hasDistinctNames = CsvHeader.hasDistinctNames(names);
        if (layout.hasHeaderLevels() || (hasDistinctNames && CsvHeader.areSystematicNames(names))) {
            return false;
        }
        // An option that names the label column has identified the header.
        return layout.columns().labelIndex() < 0
                && sample.getNames(index).size() == layout.columnNames().size();
    }

    /** Returns the refusal of {@code files}, if a title contradicts another one, the column names or the dataset's axes. */
    public static Optional<InvalidVectorFileException> findRefusal(List<VectorFile> files) {
        if (files.stream().allMatch(file -> file.titles().isEmpty())) {
            return Optional.empty();
        }
        Map<List<String>, Line> linesByWords = new HashMap<>();
        for (VectorFile file : files) {
            Line axes = Line.parseText(
                    "the dataset", String.join(",", file.options().columnOrder()));
            Line names = parseNames(file);
            linesByWords.putIfAbsent(axes.sortWords(), axes);
            linesByWords.putIfAbsent(names.sortWords(), names);
        }
        for (VectorFile file : files) {
            Map<List<String>, Line> titlesByWords = new HashMap<>();
            for (String title : file.titles()) {
                Line line = Line.parseText(file.input().getLocation(), title);
                titlesByWords.put(line.sortWords(), line);
            }
            titlesByWords.remove(parseNames(file).sortWords());
            for (Line line : titlesByWords.values()) {
                Line other = linesByWords.computeIfAbsent(line.sortWords(), _ -> line);
                if (!other.words.equals(line.words)) {
                    // With --header=false, files whose names are reordered would be read by position.
                    boolean hasNames = files.stream()
                            .anyMatch(candidate -> !candidate.columnNames().isEmpty());
                    return Optional.of(new InvalidVectorFileException(
                            line.origin,
                            "has the words " + DecimalNumbers.quoteText(String.join(" ", line.words))
                                    + " above its rows, and " + other.origin
                                    + " has them in another order, so the columns may be reordered. List the new file's columns"
                                    + " in the dataset's order with --vector-column, by number if they have no names"
                                    + (hasNames ? "" : "; if the line is a title, pass --header=false")));
                }
            }
        }
        return Optional.empty();
    }

    private static Line parseNames(VectorFile file) {
        return Line.parseText(file.input().getLocation(), String.join(",", file.columnNames()));
    }
}
