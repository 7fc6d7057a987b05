package org.gngtree.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.AttributeScalars;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Collects the labels and attributes of the chunk that a {@link DatasetImport} is filling. Not thread-safe. */
final class ColumnBuffer {
    private final List<AttributeDefinition> definitions;
    private final List<String> attributeNames;
    private List<String> labels = new ArrayList<>();
    private Map<String, List<@Nullable Object>> attributes = new LinkedHashMap<>();

    /** Null until the first rows decide it. */
    private @Nullable Boolean hasLabels;

    ColumnBuffer(DatasetSchema schema) {
        definitions = schema.attributeColumns();
        attributeNames = definitions.stream().map(AttributeDefinition::name).toList();
    }

    /** Returns the values to store. Throws unless {@code columns} has {@code rowCount} valid values for exactly the columns of the import. */
    ChunkColumns convertColumns(ChunkColumns columns, int rowCount) {
        Map<String, List<@Nullable Object>> newAttributes = Objects.requireNonNullElse(columns.attributes(), Map.of());
        if (!newAttributes.keySet().equals(Set.copyOf(attributeNames))) {
            throw new IllegalArgumentException(
                    "got the attributes " + newAttributes.keySet() + ", but the import has " + attributeNames);
        }
        newAttributes.forEach((name, values) -> checkSize("attribute '" + name + "'", values, rowCount));
        List<String> newLabels = columns.labels();
        if (newLabels != null) {
            checkSize("labels", newLabels, rowCount);
        }
        if (hasLabels != null && hasLabels == (newLabels == null)) {
            throw new IllegalArgumentException("an import has labels for all its rows or for none");
        }
        Map<String, List<@Nullable Object>> converted = new LinkedHashMap<>();
        for (AttributeDefinition definition : definitions) {
            converted.put(
                    definition.name(),
                    convertValues(definition, Objects.requireNonNull(newAttributes.get(definition.name()))));
        }
        hasLabels = newLabels != null;
        return new ChunkColumns(newLabels, converted);
    }

    /** Adds the values of the converted {@code columns} from {@code firstRow} below {@code endRow}. */
    void addRows(ChunkColumns columns, int firstRow, int endRow) {
        if (columns.labels() != null) {
            labels.addAll(columns.labels().subList(firstRow, endRow));
        }
        if (columns.attributes() != null) {
            columns.attributes()
                    .forEach((name, values) -> attributes
                            .computeIfAbsent(name, key -> new ArrayList<>())
                            .addAll(values.subList(firstRow, endRow)));
        }
    }

    /** Removes and returns all values, or returns null if there are none. */
    @Nullable
    ChunkColumns takeColumns() {
        if (labels.isEmpty() && attributes.isEmpty()) {
            return null;
        }
        ChunkColumns columns =
                new ChunkColumns(labels.isEmpty() ? null : labels, attributes.isEmpty() ? null : attributes);
        labels = new ArrayList<>();
        attributes = new LinkedHashMap<>();
        return columns;
    }

    private static List<@Nullable Object> convertValues(AttributeDefinition definition, List<@Nullable Object> values) {
        List<@Nullable Object> converted = new ArrayList<>(values.size());
        try {
            boolean isString = definition.type() == AttributeDefinition.Type.STRING;
            values.forEach(value -> converted.add(AttributeScalars.convertValue(
                    definition.type(), isString ? AttributeScalars.encodeValue(value) : value)));
        } catch (IllegalArgumentException refusal) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "attribute '" + definition.name() + "' at index " + converted.size() + " " + refusal.getMessage(),
                    refusal);
        }
        return converted;
    }

    private static void checkSize(String name, List<?> values, int rowCount) {
        if (values.size() != rowCount) {
            throw new IllegalArgumentException(name + " has " + values.size() + " values, but rowCount is " + rowCount);
        }
    }
}
