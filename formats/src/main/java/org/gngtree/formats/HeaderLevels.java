package org.gngtree.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A header of several lines, as pandas writes it after {@code agg(["mean", "std"])}. See journal/K126-header-levels.md.
 *
 * @param names the levels of each column, joined by dots
 */
record HeaderLevels(List<String> names) {
    /** Returns the levels that end directly above the rows, if only their combination identifies the columns. */
    static Optional<HeaderLevels> findLevels(CsvSample sample, int valuesIndex, ReadOptions options) {
        List<List<String>> records = sample.records();
        if (Boolean.FALSE.equals(options.hasHeader())
                || valuesIndex < 2
                || valuesIndex == records.size()
                || sample.separator() == ' ') {
            return Optional.empty();
        }
        int columnCount = records.get(valuesIndex).size();
        // The names of the row index have a line of their own, in which the other fields are empty.
        List<String> indexNames =
                records.get(valuesIndex - 1).size() < columnCount ? records.get(valuesIndex - 1) : List.of();
        int endIndex = indexNames.isEmpty() ? valuesIndex : valuesIndex - 1;
        int firstIndex = endIndex;
        while (firstIndex > 0
                && records.get(firstIndex - 1).size() == columnCount
                && !sample.isComment(firstIndex - 1)) {
            firstIndex--;
        }
        List<List<String>> levels = records.subList(firstIndex, endIndex);
        if (levels.size() < 2 || !areLevels(levels, indexNames.size())) {
            return Optional.empty();
        }
        List<String> names = IntStream.range(0, columnCount)
                .mapToObj(column -> column < indexNames.size()
                        ? indexNames.get(column)
                        : levels.stream()
                                .map(level -> level.get(column))
                                .filter(name -> !name.isEmpty())
                                .collect(Collectors.joining(".")))
                .toList();
        return CsvHeader.hasDistinctNames(names)
                ? numberNamedColumns(names, options).map(HeaderLevels::new)
                : Optional.empty();
    }

    /** Distinct names in the first line make it a header above units, below which a short line is a row without values. */
    private static boolean areLevels(List<List<String>> lines, int indexColumnCount) {
        List<String> firstNames =
                lines.getFirst().stream().filter(name -> !name.isEmpty()).toList();
        if (Set.copyOf(firstNames).size() == firstNames.size()
                || lines.stream()
                        .flatMap(List::stream)
                        .anyMatch(name -> !name.isEmpty() && DecimalNumbers.isPlaceholder(name))) {
            return false;
        }
        return indexColumnCount == 0
                ? lines.stream().noneMatch(CsvHeader::hasDistinctNames)
                : lines.getFirst().stream().limit(indexColumnCount).allMatch(String::isEmpty);
    }

    /** Lets the options select a column by its number, as in a file without a header. Returns nothing if they have another name. */
    private static Optional<List<String>> numberNamedColumns(List<String> names, ReadOptions options) {
        List<String> namedColumns = options.listNamedColumns();
        List<String> numbered = new ArrayList<>(names);
        for (int index = 0; index < names.size(); index++) {
            if (namedColumns.contains(String.valueOf(index + 1))) {
                numbered.set(index, String.valueOf(index + 1));
            }
        }
        return Optional.of(numbered)
                .filter(_ -> namedColumns.stream().allMatch(name -> ColumnSelection.indexOfName(numbered, name) >= 0))
                .map(List::copyOf);
    }
}
