package org.gngtree.formats.reader;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.DatasetSchema;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.PartitionPaths;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one table that supply the vector, the label and the attributes. Indexes count the columns of the file, and
 * then its partition directories. This is the only place that matches a table to a schema, or selects a default vector. See
 * journal/readers-execute-a-schema.md.
 */
public final class ColumnBinding {
    /** An empty margin, or the row index of pandas. */
    private static final Pattern DROPPED_NAME = Pattern.compile("|Unnamed: 0(\\.\\d+)*|__index_level_\\d+__");

    /** A nested Parquet field is named by its path. */
    private static final Pattern VECTOR_NAME = Pattern.compile("(?i)(.*\\.)?(vector|embedding)");

    private final String location;
    private final Table table;
    private final ReadOptions options;
    private final List<String> names;
    private final List<@Nullable String> partitionValues = new ArrayList<>();
    private final Set<String> requestedNames = new HashSet<>();
    private final BitSet unusedColumns = new BitSet();
    private final ValueColumns valueColumns;
    private final int[] valueIndexes;
    private final int[] vectorIndexes;
    private List<String> vectorNames;
    private boolean isDefaultScalars;

    /**
     * The columns of a file.
     *
     * @param names the column numbers from 1 unless {@code hasNames}; empty for a margin or a row index
     * @param isList tells whether the column at an index holds lists of numbers
     */
    public record Table(List<String> names, boolean hasNames, IntPredicate isList) {}

    /** Refuses a table that does not supply the schema and the options, or whose default vector is ambiguous. */
    public ColumnBinding(InputFile input, Table table, ReadOptions options) throws InvalidVectorFileException {
        location = input.getLocation();
        this.table = table;
        this.options = options;
        List<String> writtenNames = new ArrayList<>(table.names);
        for (int index = 0; index < writtenNames.size(); index++) {
            unusedColumns.set(
                    index, !DROPPED_NAME.matcher(writtenNames.get(index)).matches());
        }
        PartitionPaths.parseValues(input.getAbsoluteLocation()).forEach((name, value) -> {
            if (!ColumnNames.containsName(writtenNames, name)) {
                // A directory above the working directory is a column only on request.
                unusedColumns.set(
                        writtenNames.size(),
                        PartitionPaths.parseValues(location).containsKey(name));
                writtenNames.add(name);
                partitionValues.add(value.isEmpty() ? null : value);
            }
        });
        names = ColumnNames.renameColumns(writtenNames, options.columnMap());
        valueColumns =
                ValueColumns.selectColumns(options, name -> table.hasNames || ColumnNames.containsName(names, name));
        vectorNames = options.listStoredNames();
        Stream.of(vectorNames, options.vectorColumns(), options.ignoredColumns(), valueColumns.listNames())
                .forEach(requestedNames::addAll);
        valueIndexes = useColumns(valueColumns.listNames());
        vectorIndexes = bindVector();
        if (Arrays.stream(vectorIndexes).distinct().count() < vectorIndexes.length) {
            throw createError("the vector " + ColumnNames.formatNames(listNames(Arrays.stream(vectorIndexes)))
                    + " repeats a column");
        }
    }

