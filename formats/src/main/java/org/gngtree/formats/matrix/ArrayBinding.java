package org.gngtree.formats.matrix;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gngtree.core.attributes.InvalidValueException;
import org.gngtree.formats.reader.AttributeValues;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.FileColumns;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.ValueColumns;
import org.jspecify.annotations.Nullable;

/** The arrays of an {@code .npz} or HDF5 file that supply the matrix, the label and the attributes. The matrix is read by position. */
public final class ArrayBinding {
    private final String location;
    private final ReadOptions options;
    private final Predicate<String> hasArray;
    private final ValueColumns valueColumns;
    private final List<ValueArray> valueArrays = new ArrayList<>();

    /** A one-dimensional array with one scalar for each row. */
    public interface ValueArray {
        List<@Nullable Object> readValues(long firstRow, int count) throws IOException;
    }

    /** Opens an array, and refuses a type that cannot be a label or an attribute. */
    public interface ArrayOpener {
        ValueArray openArray(String name, boolean isLabel) throws IOException;
    }

    public ArrayBinding(String location, ReadOptions options, Predicate<String> hasArray) {
        this.location = location;
        this.options = options;
        this.hasArray = hasArray;
        valueColumns = ValueColumns.selectColumns(options, name -> hasArray.test(resolveName(name)));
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

    public void openValueArrays(ArrayOpener opener) throws IOException {
        for (String name : resolveNames(valueColumns.listNames())) {
            valueArrays.add(opener.openArray(
                    name, valueArrays.size() == valueColumns.attributes().size()));
        }
    }

    /** {@code otherNames} are the arrays beside the matrix. The schema records its name only if an option has selected it. */
    public FileColumns describeColumns(List<String> otherNames) {
        List<String> usedNames = new ArrayList<>(resolveNames(valueColumns.listNames()));
        usedNames.addAll(options.ignoredColumns());
        return new FileColumns(
                options.listStoredNames().isEmpty() ? options.vectorColumns() : options.listStoredNames(),
                valueColumns,
                otherNames.stream()
                        .filter(name -> !ColumnNames.containsName(usedNames, name))
                        .toList());
    }

    /** Adds the labels and attributes of {@code count} rows to {@code batch}. */
    public void readValues(long firstRow, int count, RowBatch batch) throws IOException {
        for (int index = 0; index < valueArrays.size(); index++) {
            long row = firstRow;
            for (Object value : valueArrays.get(index).readValues(firstRow, count)) {
                if (index == valueColumns.attributes().size()) {
                    batch.labels().add(String.valueOf(value));
                    continue;
                }
                try {
                    batch.attributes().get(index).accept(value);
                } catch (InvalidValueException exception) {
                    throw new InvalidVectorFileException(
                            location,
                            row,
                            AttributeValues.describeRefusal(
                                    valueColumns.attributes().get(index), exception));
                }
                row++;
            }
        }
    }

    private List<String> resolveNames(List<String> names) {
        return names.stream().map(this::resolveName).toList();
    }

    private String resolveName(String name) {
        return options.columnMap().entrySet().stream()
                .filter(entry -> ColumnNames.areEqual(entry.getKey(), name) && hasArray.test(entry.getValue()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(name);
    }
}
