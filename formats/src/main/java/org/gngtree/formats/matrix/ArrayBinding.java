package org.gngtree.formats.matrix;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.core.attributes.InvalidValueException;
import org.gngtree.formats.reader.AmbiguousText;
import org.gngtree.formats.reader.AttributeValues;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.FileColumns;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.ValueColumns;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.PartitionPaths;
import org.jspecify.annotations.Nullable;

/** The arrays and partition directories that supply a matrix, its label and its attributes. The matrix is read by position. */
public final class ArrayBinding {
    private final String location;
    private final ReadOptions options;
    private final Predicate<String> hasArray;
    private final Map<String, String> partitionValues;
    private final List<String> partitionNames;
    private final ValueColumns valueColumns;
    private final List<ValueArray> valueArrays = new ArrayList<>();
    private List<String> omittedNames = List.of();

    /** A one-dimensional array with one scalar for each row. */
    public interface ValueArray {
        List<@Nullable Object> readValues(long firstRow, int count) throws IOException;
    }

    /** Opens an array, and refuses a type that cannot be a label or an attribute. */
    public interface ArrayOpener {
        ValueArray openArray(String name, boolean isLabel) throws IOException;
    }

    public ArrayBinding(InputFile input, ReadOptions options, Predicate<String> hasArray)
            throws InvalidVectorFileException {
        location = input.getLocation();
        options.checkAxisOrder(location);
        this.options = options;
        this.hasArray = hasArray;
        partitionValues = PartitionPaths.parseValues(input.getAbsoluteLocation());
        partitionNames = List.copyOf(partitionValues.keySet());
        valueColumns = ValueColumns.selectColumns(options, name -> hasColumn(resolveName(name)));
    }

    /** Returns the arrays that an option or the schema selects as the vector, or an empty list for the format's default. */
    public List<String> listMatrixNames() {
        if (!options.vectorColumns().isEmpty()) {
            return resolveNames(options.vectorColumns());
        }
        List<String> names =
                resolveNames(options.listStoredNames().size() == 1 ? options.listStoredNames() : List.of());
        return names.stream().filter(hasArray).toList();
    }

    /** {@code otherNames} are the arrays beside the matrix. With any of them the file is a table, which must have the whole schema. */
    public void openValueArrays(List<String> otherNames, ArrayOpener opener) throws IOException {
        List<String> usedNames = resolveNames(valueColumns.listNames());
        if (otherNames.stream().anyMatch(name -> !isIgnored(name))
                || usedNames.stream().anyMatch(hasArray)) {
            checkMissingColumns(otherNames);
        }
        for (String name : usedNames) {
            int partitionIndex = hasArray.test(name) ? -1 : ColumnNames.indexOfName(partitionNames, name);
            boolean isLabel = valueArrays.size() == valueColumns.attributes().size();
            valueArrays.add(
                    partitionIndex < 0
                            ? parseElements(opener.openArray(name, isLabel))
                            : repeatPartitionValue(partitionNames.get(partitionIndex)));
        }
        // A directory above the working directory is a column only on request.
        omittedNames = Stream.concat(otherNames.stream(), PartitionPaths.parseValues(location).keySet().stream())
                .filter(name -> !ColumnNames.containsName(usedNames, name) && !isIgnored(name))
                .toList();
    }

    /** The schema records the name of the matrix only if an option has selected it. */
    public FileColumns describeColumns() {
        return new FileColumns(
                options.listStoredNames().isEmpty() ? options.vectorColumns() : options.listStoredNames(),
                valueColumns,
                omittedNames);
    }

    /** Adds the labels and attributes of {@code count} rows to {@code batch}. */
    public void readValues(long firstRow, int count, RowBatch batch) throws IOException {
        for (int index = 0; index < valueArrays.size(); index++) {
            long row = firstRow;
            for (Object value : valueArrays.get(index).readValues(firstRow, count)) {
                storeValue(row++, index, value, batch);
            }
        }
    }

    private void storeValue(long row, int index, @Nullable Object value, RowBatch batch)
            throws InvalidVectorFileException {
        boolean isLabel = index == valueColumns.attributes().size();
        try {
            if (isLabel) {
                batch.labels().add(Objects.requireNonNullElse(AttributeValues.convertText(value), ""));
            } else {
                batch.attributes().get(index).accept(value);
            }
        } catch (InvalidValueException exception) {
            throw new InvalidVectorFileException(
                    location,
                    row,
                    isLabel
                            ? AttributeValues.describeRefusal(
                                    valueColumns.listNames().getLast(), exception)
                            : AttributeValues.describeRefusal(
                                    valueColumns.attributes().get(index), exception));
        }
    }

    private void checkMissingColumns(List<String> otherNames) throws InvalidVectorFileException {
        for (String name : ValueColumns.selectColumns(options, _ -> true).listNames()) {
            if (!valueColumns.listNames().contains(name)) {
                throw new InvalidVectorFileException(
                        location,
                        "has no array '" + name + "'; those beside its matrix are "
                                + ColumnNames.formatNames(otherNames)
                                + ". If it has another name, pass --column-map '" + name
                                + "=COLUMN'; to import rows without it, pass --ignore-column '" + name + "'");
            }
        }
    }

    private ValueArray parseElements(ValueArray array) {
        return (firstRow, count) -> array.readValues(firstRow, count).stream()
                .<@Nullable Object>map(
                        value -> value instanceof String text ? AmbiguousText.parseElement(text, options) : value)
                .toList();
    }

    private ValueArray repeatPartitionValue(String name) {
        String text = Objects.requireNonNull(partitionValues.get(name));
        Object value = text.isEmpty() ? null : AmbiguousText.parseCell(text, options);
        return (_, count) -> Collections.<@Nullable Object>nCopies(count, value);
    }

    private boolean isIgnored(String name) {
        return ColumnNames.containsName(options.ignoredColumns(), name);
    }

    private boolean hasColumn(String name) {
        return hasArray.test(name) || ColumnNames.containsName(partitionNames, name);
    }

    private List<String> resolveNames(List<String> names) {
        return names.stream().map(this::resolveName).toList();
    }

    private String resolveName(String name) {
        return options.columnMap().entrySet().stream()
                .filter(entry -> ColumnNames.areEqual(entry.getKey(), name) && hasColumn(entry.getValue()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(name);
    }
}
