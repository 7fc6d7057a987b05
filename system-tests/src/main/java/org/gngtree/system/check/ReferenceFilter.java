package org.gngtree.system.check;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Evaluates the JSON of a valid filter on one row. It is written from the specification, and shares no code with the cluster. */
final class ReferenceFilter {
    private ReferenceFilter() {}

    /** {@code row} returns the value of a column: a {@link Long}, a string, which may be a date, or null. */
    static boolean acceptsRow(JsonNode filter, Function<String, @Nullable Object> row) {
        for (Map.Entry<String, JsonNode> field : filter.properties()) {
            boolean holds = field.getKey().equals("or")
                    ? field.getValue().valueStream().anyMatch(alternative -> acceptsRow(alternative, row))
                    : field.getValue()
                            .propertyStream()
                            .allMatch(test -> acceptsValue(test.getKey(), test.getValue(), row.apply(field.getKey())));
            if (!holds) {
                return false;
            }
        }
        return true;
    }

    private static boolean acceptsValue(String operator, JsonNode operand, @Nullable Object value) {
        if (operator.equals("exists")) {
            return operand.booleanValue() == (value != null);
        }
        return value != null
                && switch (operator) {
                    case "in" -> operand.valueStream().anyMatch(element -> compareValue(value, element) == 0);
                    case "not_in" -> operand.valueStream().noneMatch(element -> compareValue(value, element) == 0);
                    case "eq" -> compareValue(value, operand) == 0;
                    case "gt" -> compareValue(value, operand) > 0;
                    case "gte" -> compareValue(value, operand) >= 0;
                    case "lt" -> compareValue(value, operand) < 0;
                    case "lte" -> compareValue(value, operand) <= 0;
                    default -> throw new IllegalArgumentException("unknown operator " + operator);
                };
    }

    private static int compareValue(Object value, JsonNode operand) {
        return value instanceof Long number
                ? Long.compare(number, operand.longValue())
                : Arrays.compare(
                        value.toString().codePoints().toArray(),
                        operand.stringValue().codePoints().toArray());
    }
}
