package org.gngtree.server.config;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;

/** Describes JSON errors by field name and JSON type, without the Java class names of Jackson's messages. */
public final class JsonErrors {
    private JsonErrors() {}

    public static String describeError(JacksonException exception) {
        String field = formatPath(exception.getPath());
        return switch (exception) {
            case UnrecognizedPropertyException unknown ->
                "field '%s' is unknown; the fields are %s"
                        .formatted(
                                field,
                                unknown.getKnownPropertyIds().stream()
                                        .map(Object::toString)
                                        .sorted()
                                        .collect(Collectors.joining(", ")));
            case ValueInstantiationException invalid
            when invalid.getCause() instanceof IllegalArgumentException cause -> String.valueOf(cause.getMessage());
            case InvalidFormatException invalid
            when invalid.getTargetType() == String.class ->
                "field '%s' has an unpaired surrogate, which UTF-8 cannot represent".formatted(field);
            case MismatchedInputException _ when field.isEmpty() -> "the document must be exactly one JSON object";
            case StreamReadException repeated
            when repeated.getOriginalMessage().startsWith("Duplicate ") ->
                "the document repeats a name within one object (%s); in a filter, list all of that name's conditions under one"
                        .formatted(repeated.getOriginalMessage());
            case MismatchedInputException mismatch ->
                "field '%s' must be %s".formatted(field, describeType(mismatch.getTargetType()));
            case InputCoercionException overflow ->
                "field '%s' must be %s".formatted(field, describeType(overflow.getTargetType()));
            default -> describeSyntaxError(exception);
        };
    }

    private static String describeSyntaxError(JacksonException exception) {
        TokenStreamLocation location = exception.getLocation();
        String position = location == null
                ? ""
                : " at line %d, column %d".formatted(location.getLineNr(), location.getColumnNr());
        // Jackson appends advice about its own parser features, which a user cannot change.
        String reason = exception
                .getOriginalMessage()
                .replaceFirst("(?s)(: enable `| \\((start marker|not recognized|for \\w+ starting)).*", "");
        return "malformed JSON%s: %s".formatted(position, reason);
    }

    private static String formatPath(List<JacksonException.Reference> path) {
        StringBuilder text = new StringBuilder();
        for (JacksonException.Reference reference : path) {
            if (reference.getPropertyName() != null) {
                text.append(text.isEmpty() ? "" : ".").append(reference.getPropertyName());
            } else {
                text.append('[').append(reference.getIndex()).append(']');
            }
        }
        return text.toString();
    }

    private static String describeType(@Nullable Class<?> type) {
        if (type == null) {
            return "a valid value";
        }
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        return switch (type.getSimpleName()) {
            case "int", "Integer" -> "a 32-bit integer";
            case "long", "Long" -> "a 64-bit integer";
            case "double", "Double" -> "a number";
            case "boolean", "Boolean" -> "true or false";
            case "double[]" -> "an array of numbers";
            case "List", "ArrayList", "PackedStringList" -> "an array";
            case "String" -> "a string";
            case "UUID" -> "a UUID";
            default -> "an object";
        };
    }
}
