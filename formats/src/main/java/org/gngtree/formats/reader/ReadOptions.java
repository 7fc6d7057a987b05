package org.gngtree.formats.reader;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gngtree.api.DatasetSchema;
import org.jspecify.annotations.Nullable;

/**
 * Selects what to read from a file, and resolves its ambiguities. Columns are CSV and Parquet columns, JSON fields, HDF5
 * datasets, the arrays of an {@code .npz} file and partition directories.
 *
 * @param vectorColumns the columns whose values, concatenated, form the vector; if empty, the schema's or the default
 * @param ignoredColumns columns to exclude from that default, or the schema's label and attributes that the files lack
 * @param attributeColumns attributes beside the schema's, each as {@code NAME} or {@code NAME:TYPE}
 * @param columnMap the file's name of a column, by its name in the schema
 * @param separator the field separator of delimited text, as a word or a character; detected if null
 * @param hasHeader whether delimited text has a header; detected if null
 * @param hasDecimalComma whether the decimal mark of delimited text is a comma; detected if null
 * @param hasQuotes whether {@code "} encloses fields; if null it does, but a field that encloses rows is refused
 * @param hasUnitsRow whether to skip one line without numbers below the header
 * @param parsesValues whether an {@link AmbiguousText} is a null, a Boolean or an integer, or else a string; refused if null
 * @param normalizes whether to scale each row to length 1; if null, a file marked as not Euclidean is refused
 * @param allowsRounding whether to accept values that float32 changes by 1 or more, or makes equal
 * @param allowsIntegerColumns whether the default vector may include columns without a fraction
 * @param isQuery whether the rows are queries, whose answers are matched to them by position
 * @param isFirstFile whether the file may be the first of its dataset, whose comments no earlier file contradicts
 * @param schema the schema to which the file is bound; null if it is yet to be proposed
 */
