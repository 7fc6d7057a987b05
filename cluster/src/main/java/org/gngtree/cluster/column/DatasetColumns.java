package org.gngtree.cluster.column;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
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

    /** Returns the label and then {@code attributes}. For a dataset, this list only grows at its end. */
    public static List<ColumnSelector> listColumns(List<AttributeDefinition> attributes) {
        return Stream.concat(
                        Stream.of(ColumnSelector.LABEL), attributes.stream().map(DatasetColumns::toSelector))
                .toList();
    }
}
