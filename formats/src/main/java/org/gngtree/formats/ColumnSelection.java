package org.gngtree.formats;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.PartitionPaths;

/**
 * The indexes of the columns that hold the vector and the label.
 *
 * @param labelIndex -1 if there is no label column
 * @param isAllScalars whether the vector is all remaining columns, because no option or list column selects it
 */
record ColumnSelection(int[] vectorIndexes, List<String> vectorNames, int labelIndex, boolean isAllScalars) {
    static final String ADVICE = "select columns with --vector-column, --label-column or --ignore-column";

    /** The columns that pandas and R write for their row index. */
    private static final Pattern INDEX_NAME = Pattern.compile("|Unnamed: 0(\\.\\d+)*|__index_level_\\d+__");

    private static final Pattern IDENTIFIER_NAME = Pattern.compile(
            "(?i)(.*[_ .-])?id|(?-i:.*[a-z]I[dD])|idx|index|key|name|label|class|target|row|no\\.?|nr\\.?|#");
    static final int MAX_LISTED_NAME_COUNT = 12;

    /**
     * Resolves {@code options}. By default the vector is the only list column or, without one, all remaining columns.
     *
     * @param isList tells whether the column at an index holds a list of numbers
     */
    static ColumnSelection selectColumns(String location, List<String> names, IntPredicate isList, ReadOptions options)
            throws InvalidVectorFileException {
        ColumnSelection selection = resolveNames(location, names, isList, options);
        ColumnOrder order = ColumnOrder.compareNames(selection.vectorNames, options.columnOrder());
        boolean isExplicit = !options.vectorColumns().isEmpty();
        if (options.keepsFileOrder()
                || order == ColumnOrder.POSITIONAL
                || (order == ColumnOrder.OVERLAPPING
                        && isExplicit
                        && !reordersAxes(selection.vectorNames, options.columnOrder()))) {
            return selection;
        }
        if (order == ColumnOrder.OVERLAPPING || isExplicit) {
            throw new InvalidVectorFileException(
                    location,
                    "the vector has the columns " + formatNames(selection.vectorNames) + ", but the dataset has "
                            + formatNames(options.columnOrder())
                            + "; list the columns in the dataset's order with --vector-column");
        }
        int[] indexes = options.columnOrder().stream()
                .mapToInt(name -> selection.vectorIndexes[indexOfName(selection.vectorNames, name)])
                .toArray();
        return createSelection(names, indexes, selection.labelIndex, selection.isAllScalars);
    }

    /**
     * Returns whether common names move by different offsets. One offset is a sliding window, as in t2,t3 after t1,t2. A
     * window of numbered names may have fixed columns beside it.
     */
    private static boolean reordersAxes(List<String> names, List<String> axisNames) {
        if (Set.copyOf(axisNames).size() != axisNames.size()
                || Set.copyOf(names).size() != names.size()
                || names.size() != axisNames.size()) {
            return false;
        }
        Set<Integer> offsets = new HashSet<>();
        boolean movesOnlyNumberedNames = true;
        int previousAxisIndex = -1;
        for (int index = 0; index < names.size(); index++) {
            int axisIndex = indexOfName(axisNames, names.get(index));
            if (axisIndex < 0 || indexOfName(names, axisNames.get(axisIndex)) != index) {
                continue;
            }
            if (axisIndex < previousAxisIndex) {
                return true;
            }
            previousAxisIndex = axisIndex;
            offsets.add(axisIndex - index);
            if (axisIndex != index && names.get(index).chars().noneMatch(Character::isDigit)) {
                movesOnlyNumberedNames = false;
            }
        }
        if (movesOnlyNumberedNames) {
            offsets.remove(0);
        }
        return offsets.size() > 1;
    }

    /** Returns the columns that could be meant instead, if the vector is by default the only list. */
    int[] listOtherCandidates(List<String> names, ReadOptions options) {
        if (isAllScalars || !options.vectorColumns().isEmpty()) {
            return new int[0];
        }
        return IntStream.range(0, names.size())
                .filter(index -> index != vectorIndexes[0]
                        && !INDEX_NAME.matcher(names.get(index)).matches())
                .filter(index ->
                        options.listNamedColumns().stream().noneMatch(name -> indexOfName(names, name) == index))
                .toArray();
    }