public record ReadOptions(
        List<String> vectorColumns,
        List<String> ignoredColumns,
        @Nullable String labelColumn,
        List<String> attributeColumns,
        Map<String, String> columnMap,
        @Nullable String separator,
        @Nullable Boolean hasHeader,
        @Nullable Boolean hasDecimalComma,
        @Nullable Boolean hasQuotes,
        boolean hasUnitsRow,
        @Nullable Boolean parsesValues,
        @Nullable Boolean normalizes,
        boolean allowsRounding,
        boolean allowsIntegerColumns,
        boolean isQuery,
        boolean isFirstFile,
        @Nullable DatasetSchema schema) {
    public static final ReadOptions DEFAULT = new Builder().build();

    /** The coordinates of every query are rounded, and an identifier column shows as a wrong dimension. */
    public static final ReadOptions QUERY = new Builder()
            .setAllowsRounding(true)
            .setAllowsIntegerColumns(true)
            .setIsQuery(true)
            .build();

    /** Binds a file to the vector columns of {@code searchedSchema}, and to none of its other columns. */
    public ReadOptions withVectorsOf(DatasetSchema searchedSchema) {
        return withSchema(new DatasetSchema(
                searchedSchema.dimension(),
                searchedSchema.vectorColumns(),
                null,
                List.of(),
                Boolean.TRUE.equals(normalizes),
                searchedSchema.columnLengths()));
    }

    public ReadOptions withSchema(@Nullable DatasetSchema newSchema) {
        return toBuilder().setSchema(newSchema).build();
    }

    /** Returns the vector columns of the schema, or an empty list if it has no names or does not exist. */
    public List<String> listStoredNames() {
        return schema == null ? List.of() : schema.vectorColumns();
    }

    /** Refuses rows whose {@code dimension} is not the schema's. */
    public void checkDimension(String location, int dimension) throws InvalidVectorFileException {
        if (schema != null && dimension != schema.dimension()) {
            throw new InvalidVectorFileException(
                    location,
                    0,
                    "has dimension " + dimension + ", but the dataset or the first file has dimension "
                            + schema.dimension());
        }
    }

    /** Refuses a table whose vector columns divide the dimension differently from the schema's. */
    public void checkColumnLengths(String location, List<Integer> lengths) throws InvalidVectorFileException {
        Optional<String> mismatch = schema == null ? Optional.empty() : schema.describeLengthMismatch(lengths);
        if (mismatch.isPresent()) {
            throw new InvalidVectorFileException(
                    location, 0, "has " + mismatch.get() + " in the dataset or the first file");
        }
    }

    /**
     * Refuses a {@code columnMap} that can be meant to reorder the axes of a vector that is read by position. Column numbers beyond the
     * dimension, and other names than those of the axes, refer to a table of the same command.
     */
    public void checkAxisOrder(String location) throws InvalidVectorFileException {
        if (schema == null || columnMap.isEmpty()) {
            return;
        }
        List<String> names = listStoredNames().isEmpty()
                ? IntStream.rangeClosed(1, schema.dimension())
                        .mapToObj(String::valueOf)
                        .toList()
                : listStoredNames();
        List<String> valueNames = ValueColumns.selectColumns(this, _ -> true).listNames();
        int[] numbers = IntStream.rangeClosed(1, names.size()).toArray();
        columnMap.forEach((name, column) -> {
            int axis = ColumnNames.containsName(valueNames, name) ? -1 : ColumnNames.indexOfName(names, name);
            int sourceAxis = ColumnNames.indexOfName(names, column);
            if (axis >= 0 && sourceAxis >= 0) {
                numbers[axis] = sourceAxis + 1;
            } else if (axis >= 0 && column.strip().matches("\\d{1,9}")) {
                numbers[axis] = Integer.parseInt(column.strip());
            }
        });
        if (Arrays.stream(numbers).allMatch(number -> number <= numbers.length)
                && IntStream.range(1, numbers.length).anyMatch(axis -> numbers[axis] <= numbers[axis - 1])) {
            throw new InvalidVectorFileException(
                    location,
                    "is read by position, so --column-map does not reorder its axes; save it with the axes in the"
                            + " dataset's order, and import it separately, without that option");
        }
    }

    public Builder toBuilder() {
        return new Builder()
                .setVectorColumns(vectorColumns)
                .setIgnoredColumns(ignoredColumns)
                .setLabelColumn(labelColumn)
                .setAttributeColumns(attributeColumns)
                .setColumnMap(columnMap)
                .setSeparator(separator)
                .setHasHeader(hasHeader)
                .setHasDecimalComma(hasDecimalComma)
                .setHasQuotes(hasQuotes)
                .setHasUnitsRow(hasUnitsRow)
                .setParsesValues(parsesValues)
                .setNormalizes(normalizes)
                .setAllowsRounding(allowsRounding)
                .setAllowsIntegerColumns(allowsIntegerColumns)
                .setIsQuery(isQuery)
                .setIsFirstFile(isFirstFile)
                .setSchema(schema);
    }

    /** Has one method for each component of {@link ReadOptions}. */
    public static final class Builder {
        private List<String> vectorColumns = List.of();
        private List<String> ignoredColumns = List.of();
        private @Nullable String labelColumn;
        private List<String> attributeColumns = List.of();
        private Map<String, String> columnMap = Map.of();
        private @Nullable String separator;
        private @Nullable Boolean hasHeader;
        private @Nullable Boolean hasDecimalComma;
        private @Nullable Boolean hasQuotes;
        private boolean hasUnitsRow;
        private @Nullable Boolean parsesValues;
        private @Nullable Boolean normalizes;
        private boolean allowsRounding;
        private boolean allowsIntegerColumns;
        private boolean isQuery;
        private boolean isFirstFile;
        private @Nullable DatasetSchema schema;

        private Builder() {}

        public Builder setVectorColumns(List<String> value) {
            vectorColumns = value;
            return this;
        }

        public Builder setIgnoredColumns(List<String> value) {
            ignoredColumns = value;
            return this;
        }

        public Builder setLabelColumn(@Nullable String value) {
            labelColumn = value;
            return this;
        }

        public Builder setAttributeColumns(List<String> value) {
            attributeColumns = value;
            return this;
        }

        public Builder setColumnMap(Map<String, String> value) {
            columnMap = value;
            return this;
        }

        public Builder setSeparator(@Nullable String value) {
            separator = value;
            return this;
        }

        public Builder setHasHeader(@Nullable Boolean value) {
            hasHeader = value;
            return this;
        }

        public Builder setHasDecimalComma(@Nullable Boolean value) {
            hasDecimalComma = value;
            return this;
        }

        public Builder setHasQuotes(@Nullable Boolean value) {
            hasQuotes = value;
            return this;
        }

        public Builder setHasUnitsRow(boolean value) {
            hasUnitsRow = value;
            return this;
        }

        public Builder setParsesValues(@Nullable Boolean value) {
            parsesValues = value;
            return this;
        }

        public Builder setNormalizes(@Nullable Boolean value) {
            normalizes = value;
            return this;
        }

        public Builder setAllowsRounding(boolean value) {
            allowsRounding = value;
            return this;
        }

        public Builder setAllowsIntegerColumns(boolean value) {
            allowsIntegerColumns = value;
            return this;
        }

        public Builder setIsQuery(boolean value) {
            isQuery = value;
            return this;
        }

        public Builder setIsFirstFile(boolean value) {
            isFirstFile = value;
            return this;
        }

        public Builder setSchema(@Nullable DatasetSchema value) {
            schema = value;
            return this;
        }

        public ReadOptions build() {
            return new ReadOptions(
                    vectorColumns,
                    ignoredColumns,
                    labelColumn,
                    attributeColumns,
                    columnMap,
                    separator,
                    hasHeader,
                    hasDecimalComma,
                    hasQuotes,
                    hasUnitsRow,
                    parsesValues,
                    normalizes,
                    allowsRounding,
                    allowsIntegerColumns,
                    isQuery,
                    isFirstFile,
                    schema);
        }
    }
}
