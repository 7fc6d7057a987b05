package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Conditions on the label and the attributes of a row, such as {@code {"finger": {"in": [1, 2]}, "enrolled": {"gte":
 * "2020-01-01"}}}. The operators are eq, in, not_in, gt, gte, lt, lte and exists. All conditions must hold, "or" takes a list
 * of filters, and "label" names the label. The server checks the filter against the dataset's columns.
 */
public record Filter(@JsonValue JsonNode json) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Filter {}

    /** Parses {@code text}, or throws {@link ErrorCode#INVALID_REQUEST} if it is blank, null, no JSON document or repeats a name. */
    public static Filter fromJson(String text) {
        try {
            JsonNode json = ApiJson.MAPPER.readTree(text);
            // A request would omit such a filter.
            if (json.isMissingNode() || json.isNull()) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "filter is blank or null, as from an unset shell variable; pass a JSON object");
            }
            return new Filter(json);
        } catch (JacksonException error) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, "filter is invalid JSON: " + error.getOriginalMessage(), error);
        }
    }

    /** Like {@link #fromJson}, for an optional parameter. */
    public static @Nullable Filter fromOptionalJson(@Nullable String text) {
        return text == null ? null : fromJson(text);
    }

    /** Converts nested maps, collections and arrays of filters and values, such as strings, integers and {@link LocalDate}s. Each value becomes what an import stores for it. */
    public static Filter fromMap(Map<String, ?> conditions) {
        return new Filter(ApiJson.MAPPER.valueToTree(encodeOperands(conditions)));
    }

    private static @Nullable Object encodeOperands(@Nullable Object node) {
        if (node instanceof Map<?, ?> map) {
            Map<Object, @Nullable Object> encoded = new LinkedHashMap<>();
            map.forEach((name, value) -> encoded.put(name, encodeOperands(value)));
            return encoded;
        } else if (node instanceof Collection<?> values) {
            return values.stream().<@Nullable Object>map(Filter::encodeOperands).toList();
        } else if (node instanceof Object[] values) {
            return encodeOperands(Arrays.asList(values));
        } else if (node instanceof Boolean
                || node instanceof Filter
                || node instanceof JsonNode
                || node instanceof long[]
                || node instanceof int[]) {
            return node;
        }
        try {
            return AttributeScalars.encodeValue(node);
        } catch (IllegalArgumentException problem) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "a value of the filter " + problem.getMessage(), problem);
        }
    }

    public static Filter createEqual(String column, Object value) {
        return fromMap(Map.of(column, Map.of("eq", value)));
    }

    public static Filter createIn(String column, Collection<?> values) {
        return fromMap(Map.of(column, Map.of("in", values)));
    }

    /** Returns the filter that passes the rows of at least one of {@code filters}. */
    public static Filter createOr(List<Filter> filters) {
        ObjectNode json = ApiJson.MAPPER.createObjectNode();
        json.putArray("or").addAll(filters.stream().map(Filter::json).toList());
        return new Filter(json);
    }

    @Override
    public String toString() {
        return json.toString();
    }
}