    static InvalidVectorFileException createAmbiguityError(String location, String firstName, String secondName) {
        return new InvalidVectorFileException(
                location,
                "the columns '" + firstName + "' and '" + secondName
                        + "' both hold lists; select one with --vector-column");
    }

    static String formatNames(List<String> names) {
        return names.stream().limit(MAX_LISTED_NAME_COUNT).collect(Collectors.joining(", "))
                + (names.size() > MAX_LISTED_NAME_COUNT ? ", ..." : "");
    }

    private static ColumnSelection resolveNames(
            String location, List<String> names, IntPredicate isList, ReadOptions options)
            throws InvalidVectorFileException {
        String labelColumn = options.labelColumn();
        int labelIndex = labelColumn == null ? -1 : findColumn(location, names, labelColumn);
        if (!options.vectorColumns().isEmpty()) {
            int[] indexes = new int[options.vectorColumns().size()];
            for (int position = 0; position < indexes.length; position++) {
                indexes[position] =
                        findColumn(location, names, options.vectorColumns().get(position));
            }
            for (String name : options.ignoredColumns()) {
                int ignoredIndex = indexOfName(names, name);
                if (Arrays.stream(indexes).anyMatch(index -> index == ignoredIndex)) {
                    throw new InvalidVectorFileException(
                            location,
                            "column '" + names.get(ignoredIndex)
                                    + "' is in both --vector-column and --ignore-column; remove it from one");
                }
            }
            return createSelection(names, indexes, labelIndex, /* isAllScalars= */ false);
        }
        BitSet remaining = new BitSet();
        for (int index = 0; index < names.size(); index++) {
            remaining.set(
                    index,
                    index != labelIndex && !INDEX_NAME.matcher(names.get(index)).matches());
        }
        List<String> partitionNames =
                List.copyOf(PartitionPaths.parseValues(location).keySet());
        for (String name : options.ignoredColumns()) {
            if (indexOfName(names, name) >= 0 || indexOfName(partitionNames, name) < 0) {
                remaining.clear(findColumn(location, names, name));
            }
        }
        int[] listIndexes = remaining.stream().filter(isList).toArray();
        if (listIndexes.length > 1) {
            throw createAmbiguityError(location, names.get(listIndexes[0]), names.get(listIndexes[1]));
        }
        if (listIndexes.length == 1) {
            return createSelection(names, listIndexes, labelIndex, /* isAllScalars= */ false);
        }
        int[] indexes = remaining.stream().toArray();
        for (int index : indexes) {
            if (IDENTIFIER_NAME.matcher(names.get(index)).matches()) {
                throw new InvalidVectorFileException(
                        location,
                        "the name of column '" + names.get(index) + "' suggests an identifier, not a coordinate; "
                                + ADVICE);
            }
        }
        return createSelection(names, indexes, labelIndex, /* isAllScalars= */ true);
    }

    private static ColumnSelection createSelection(
            List<String> names, int[] indexes, int labelIndex, boolean isAllScalars) {
        return new ColumnSelection(
                indexes, Arrays.stream(indexes).mapToObj(names::get).toList(), labelIndex, isAllScalars);
    }

    /** Returns the index of {@code name}, preferring the exact letter case, or -1. Delimited text omits the {@code #} of {@code # of items}. */
    static int indexOfName(List<String> names, String name) {
        int exactIndex = names.indexOf(name);
        return exactIndex >= 0
                ? exactIndex
                : IntStream.range(0, names.size())
                        .filter(index -> names.get(index).strip().equalsIgnoreCase(name.strip()))
                        .findFirst()
                        .orElseGet(() -> name.startsWith("# ") ? indexOfName(names, name.substring(2)) : -1);
    }

    static int findColumn(String location, List<String> names, String name) throws InvalidVectorFileException {
        int index = indexOfName(names, name);
        if (index < 0) {
            throw new InvalidVectorFileException(
                    location, "has no column '" + name + "'; its columns are " + formatNames(names), names);
        }
        if (indexOfName(names.reversed(), name) != names.size() - 1 - index) {
            throw new InvalidVectorFileException(location, "has several columns named '" + name + "'");
        }
        return index;
    }
}
