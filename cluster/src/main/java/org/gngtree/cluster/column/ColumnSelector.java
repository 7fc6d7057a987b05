package org.gngtree.cluster.column;

import java.util.List;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnSet;

/** A column that a request reads. A file without a column {@code key} yields null. */
record ColumnSelector(String key, AttributeType type) {
    static final ColumnSelector LABEL = new ColumnSelector(ColumnSet.LABEL_NAME, AttributeType.STRING);

    /** Files hold the normalized name, because imports may spell one column differently. */
    static ColumnSelector fromDefinition(AttributeDefinition definition) {
        return new ColumnSelector(
                DatasetSchema.normalizeName(definition.name()),
                AttributeType.valueOf(definition.type().name()));
    }

    /** Returns the largest size of one row's values in {@code columns}. */
    static int computeMaxRowBytes(List<ColumnSelector> columns) {
        return columns.stream()
                .mapToInt(column -> column.type == AttributeType.STRING ? AttributeColumn.MAX_STRING_BYTES : Long.BYTES)
                .sum();
    }
}
