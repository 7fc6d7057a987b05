package org.gngtree.cluster.query;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.Condition.Operator;
import org.gngtree.core.attributes.InvalidValueException;
import org.gngtree.core.attributes.RowFilter;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Checks a {@link Filter} against a dataset's columns and converts it. Every failure is an {@link ErrorCode#INVALID_REQUEST}. */
public final class FilterParser {
    /** Each condition takes one pass over a column. */
    public static final int MAX_CONDITION_COUNT = 256;

    public static final int MAX_VALUE_COUNT = 100_000;
    public static final int MAX_DEPTH = 8;

    private static final String OPERATOR_NAMES = "eq, in, not_in, gt, gte, lt, lte and exists";
    private static final int MAX_QUOTED_LENGTH = 64;
    private static final int BYTES_PER_NODE = 80;

    private final DatasetSchema schema;
    private int conditionCount;
    private int valueCount;

    private FilterParser(DatasetSchema schema) {
        this.schema = schema;
    }

    /** Returns {@link RowFilter.All#ROWS} itself if {@code filter} is null or passes every row without a test. */
    public static RowFilter parseFilter(@Nullable Filter filter, DatasetSchema schema) {
        if (filter == null) {
            return RowFilter.All.ROWS;
        }
        RowFilter parsed = new FilterParser(schema).parseConditions(filter.json(), "filter", 0);
        return parsed.isUnconditional() ? RowFilter.All.ROWS : parsed;
    }

    /**
     * Throws only if {@code filter} names a column that {@code schema} lacks. Unlike the other errors, that one can be due to a catalog replica
     * that is out of date, so this belongs in the lookup that a node repeats on the latest catalog.
     */
    public static void checkColumns(@Nullable Filter filter, DatasetSchema schema) {
        if (filter != null) {
            new FilterParser(schema).checkNames(filter.json(), "filter", 0);
        }
    }

    /** Returns an upper bound of the size of {@code filter} in a message, as a JSON tree or in its binary form. */
    public static long estimateMessageBytes(@Nullable Filter filter) {
        return filter == null ? 0 : estimateBytes(filter.json(), 1 + Long.BYTES, 1);
    }

    /** Returns the heap that the tree of {@code filter} takes together with the result of {@link #parseFilter}. */
    public static long estimateHeapBytes(@Nullable Filter filter) {
        return filter == null ? 0 : estimateBytes(filter.json(), BYTES_PER_NODE, 4);
    }

    private static long estimateBytes(JsonNode json, int nodeBytes, int textCopyCount) {
        long byteCount = nodeBytes;
        if (json.isString()) {
            byteCount += (long) textCopyCount * json.stringValue().getBytes(StandardCharsets.UTF_8).length;
        }
        for (JsonNode child : json) {
            byteCount += estimateBytes(child, nodeBytes, textCopyCount);
        }
        return byteCount;
    }

    /** Returns the new values of an update as one row, by column key. They have the forms of a filter's operands, or are null. */
    public static SortedMap<String, AttributeColumn> parseValues(ColumnValues set, DatasetSchema schema) {
        if (!set.json().isObject() || set.json().isEmpty()) {
            throw createUnexpected(
                    "set", set.json(), "an object with at least one column, such as {\"person\": \"p8\"}");
        }
        FilterParser parser = new FilterParser(schema);
        SortedMap<String, AttributeColumn> values = new TreeMap<>();
        for (Map.Entry<String, JsonNode> field : set.json().properties()) {
            ColumnSelector column = parser.findColumn(field.getKey(), "set");
            String path = "set." + shortenText(field.getKey());
            ColumnBuilder value = new ColumnBuilder(column.type());
            if (!field.getValue().isNull()) {
                parser.addValue(field.getValue(), path, value);
            } else if (column.equals(ColumnSelector.LABEL)) {
                throw createUnexpected(path, field.getValue(), "a string, which may be empty");
            } else {
                value.addNull();
            }
            if (values.put(column.key(), value.buildColumn()) != null) {
                throw createInvalid("set names '" + shortenText(column.key()) + "' twice");
            }
        }
        return values;
    }

    private void checkNames(JsonNode json, String path, int depth) {
        for (Map.Entry<String, JsonNode> field : json.properties()) {
            if (!isDisjunction(field.getKey())) {
                findColumn(field.getKey(), path);
            } else if (field.getValue().isArray() && depth < MAX_DEPTH) {
                for (int index = 0; index < field.getValue().size(); index++) {
                    checkNames(field.getValue().get(index), path + ".or[" + index + "]", depth + 1);
                }
            }
        }
    }

    private static boolean isDisjunction(String name) {
        return DatasetSchema.normalizeName(name).equals("or");
    }

    private RowFilter parseConditions(JsonNode json, String path, int depth) {
        if (!json.isObject()) {
            throw createUnexpected(path, json, "an object such as {\"finger\": {\"eq\": 1}}");
        }
        List<RowFilter> operands = new ArrayList<>();
        for (Map.Entry<String, JsonNode> field : json.properties()) {
            String fieldPath = path + "." + shortenText(field.getKey());
            if (isDisjunction(field.getKey())) {
                operands.add(parseAlternatives(field.getValue(), fieldPath, depth + 1));
                continue;
            }
            ColumnSelector column = findColumn(field.getKey(), path);
            if (!field.getValue().isObject() || field.getValue().isEmpty()) {
                throw createUnexpected(
                        fieldPath, field.getValue(), "an object with one or more of the operators " + OPERATOR_NAMES);
            }
            for (Map.Entry<String, JsonNode> test : field.getValue().properties()) {
                operands.add(parseCondition(column, test.getKey(), test.getValue(), fieldPath));
            }
        }
        return operands.size() == 1 ? operands.getFirst() : new RowFilter.All(operands);
    }