    /** Returns the names by which the header of {@code input} is recognized: those of the vector, or else any that are known. */
    public static List<String> listHeaderNames(InputFile input, ReadOptions options) {
        List<String> otherNames =
                new ArrayList<>(ValueColumns.selectColumns(options, _ -> true).listNames());
        if (options.schema() == null) {
            otherNames.addAll(options.ignoredColumns());
        }
        return Stream.of(omitNumbers(options.vectorColumns()), options.listStoredNames(), omitNumbers(otherNames))
                .map(list -> omitPartitionNames(input, list, options))
                .filter(list -> !list.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    /** Returns those of {@code columnNames} that no partition directory of {@code input} supplies. */
    public static List<String> omitPartitionNames(InputFile input, List<String> columnNames, ReadOptions options) {
        List<String> partitionNames = ColumnNames.renameColumns(
                List.copyOf(
                        PartitionPaths.parseValues(input.getAbsoluteLocation()).keySet()),
                options.columnMap());
        return columnNames.stream()
                .filter(name -> !ColumnNames.containsName(partitionNames, name))
                .toList();
    }

    public int[] getVectorIndexes() {
        return vectorIndexes;
    }

    /** Returns the indexes of {@link ValueColumns#listNames}. */
    public int[] getValueIndexes() {
        return valueIndexes;
    }

    /** Returns those of {@code indexes} that are no partition directory. */
    public int[] selectFileColumns(int[] indexes) {
        return Arrays.stream(indexes).filter(this::isFileColumn).toArray();
    }

    public boolean isLabel(int index) {
        return valueColumns.label() != null && index == valueIndexes[valueIndexes.length - 1];
    }

    public String getName(int index) {
        return names.get(index);
    }

    /** Returns whether the vector is all remaining columns, because neither a schema nor an option selects it. */
    public boolean isDefaultScalars() {
        return isDefaultScalars;
    }

    boolean isFileColumn(int index) {
        return index < table.names.size();
    }

    @Nullable
    String getPartitionValue(int index) {
        return partitionValues.get(index - table.names.size());
    }

    @Nullable
    Object getPartitionScalar(int index) {
        String text = getPartitionValue(index);
        return text == null ? null : AmbiguousText.parseCell(text, options);
    }

    /** Returns the columns under the schema's names. A column number stands for the label column of any name. */
    FileColumns getFileColumns() {
        String storedLabel = options.schema() == null ? null : options.schema().labelColumn();
        boolean renamesLabel = !table.hasNames && valueColumns.label() != null && storedLabel != null;
        return new FileColumns(
                vectorNames,
                renamesLabel ? new ValueColumns(storedLabel, valueColumns.attributes()) : valueColumns,
                isDefaultScalars ? listNames(Arrays.stream(vectorIndexes)) : List.of(),
                listNames(unusedColumns.stream()),
                table.hasNames ? listNames(Arrays.stream(vectorIndexes).sorted()) : vectorNames);
    }

    private int[] bindVector() throws InvalidVectorFileException {
        List<String> listedNames = options.vectorColumns();
        List<String> selectedNames = listedNames.isEmpty() ? vectorNames : listedNames;
        excludeIgnoredColumns(table.hasNames ? selectedNames : listedNames);
        boolean listsNumbers = !table.hasNames
                && !listedNames.isEmpty()
                && omitNumbers(listedNames).isEmpty();
        if (listsNumbers) {
            return useColumns(listedNames);
        }
        if (selectedNames.isEmpty() && (table.hasNames || options.schema() == null)) {
            return selectDefaultVector();
        }
        boolean isByName = table.hasNames
                || options.columnMap().keySet().stream()
                        .anyMatch(name -> ColumnNames.containsName(selectedNames, name));
        if (!isByName || selectedNames.size() == 1) {
            options.checkAxisOrder(location);
        }
        int[] indexes = isByName ? useColumns(selectedNames) : useRemainingFileColumns();
        if (listedNames.isEmpty()) {
            return indexes;
        }
        if (indexes.length != listedNames.size()) {
            throw createMissingColumnError(listedNames.getFirst());
        }
        List<String> boundNames = isByName ? listNames(Arrays.stream(indexes)) : listedNames;
        if (vectorNames.isEmpty()) {
            vectorNames = boundNames;
        }
        checkListedNames(boundNames);
        return indexes;
    }

    /** The axes of a single list have no names, so it can stand for several columns, and they for it. */
    private void checkListedNames(List<String> listedNames) throws InvalidVectorFileException {
        boolean isEqual = listedNames.size() == vectorNames.size()
                && IntStream.range(0, listedNames.size())
                        .allMatch(axis -> ColumnNames.indexOfName(vectorNames, listedNames.get(axis)) == axis);
        if (!isEqual && (listedNames.size() == 1) == (vectorNames.size() == 1)) {
            throw createError("--vector-column lists " + ColumnNames.formatNames(listedNames) + ", but the dataset has "
                    + ColumnNames.formatNames(vectorNames)
                    + "; omit the option, and rename columns with --column-map NAME=COLUMN");
        }
    }

    private void excludeIgnoredColumns(List<String> selectedNames) throws InvalidVectorFileException {
        for (String name : options.ignoredColumns()) {
            int index = ColumnNames.indexOfName(names, name);
            if (index < 0) {
                // A misspelled name would leave its column in the default vector.
                if (options.schema() == null && selectedNames.isEmpty()) {
                    throw createMissingColumnError(name);
                }
            } else if (selectedNames.stream().anyMatch(selected -> ColumnNames.indexOfName(names, selected) == index)) {
                throw createError("column '" + names.get(index)
                        + "' is in --ignore-column, but the dataset or --vector-column makes it a coordinate");
            } else {
                IntStream.range(0, names.size())
                        .filter(other -> names.get(other).equals(names.get(index)))
                        .forEach(unusedColumns::clear);
            }
        }
    }

    private int[] selectDefaultVector() throws InvalidVectorFileException {
        List<String> candidates = listNames(unusedColumns.stream());
        List<String> listNames =
                listNames(unusedColumns.stream().filter(this::isFileColumn).filter(table.isList));
        if (listNames.size() > 1) {
            throw createError("the columns " + ColumnNames.formatNames(listNames)
                    + " all hold lists; select the vector with --vector-column");
        }
        if (listNames.size() == 1
                && candidates.size() > 1
                && !VECTOR_NAME.matcher(listNames.getFirst().strip()).matches()) {
            throw createError("has the list '" + listNames.getFirst() + "' among the columns "
                    + ColumnNames.formatNames(candidates)
                    + ", of which another can hold the vector; select it with --vector-column");
        }
        if (listNames.isEmpty() && options.schema() != null) {
            throw createError(
                    "has the columns " + ColumnNames.formatNames(candidates)
                            + ", but the dataset's axes have no names; list the coordinates in the dataset's order with --vector-column");
        }
        int partitionIndex = unusedColumns.nextSetBit(table.names.size());
        if (!table.hasNames && partitionIndex >= 0) {
            throw createError("has no header, so the partition column '" + names.get(partitionIndex)
                    + "' has no position among the coordinates;"
                    + " write the files with a header, or pass --ignore-column " + names.get(partitionIndex));
        }
        isDefaultScalars = listNames.isEmpty();
        List<String> defaultNames = isDefaultScalars ? candidates : listNames;
        requestedNames.addAll(defaultNames);
        vectorNames = table.hasNames ? defaultNames : List.of();
        return useColumns(defaultNames);
    }

    private int[] useRemainingFileColumns() {
        int[] indexes = selectFileColumns(unusedColumns.stream().toArray());
        unusedColumns.clear(0, table.names.size());
        return indexes;
    }

    private int[] useColumns(List<String> columnNames) throws InvalidVectorFileException {
        Map<String, List<String>> spellings =
                names.stream().collect(Collectors.groupingBy(DatasetSchema::normalizeName));
        int[] indexes = new int[columnNames.size()];
        for (int position = 0; position < indexes.length; position++) {
            String name = columnNames.get(position);
            int index = ColumnNames.indexOfName(names, name);
            if (index < 0) {
                throw createMissingColumnError(name);
            }
            // Co and CO are different columns only if both are requested in that spelling.
            List<String> matches = spellings.getOrDefault(DatasetSchema.normalizeName(names.get(index)), List.of());
            if (matches.size() > 1
                    && (Set.copyOf(matches).size() < matches.size() || !requestedNames.containsAll(matches))) {
                throw createError(
                        "has several columns named '" + name + "'; write one header line with distinct names");
            }
            unusedColumns.clear(index);
            indexes[position] = index;
        }
        return indexes;
    }

    private InvalidVectorFileException createMissingColumnError(String name) {
        String advice = "";
        if (!table.hasNames) {
            advice = ", because its rows are arrays, or text without a header (see --header)";
        } else if (options.schema() != null) {
            advice = ". If it has another name, pass --column-map '" + name + "=COLUMN'"
                    + (valueColumns.listNames().contains(name)
                            ? "; to import rows without it, pass --ignore-column '" + name + "'"
                            : "");
        }
        return createError(ColumnNames.describeMissingName(names, name) + advice);
    }

    private InvalidVectorFileException createError(String problem) {
        return new InvalidVectorFileException(location, problem);
    }

    private List<String> listNames(IntStream indexes) {
        return indexes.mapToObj(names::get).toList();
    }

    private static List<String> omitNumbers(List<String> columnNames) {
        return columnNames.stream()
                .filter(name -> !DecimalNumbers.isNumber(name.strip()))
                .toList();
    }
}
