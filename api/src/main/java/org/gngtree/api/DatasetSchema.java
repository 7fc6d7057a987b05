package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a dataset, or those that one import supplies. The first commit stores its schema, and each later commit
 * applies {@link #mergeWith}. See journal/stored-schema.md.
 *
 * @param vectorColumns the scalar or list columns whose values, concatenated, form the vector; empty if the axes are known
 *     by position only
 * @param labelColumn null if the rows have no labels, or labels that come from no named column
 * @param attributeColumns in a dataset, this list only grows at its end. Rows of an import that lacks a column have null in it.
 * @param normalized whether every row is scaled to length 1
 * @param columnLengths the number of values in each of {@code vectorColumns}, if there are several and one is a list. Also null until an
 *     import states them at feature level 2
 */
public record DatasetSchema(
        int dimension,
        List<String> vectorColumns,
        @Nullable String labelColumn,
        List<AttributeDefinition> attributeColumns,
        boolean normalized,
        @Nullable List<Integer> columnLengths) {
    public static final int MAX_ATTRIBUTE_COUNT = 32;
    public static final int MAX_NAME_LENGTH = 1024;

    /** Filters give these names another meaning. */
    private static final Set<String> RESERVED_ATTRIBUTE_KEYS = Set.of("label", "or");

    private static final int MAX_LISTED_NAME_COUNT = 24;

    @JsonCreator
    public DatasetSchema {
        columnLengths = columnLengths == null ? null : List.copyOf(columnLengths);
        vectorColumns = List.copyOf(vectorColumns);
        attributeColumns = List.copyOf(attributeColumns);
    }

    /** Creates a schema without column lengths. */
    public DatasetSchema(
            int dimension,
            List<String> vectorColumns,
            @Nullable String labelColumn,
            List<AttributeDefinition> attributeColumns,
            boolean normalized) {
        this(dimension, vectorColumns, labelColumn, attributeColumns, normalized, null);
    }

    public DatasetSchema withColumnLengths(@Nullable List<Integer> lengths) {
        return new DatasetSchema(dimension, vectorColumns, labelColumn, attributeColumns, normalized, lengths);
    }

    /** Returns the schema of a matrix: no names, and no normalization. */
    public static DatasetSchema createUnnamed(int dimension) {
        return new DatasetSchema(dimension, List.of(), null, List.of(), false);
    }

    /** Returns the form in which column names are compared: in lower case, and without surrounding spaces. */
    public static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }

    public Optional<AttributeDefinition> findAttribute(String name) {
        String key = normalizeName(name);
        return attributeColumns.stream()
                .filter(column -> normalizeName(column.name()).equals(key))
                .findFirst();
    }

    /** Throws {@link ErrorCode#INVALID_REQUEST} if the names exceed a limit, or an attribute's name is reserved or repeated, or the lengths do not fit. */
    public void checkNames() {
        if (vectorColumns.size() > dimension) {
            throw createRefusal("column_names has %d names, but the dimension is %d", vectorColumns.size(), dimension);
        }
        if (columnLengths != null
                && (columnLengths.size() != vectorColumns.size()
                        || columnLengths.stream().anyMatch(length -> length < 0)
                        || columnLengths.stream().mapToLong(length -> length).sum() != dimension)) {
            throw createRefusal(
                    "column_lengths must have one length for each of the %d column_names, with the sum %d",
                    vectorColumns.size(), dimension);
        }
        if (attributeColumns.size() > MAX_ATTRIBUTE_COUNT) {
            throw createRefusal(
                    "a dataset has at most %d attribute columns, got %d", MAX_ATTRIBUTE_COUNT, attributeColumns.size());
        }
        if (Stream.of(
                        vectorColumns.stream(),
                        Stream.ofNullable(labelColumn),
                        attributeColumns.stream().map(AttributeDefinition::name))
                .flatMap(names -> names)
                .anyMatch(name -> name.length() > MAX_NAME_LENGTH)) {
            throw createRefusal("a column name has at most %d characters", MAX_NAME_LENGTH);
        }
        Set<String> keys = new HashSet<>();
        for (AttributeDefinition column : attributeColumns) {
            String key = normalizeName(column.name());
            if (key.isEmpty() || RESERVED_ATTRIBUTE_KEYS.contains(key) || !keys.add(key)) {
                throw createRefusal(
                        "the attribute column name '%s' is empty, repeated, or reserved like 'label' and 'or'",
                        column.name());
            }
        }
    }

    /**
     * Returns the schema of {@code dataset}, which has this one, after an import with the schema {@code imported}. Either may
     * omit names that the other has. Throws {@link ErrorCode#INVALID_REQUEST} if they contradict each other.
     */
    public DatasetSchema mergeWith(DatasetSchema imported, String dataset) {
        if (imported.dimension != dimension) {
            throw createRefusal(
                    "the rows have dimension %d, but dataset '%s' has dimension %d",
                    imported.dimension, dataset, dimension);
        }
        if (imported.normalized != normalized) {
            throw createRefusal(
                    "the rows of dataset '%s' are %s; import %s --normalize (normalized: %s), or into a new dataset",
                    dataset, normalized ? "normalized" : "not normalized", normalized ? "with" : "without", normalized);
        }
        checkVectorColumns(imported.vectorColumns, dataset);
        Optional<String> mismatch =
                describeLengthMismatch(Objects.requireNonNullElse(imported.columnLengths, List.of()));
        if (mismatch.isPresent()) {
            throw createRefusal("the import has %s in dataset '%s'", mismatch.get(), dataset);
        }
        if (labelColumn != null
                && imported.labelColumn != null
                && !normalizeName(labelColumn).equals(normalizeName(imported.labelColumn))) {
            throw createRefusal(
                    "the label column is '%s' in the import, but '%s' in dataset '%s'; rename it, for example with --column-map",
                    imported.labelColumn, labelColumn, dataset);
        }
        DatasetSchema merged = new DatasetSchema(
                dimension,
                vectorColumns.isEmpty() ? imported.vectorColumns : vectorColumns,
                labelColumn == null ? imported.labelColumn : labelColumn,
                mergeAttributes(imported.attributeColumns, dataset),
                normalized,
                columnLengths == null ? imported.columnLengths : columnLengths);
        merged.checkNames();
        return merged;
    }

    /** Names the first vector column whose length differs in {@code lengths}, which would shift the axes. Only one length per column is comparable. */
    public Optional<String> describeLengthMismatch(List<Integer> lengths) {
        List<Integer> expected = columnLengths;
        if (expected == null || expected.size() != lengths.size()) {
            return Optional.empty();
        }
        return IntStream.range(0, lengths.size())
                .filter(index -> !lengths.get(index).equals(expected.get(index)))
                .mapToObj(index -> lengths.get(index) + " values in the vector column '" + vectorColumns.get(index)
                        + "', but it has " + expected.get(index))
                .findFirst();
    }

    /** Returns one line for users, such as {@code dimension 3; vector x, y, z; label name}. */
    public String formatDescription() {
        return "dimension " + dimension
                + "; vector " + (vectorColumns.isEmpty() ? "by position" : listNames(vectorColumns, Integer.MAX_VALUE))
                + (labelColumn == null ? "" : "; label " + labelColumn)
                + (attributeColumns.isEmpty() ? "" : "; attributes " + listNames(attributeColumns, Integer.MAX_VALUE))
                + (normalized ? "; normalized" : "");
    }

    private void checkVectorColumns(List<String> names, String dataset) {
        if (names.isEmpty() || vectorColumns.isEmpty()) {
            return;
        }
        for (int index = 0; index < Math.min(names.size(), vectorColumns.size()); index++) {
            String name = names.get(index);
            String storedName = vectorColumns.get(index);
            // Co and CO are different columns if the dataset has both.
            if (!name.equals(storedName)
                    && (vectorColumns.contains(name) || !normalizeName(name).equals(normalizeName(storedName)))) {
                throw createRefusal(
                        "vector column %d is '%s' in the import, but '%s' in dataset '%s'; send the dataset's columns in its"
                                + " order (%s), or rename them, for example with --column-map",
                        index, name, storedName, dataset, listNames(vectorColumns, MAX_LISTED_NAME_COUNT));
            }
        }
        if (names.size() != vectorColumns.size()) {
            throw createRefusal(
                    "the import has %d vector columns, but dataset '%s' has %d (%s)",
                    names.size(), dataset, vectorColumns.size(), listNames(vectorColumns, MAX_LISTED_NAME_COUNT));
        }
    }

    private List<AttributeDefinition> mergeAttributes(List<AttributeDefinition> importedColumns, String dataset) {
        List<AttributeDefinition> columns = new ArrayList<>(attributeColumns);
        for (AttributeDefinition column : importedColumns) {
            AttributeDefinition stored = findAttribute(column.name()).orElse(null);
            if (stored == null) {
                columns.add(column);
            } else if (stored.type() != column.type()) {
                throw createRefusal(
                        "the import has the attribute column %s, but dataset '%s' has %s", column, dataset, stored);
            }
        }
        return columns;
    }

    private static String listNames(List<?> names, int maxCount) {
        return names.stream().limit(maxCount).map(Object::toString).collect(Collectors.joining(", "))
                + (names.size() > maxCount ? " and " + (names.size() - maxCount) + " more" : "");
    }

    @SuppressWarnings("AnnotateFormatMethod") // The module does not depend on Error Prone's annotations.
    private static ApiException createRefusal(String format, Object... arguments) {
        return new ApiException(ErrorCode.INVALID_REQUEST, String.format(Locale.ROOT, format, arguments));
    }
}
