package org.gngtree.cluster.column;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.attributes.InvalidValueException;
import org.jspecify.annotations.Nullable;

/** Validates the labels and attributes of one chunk and collects them. An invalid value throws an {@link ApiException} that names it. */
public final class ColumnEncoder {
    private final int chunkIndex;
    private final Map<String, AttributeColumn> columns = new HashMap<>();

    public ColumnEncoder(int chunkIndex) {
        this.chunkIndex = chunkIndex;
    }

    /** Returns the length of the lists of {@code request}, or throws unless they have exactly one. */
    public static int countRows(ChunkColumns request) {
        Map<String, Integer> lengths = new LinkedHashMap<>();
        if (request.attributes() != null) {
            request.attributes()
                    .forEach((name, values) -> lengths.put(
                            "attributes." + name,
                            Arguments.checkPresent("attributes." + name, values).size()));
        }
        if (request.labels() != null || lengths.isEmpty()) {
            lengths.put(
                    "labels", Arguments.checkPresent("labels", request.labels()).size());
        }
        if (Set.copyOf(lengths.values()).size() > 1) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, "the lists of a chunk must have equal lengths, got " + lengths);
        }
        return lengths.values().iterator().next();
    }

    /** Adds the lists of {@code request}, which must have exactly the attribute columns of an import with {@code schema}. */
    public void addRequest(ChunkColumns request, DatasetSchema schema) {
        Map<String, List<@Nullable Object>> attributes = Objects.requireNonNullElse(request.attributes(), Map.of());
        attributes.forEach(
                (name, values) -> schema.findAttribute(name).ifPresent(definition -> addAttribute(definition, values)));
        if (columns.size() != attributes.size()
                || columns.size() != schema.attributeColumns().size()) {
            throw createInvalid(
                    "the attributes",
                    "are " + attributes.keySet() + ", but the import has the attribute_columns "
                            + schema.attributeColumns());
        }
        if (request.labels() != null) {
            addLabels(request.labels());
        }
    }

    public void addLabels(List<String> labels) {
        IntFunction<String> subject = row -> "label " + row;
        AttributeColumn column = encodeValues(AttributeType.STRING, labels, subject);
        if (column.nullBits().length > 0) {
            throw createInvalid(
                    subject.apply(BitSet.valueOf(column.nullBits()).nextSetBit(0)),
                    "is null; every label must be a string");
        }
        columns.put(ColumnSet.LABEL_NAME, column);
    }

    /** Adds {@code values} that {@link ColumnBuilder#addValue} accepts. */
    public void addAttribute(AttributeDefinition definition, List<? extends @Nullable Object> values) {
        addAttribute(
                definition,
                encodeValues(
                        DatasetColumns.toSelector(definition).type(),
                        values,
                        row -> "attribute '" + definition.name() + "' in row " + row));
    }

    /** Adds a {@code column} of the type of {@code definition}. */
    public void addAttribute(AttributeDefinition definition, AttributeColumn column) {
        ColumnSelector selector = DatasetColumns.toSelector(definition);
        if (column.type() != selector.type()) {
            throw new IllegalArgumentException("attribute " + definition + " has values of type " + column.type());
        }
        columns.put(selector.key(), column);
    }

    /** Returns the columns, of which there must be at least one, all of equal length. */
    public ColumnSet buildColumns() {
        return ColumnSet.fromColumns(columns);
    }

    private AttributeColumn encodeValues(
            AttributeType type, List<? extends @Nullable Object> values, IntFunction<String> subject) {
        ColumnBuilder builder = new ColumnBuilder(type);
        try {
            for (Object value : values) {
                builder.addValue(value);
            }
        } catch (InvalidValueException error) {
            throw createInvalid(subject.apply(builder.getRowCount()), String.valueOf(error.getMessage()));
        }
        return builder.buildColumn();
    }

    private ApiException createInvalid(String subject, String predicate) {
        return new ApiException(ErrorCode.INVALID_REQUEST, subject + " of chunk " + chunkIndex + " " + predicate);
    }
}
