package org.gngtree.cluster.column;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnSelector;

/** Maps the columns of a schema to those of column files and indexes. */
public final class DatasetColumns {
    private DatasetColumns() {}

    /** Files hold the normalized name, because imports may spell one column differently. */
    public static ColumnSelector toSelector(AttributeDefinition definition) {
        return new ColumnSelector(
                DatasetSchema.normalizeName(definition.name()),
                AttributeType.valueOf(definition.type().name()));
    }

    /** Returns the attribute columns {@code names} of a dataset with {@code schema}, spelled as in {@code names}. */
    public static List<AttributeDefinition> resolveNames(DatasetSchema schema, List<String> names) {
        Map<AttributeDefinition, AttributeDefinition> requested = new LinkedHashMap<>();
        for (String name : names) {
            AttributeDefinition stored = schema.findAttribute(Arguments.checkPresent("each of attributes", name))
                    .orElseThrow(() -> new ApiException(
                            ErrorCode.INVALID_REQUEST,
                            "attribute '" + name + "' is unknown; the dataset has "
                                    + (schema.attributeColumns().isEmpty()
                                            ? "no attribute columns"
                                            : schema.attributeColumns())));
            if (requested.put(stored, new AttributeDefinition(name, stored.type())) != null) {
                throw new ApiException(ErrorCode.INVALID_REQUEST, "attributes names '" + name + "' twice");
            }
        }
        return List.copyOf(requested.values());
    }

    /** Returns the label and then {@code attributes}. For a dataset, this list only grows at its end. */
    public static List<ColumnSelector> listColumns(List<AttributeDefinition> attributes) {
        return Stream.concat(
                        Stream.of(ColumnSelector.LABEL), attributes.stream().map(DatasetColumns::toSelector))
                .toList();
    }
}
