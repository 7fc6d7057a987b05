package org.gngtree.formats;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;

/**
 * A header of several lines, as pandas writes it after {@code agg(["mean", "std"])}. See journal/K126-header-levels.md.
 *
 * @param names the levels of each column, joined by dots
 * @param lastIndex the index of the header's last record
 */
record HeaderLevels(List<String> names, int lastIndex) {
    /** Returns the levels above the rows, if only their combination identifies the columns. */
    static Optional<HeaderLevels> findLevels(CsvSample sample, int valuesIndex, ReadOptions options) {
        List<List<String>> records = sample.records();
        if (Boolean.FALSE.equals(options.hasHeader())
                || valuesIndex < 2
                || valuesIndex == records.size()
                || sample.separator() == ' ') {
            return Optional.empty();
        }
        return searchLevels(sample, records, valuesIndex, options)
                .or(() -> searchLevels(sample, fillMergedCells(sample, valuesIndex), valuesIndex, options));
    }

    /** A spreadsheet writes the name of merged cells only in the first one. Above repeated names, the others get it too. */
    private static List<List<String>> fillMergedCells(CsvSample sample, int valuesIndex) {
        List<List<String>> records = new ArrayList<>(sample.records());
        for (int index = valuesIndex - 2; index >= 0; index--) {
            List<String> nextLine = records.get(index + 1);
            List<String> line = new ArrayList<>(records.get(index));
            boolean isTitle = line.stream().filter(name -> !name.isEmpty()).count() < 2
                    || sample.hasBlankLineBetween(index, index + 1);
            if (isTitle
                    || CsvHeader.hasDistinctNames(
                            nextLine.stream().filter(name -> !name.isEmpty()).toList())) {
                continue;
            }
            line.addAll(Collections.nCopies(Math.max(nextLine.size() - line.size(), 0), ""));
            for (int column = 1; column < nextLine.size(); column++) {
                if (line.get(column).isEmpty() && !nextLine.get(column).isEmpty()) {
                    line.set(column, line.get(column - 1));
                }
            }
            records.set(index, line);
        }
        return records;
    }

    private static Optional<HeaderLevels> searchLevels(
            CsvSample sample, List<List<String>> records, int valuesIndex, ReadOptions options) {
        int columnCount = records.get(valuesIndex).size();
        for (int lastIndex = valuesIndex - 1; ; lastIndex--) {
            Optional<HeaderLevels> levels = joinLevels(sample, records, lastIndex, columnCount, options);
            List<String> line = records.get(lastIndex);
            // The levels can precede units, a comment, or a row that SkippedLineCheck refuses.
            boolean canFollowLevels =
                    line.size() < columnCount || (CsvHeader.areUnits(line) && !CsvHeader.hasDistinctNames(line));
            if (levels.isPresent() || lastIndex == 1 || !canFollowLevels) {
                return levels;
            }
        }
    }

    private static Optional<HeaderLevels> joinLevels(
            CsvSample sample, List<List<String>> records, int lastIndex, int columnCount, ReadOptions options) {
        int firstIndex = lastIndex + 1;
        // A record omits its trailing empty fields, so the last lines can be short.
        while (firstIndex > 0 && records.get(firstIndex - 1).size() < columnCount) {
            firstIndex--;
        }
        while (firstIndex > 0
                && records.get(firstIndex - 1).size() == columnCount
                && !sample.isComment(firstIndex - 1)) {
            firstIndex--;
        }
        List<String> firstLevel = records.get(firstIndex);
        List<String> indexNames =
                endsWithIndexNames(records.subList(firstIndex, lastIndex + 1)) ? records.get(lastIndex) : List.of();
        int endIndex = indexNames.isEmpty() ? lastIndex + 1 : lastIndex;
        if (endIndex - firstIndex < 2
                || firstLevel.size() != columnCount
                || IntStream.range(firstIndex, endIndex).anyMatch(sample::isComment)) {
            return Optional.empty();
        }
        List<List<String>> levels = records.subList(firstIndex, endIndex);
        if (!(areLevels(levels) || (!indexNames.isEmpty() && areLevelsOfAnIndexedFrame(levels)))
                || (indexNames.isEmpty()
                        && levels.stream().anyMatch(level -> isCompleteHeader(level, columnCount, options)))) {
            return Optional.empty();
        }
        List<String> names = IntStream.range(0, columnCount)
                .mapToObj(column -> column < indexNames.size()
                        ? indexNames.get(column)
                        : levels.stream()
                                .map(level -> getField(level, column))
                                .filter(name -> !name.isEmpty())
                                .collect(Collectors.joining(".")))
                .toList();
        boolean hasDistinguishingUnits = levels.size() == 2
                && CsvHeader.hasUnit(levels.getLast())
                && Set.copyOf(names).size() > Set.copyOf(firstLevel).size();
        return CsvHeader.hasDistinctNames(names) || hasDistinguishingUnits
                ? renameSelectedColumns(names, firstLevel, indexNames.isEmpty() ? levels.getLast() : List.of(), options)
                        .map(renamed -> new HeaderLevels(renamed, lastIndex))
                : Optional.empty();
    }

