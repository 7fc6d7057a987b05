package org.gngtree.server.http;

import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.gngtree.api.ApiJson;
import org.gngtree.api.Candidate;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Derives JSON Schemas from the API's records, as {@link ApiJson} encodes them. A field is required unless it is nullable. */
final class JsonSchemas {
    private static final Map<Class<?>, List<String>> SCALAR_TYPES_AND_FORMATS = Map.of(
            String.class,
            List.of("string"),
            UUID.class,
            List.of("string", "uuid"),
            Instant.class,
            List.of("string", "date-time"),
            Boolean.class,
            List.of("boolean"),
            Integer.class,
            List.of("integer", "int32"),
            Long.class,
            List.of("integer", "int64"),
            Float.class,
            List.of("number", "float"),
            Double.class,
            List.of("number", "double"));

    private final ObjectNode definitions = ApiJson.MAPPER.createObjectNode();

    /** Returns the schemas of the records and enums, which belong at {@code #/components/schemas}. */
    ObjectNode getDefinitions() {
        return definitions;
    }

    ObjectNode createSchema(Type type) {
        ObjectNode schema = ApiJson.MAPPER.createObjectNode();
        if (type instanceof ParameterizedType container) {
            Type[] arguments = container.getActualTypeArguments();
            return arguments.length == 1
                    ? schema.put("type", "array").set("items", createSchema(arguments[0]))
                    : schema.put("type", "object").set("additionalProperties", createSchema(arguments[1]));
        }
        Class<?> rawType = MethodType.methodType((Class<?>) type).wrap().returnType();
        if (rawType == Object.class) {
            schema.putArray("type").add("string").add("integer").add("null");
            return schema;
        }
        if (rawType == Filter.class || rawType == ColumnValues.class) {
            return schema.put("type", "object").put("additionalProperties", true);
        }
        if (rawType == GroupBy.class) {
            schema.putArray("type").add("string").add("array");
            return schema.set("items", createSchema(String.class));
        }
        if (rawType.isArray()) {
            return schema.put("type", "array").set("items", createSchema(rawType.getComponentType()));
        }
        if (rawType.isRecord() || rawType.isEnum()) {
            return schema.put("$ref", "#/components/schemas/" + defineType(rawType));
        }
        List<String> scalar = Objects.requireNonNull(SCALAR_TYPES_AND_FORMATS.get(rawType), type + " has no schema");
        schema.put("type", scalar.getFirst());
        return scalar.size() == 1 ? schema : schema.put("format", scalar.getLast());
    }

    /** Returns the name of the type's definition. */
    private String defineType(Class<?> type) {
        String name =
                type.getName().substring(type.getPackageName().length() + 1).replace("$", "");
        if (definitions.has(name)) {
            return name;
        }
        ObjectNode schema = definitions.putObject(name);
        if (type.isEnum()) {
            schema.put("type", "string").set("enum", ApiJson.MAPPER.valueToTree(type.getEnumConstants()));
            return name;
        }
        ObjectNode properties = schema.put("type", "object").putObject("properties");
        ArrayNode requiredFields = schema.putArray("required");
        for (RecordComponent component : type.getRecordComponents()) {
            String field = component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
            ObjectNode property = createSchema(component.getGenericType());
            if (type == Candidate.class && component.getType() == Object.class) {
                property.set("items", property.deepCopy())
                        .putArray("type")
                        .add("string")
                        .add("integer")
                        .add("array");
            }
            properties.set(field, property);
            if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                requiredFields.add(field);
            }
        }
        return name;
    }
}
