package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/**
 * The columns whose values identify a candidate: attributes, or {@code label}. In JSON it is a string or a list of strings.
 *
 * @param isList whether each candidate's value is a list, with one element per column
 */
public record GroupBy(List<String> columns, boolean isList) {
    public static GroupBy fromColumn(String column) {
        return new GroupBy(List.of(column), false);
    }

    public static GroupBy fromColumns(List<String> columns) {
        return new GroupBy(List.copyOf(columns), true);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static GroupBy fromJson(Object json) {
        if (json instanceof String column) {
            return fromColumn(column);
        }
        if (json instanceof List<?> columns && columns.stream().allMatch(String.class::isInstance)) {
            return fromColumns(columns.stream().map(String.class::cast).toList());
        }
        throw new IllegalArgumentException("field 'group_by' must be a column name or an array of column names");
    }

    @JsonValue
    Object toJson() {
        return isList ? columns : columns.get(0);
    }
}