    /** Refuses coordinates of the same name if a line that was not joined distinguishes them, since their order could change unnoticed. */
    static void checkRepeatedNames(
            String location, CsvSample sample, int headerIndex, List<String> columnNames, int[] vectorIndexes)
            throws InvalidVectorFileException {
        if (headerIndex < 0) {
            return;
        }
        List<String> names = new ArrayList<>(columnNames);
        for (int column = 1; column < names.size(); column++) {
            // A spreadsheet writes the name of merged cells only in the first one.
            if (names.get(column).equals(String.valueOf(column + 1))
                    && getField(sample.records().get(headerIndex), column).isEmpty()
                    && column < sample.records().get(headerIndex).size()) {
                names.set(column, names.get(column - 1));
            }
        }
        int valuesIndex = sample.findFirstValues();
        for (int index = 0; index < valuesIndex; index++) {
            List<String> line = sample.getNames(index);
            boolean isFreeText = sample.isComment(index)
                    || (index < headerIndex && !line.getFirst().isEmpty());
            // A record omits the empty fields of its last merged cell.
            boolean isLevel = (line.size() == names.size() || line.contains("")) && !CsvHeader.hasDistinctNames(line);
            if (index == headerIndex || (isFreeText && !isLevel)) {
                continue;
            }
            Map<String, String> fieldsByName = new HashMap<>();
            for (int column : vectorIndexes) {
                String field = getField(line, column);
                if (!field.isEmpty()
                        && !fieldsByName
                                .computeIfAbsent(names.get(column), _ -> field)
                                .equals(field)) {
                    throw new InvalidVectorFileException(
                            location,
                            "has several columns named " + DecimalNumbers.quoteText(names.get(column))
                                    + ", which only another header line distinguishes; write one header line with distinct names, or "
                                    + CsvHeader.POSITIONAL_ADVICE);
                }
            }
        }
    }

    /** The names of the row index have a short line of their own. The fields above them are empty, or name each level. */
    private static boolean endsWithIndexNames(List<List<String>> lines) {
        if (lines.isEmpty() || lines.getLast().size() >= lines.getFirst().size()) {
            return false;
        }
        return lines.getFirst().stream().limit(lines.getLast().size()).allMatch(String::isEmpty)
                || (lines.getLast().size() == 1
                        && lines.subList(0, lines.size() - 1).stream()
                                .allMatch(line -> !line.getFirst().isEmpty()
                                        && !CsvHeader.areUnits(line.subList(1, line.size()))));
    }

    /** Above the names of a row index, the first level may be distinct, unless units follow it. */
    private static boolean areLevelsOfAnIndexedFrame(List<List<String>> lines) {
        return lines.stream()
                        .allMatch(line -> line.getFirst().isEmpty()
                                && line.size() == lines.getFirst().size()
                                && line.stream().dropWhile(String::isEmpty).noneMatch(DecimalNumbers::isPlaceholder))
                && lines.stream().skip(1).noneMatch(CsvHeader::hasUnit);
    }

    /** Each level has text where the first one repeats a name. A line with a placeholder and no units is a row without values. */
    private static boolean areLevels(List<List<String>> lines) {
        List<String> firstLine = lines.getFirst();
        List<Integer> repeatedColumns = IntStream.range(0, firstLine.size())
                .filter(column -> !firstLine.get(column).isEmpty())
                .boxed()
                .collect(Collectors.groupingBy(firstLine::get))
                .values()
                .stream()
                .filter(columns -> columns.size() > 1)
                .flatMap(List::stream)
                .toList();
        return lines.stream()
                        .allMatch(line -> repeatedColumns.stream()
                                .anyMatch(column -> !getField(line, column).isEmpty()))
                && lines.stream()
                        .filter(line -> line.equals(firstLine)
                                || !CsvHeader.hasUnit(repeatedColumns.stream()
                                        .map(column -> getField(line, column))
                                        .toList()))
                        .flatMap(List::stream)
                        .noneMatch(name -> !name.isEmpty() && DecimalNumbers.isPlaceholder(name));
    }

    /** Returns whether {@code line} alone identifies the coordinates, and the columns that {@code options} name. */
    private static boolean isCompleteHeader(List<String> line, int columnCount, ReadOptions options) {
        List<String> textNames = options.listNamedColumns().stream()
                .filter(name -> !DecimalNumbers.isNumber(name))
                .toList();
        return line.size() == columnCount
                && containsNames(line, textNames)
                && (CsvHeader.hasDistinctNames(line)
                        || (!options.vectorColumns().isEmpty() && containsNames(line, options.vectorColumns())));
    }

    /**
     * Lets the options select a column by its first or last level, or by its number as in a file without a header. Returns nothing
     * if they have another name.
     */
    private static Optional<List<String>> renameSelectedColumns(
            List<String> names, List<String> firstLevel, List<String> lastLevel, ReadOptions options) {
        List<String> namedColumns = options.listNamedColumns();
        List<String> renamed = new ArrayList<>(names);
        for (int index = 0; index < names.size(); index++) {
            if (namedColumns.contains(String.valueOf(index + 1))) {
                renamed.set(index, String.valueOf(index + 1));
            } else if (ColumnSelection.indexOfName(namedColumns, firstLevel.get(index)) >= 0) {
                renamed.set(index, firstLevel.get(index));
            } else if (ColumnSelection.indexOfName(namedColumns, getField(lastLevel, index)) >= 0) {
                renamed.set(index, getField(lastLevel, index));
            }
        }
        return containsNames(renamed, namedColumns) ? Optional.of(List.copyOf(renamed)) : Optional.empty();
    }

    private static boolean containsNames(List<String> line, List<String> names) {
        return names.stream().allMatch(name -> ColumnSelection.indexOfName(line, name) >= 0);
    }

    private static String getField(List<String> line, int column) {
        return column < line.size() ? line.get(column) : "";
    }
}
