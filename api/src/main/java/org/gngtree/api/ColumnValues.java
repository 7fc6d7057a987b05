package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.LocalDate;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A JSON object with one value per column. The server checks it against the dataset's columns. */
public record ColumnValues(@JsonValue JsonNode json) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public ColumnValues {}

    /** Parses {@code text}, or throws {@link ErrorCode#INVALID_REQUEST} if it is no JSON document or repeats a name. */
    public static ColumnValues fromJson(String text) {
        try {
            return new ColumnValues(ApiJson.MAPPER.readTree(text));
        } catch (JacksonException error) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, "set is invalid JSON: " + error.getOriginalMessage(), error);
        }
    }

    /** Converts strings, integers, {@link LocalDate}s and nulls, and other values as an import into a string column does. */
    public static ColumnValues fromMap(Map<String, ?> values) {
        ObjectNode json = ApiJson.MAPPER.createObjectNode();
        values.forEach((name, value) -> {
            try {
                json.set(name, ApiJson.MAPPER.valueToTree(AttributeScalars.encodeValue(value)));
            } catch (IllegalArgumentException problem) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST, "the value of '" + name + "' " + problem.getMessage(), problem);
            }
        });
        return new ColumnValues(json);
    }
}