    private RowFilter parseAlternatives(JsonNode json, String path, int depth) {
        if (!json.isArray()) {
            throw createUnexpected(path, json, "a list of filters");
        }
        if (depth > MAX_DEPTH) {
            throw createInvalid("filter nests 'or' more than " + MAX_DEPTH + " levels deep");
        }
        List<RowFilter> alternatives = new ArrayList<>();
        for (JsonNode alternative : json) {
            int previousCount = conditionCount;
            alternatives.add(parseConditions(alternative, path + "[" + alternatives.size() + "]", depth));
            if (conditionCount == previousCount) {
                countCondition();
            }
        }
        return new RowFilter.Any(alternatives);
    }

    private ColumnSelector findColumn(String name, String path) {
        String key = DatasetSchema.normalizeName(name);
        if (key.equals(ColumnSelector.LABEL.key())) {
            return ColumnSelector.LABEL;
        }
        String labelColumn = schema.labelColumn();
        return DatasetColumns.toSelector(schema.findAttribute(name)
                .orElseThrow(() -> createInvalid(path + ": attribute '" + shortenText(name) + "' is unknown; "
                        + (labelColumn != null
                                        && DatasetSchema.normalizeName(labelColumn)
                                                .equals(key)
                                ? "it is the label column, which a filter names 'label'"
                                : schema.attributeColumns().isEmpty()
                                        ? "the dataset has no attribute columns"
                                        : "the dataset has " + schema.attributeColumns()))));
    }

    private RowFilter parseCondition(ColumnSelector column, String operatorName, JsonNode operand, String columnPath) {
        countCondition();
        String path = columnPath + "." + operatorName;
        Operator operator = switch (operatorName) {
            case "eq", "in" -> Operator.IN;
            case "not_in" -> Operator.NOT_IN;
            case "gt" -> Operator.GREATER;
            case "gte" -> Operator.GREATER_OR_EQUAL;
            case "lt" -> Operator.LESS;
            case "lte" -> Operator.LESS_OR_EQUAL;
            case "exists" -> {
                if (!operand.isBoolean()) {
                    throw createUnexpected(path, operand, "true or false");
                }
                yield operand.booleanValue() ? Operator.IS_NOT_NULL : Operator.IS_NULL;
            }
            default ->
                throw createInvalid(columnPath + ": operator '" + shortenText(operatorName)
                        + "' is unknown; the operators are " + OPERATOR_NAMES);
        };
        RowFilter condition =
                new Condition(column, operator, parseOperands(column.type(), operatorName, operand, path));
        return column.type() == AttributeType.STRING && operand.isString() && operator != Operator.IN
                ? TimestampBound.parseText(operand.stringValue())
                        .map(bound -> bound.createFilter(column, operator))
                        .orElse(condition)
                : condition;
    }

    private AttributeColumn parseOperands(AttributeType type, String operatorName, JsonNode operand, String path) {
        ColumnBuilder values = new ColumnBuilder(type);
        if (operatorName.equals("in") || operatorName.equals("not_in")) {
            if (!operand.isArray()) {
                throw createUnexpected(path, operand, "a list of values");
            }
            for (JsonNode value : operand) {
                addValue(value, path + "[" + values.getRowCount() + "]", values);
            }
        } else if (!operatorName.equals("exists")) {
            addValue(operand, path, values);
        }
        return values.buildColumn();
    }

    private void addValue(JsonNode value, String path, ColumnBuilder values) {
        if (++valueCount > MAX_VALUE_COUNT) {
            throw createInvalid(String.format(Locale.ROOT, "filter has more than %,d values", MAX_VALUE_COUNT));
        }
        if (value.isNull()) {
            throw createInvalid(path + " is null; to match rows without a value, use {\"exists\": false}");
        }
        boolean isInteger = values.getType() == AttributeType.INTEGER;
        try {
            if (isInteger && value.isIntegralNumber() && value.canConvertToLong()) {
                values.addInteger(value.longValue());
            } else if (!isInteger && value.isString()) {
                values.addText(value.stringValue());
            } else {
                throw createUnexpected(path, value, values.getType().formatDescription());
            }
        } catch (InvalidValueException error) {
            throw createInvalid(path + " " + error.getMessage());
        }
    }

    private void countCondition() {
        if (++conditionCount > MAX_CONDITION_COUNT) {
            throw createInvalid("filter has more than " + MAX_CONDITION_COUNT
                    + " conditions; 'in' tests many values of one column in one condition");
        }
    }

    private static ApiException createUnexpected(String path, JsonNode actual, String expected) {
        return createInvalid(path + " is " + (actual.isMissingNode() ? "empty" : shortenText(actual.toString()))
                + ", expected " + expected);
    }

    private static String shortenText(String text) {
        return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    }

    private static ApiException createInvalid(String message) {
        return new ApiException(ErrorCode.INVALID_REQUEST, message);
    }
}
