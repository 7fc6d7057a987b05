package org.gngtree.core.attributes;

import java.util.List;

/** The stored name and the type of a column. A file without a column {@code key} yields null. */
public record ColumnSelector(String key, AttributeType type) {
    public static final ColumnSelector LABEL = new ColumnSelector(ColumnSet.LABEL_NAME, AttributeType.STRING);

    /** Returns the largest size of one row's values in {@code columns}. */
    public static int computeMaxRowBytes(List<ColumnSelector> columns) {
        return columns.stream()
                .mapToInt(column -> column.type == AttributeType.STRING ? AttributeColumn.MAX_STRING_BYTES : Long.BYTES)
                .sum();
    }
}
