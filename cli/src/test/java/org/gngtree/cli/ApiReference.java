package org.gngtree.cli;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Renders the OpenAPI document as Markdown: for each tag a table of its operations, and the schemas that first occur in them. */
final class ApiReference {
    private final JsonNode document;
    private final StringBuilder text = new StringBuilder();
    private final Set<String> renderedSchemaNames = new HashSet<>();

    private ApiReference(JsonNode document) {
        this.document = document;
    }

    static String renderMarkdown(JsonNode document) {
        var reference = new ApiReference(document);
        String links = document.get("tags")
                .valueStream()
                .map(tag -> formatLink(tag.get("name").asString()))
                .collect(joining(" · "));
        reference.text.append(
                "\n%s\n\nIn the tables, a field with `?` is optional, and a success has status 200 unless another is given. A query parameter is\na boolean (B), an integer (I) or a string (S).\n"
                        .formatted(links));
        reference.appendDescription(document.get("info"));
        document.get("tags").forEach(reference::appendTag);
        return reference.text.toString();
    }

    static String createAnchor(String heading) {
        return heading.toLowerCase(Locale.ROOT).replace(' ', '-');
    }

    private void appendTag(JsonNode tag) {
        text.append("\n## %s\n".formatted(tag.get("name").asString()));
        appendDescription(tag);
        text.append("\n| Request | Role | Body | Reply | Effect |\n|---|---|---|---|---|\n");
        List<JsonNode> messages = new ArrayList<>();
        document.get("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, operation) -> {
                    if (operation.at("/tags/0").equals(tag.get("name"))) {
                        String status = operation
                                .get("responses")
                                .propertyNames()
                                .iterator()
                                .next();
                        JsonNode body = operation.path("requestBody");
                        JsonNode reply = operation.get("responses").get(status);
                        appendRow(
                                "`%s %s%s`".formatted(method.toUpperCase(Locale.ROOT), path, formatQuery(operation)),
                                operation.at("/security/0/token/0").asString("none"),
                                formatContent(body),
                                ((status.equals("200") ? "" : status) + " " + formatContent(reply)).strip(),
                                operation.get("description").asString());
                        messages.addAll(List.of(body, reply));
                    }
                }));
        messages.forEach(this::appendReferencedSchemas);
    }

    /** Renders the object schemas that {@code node} refers to, directly or not. */
    private void appendReferencedSchemas(JsonNode node) {
        for (String reference : node.findValuesAsString("$ref")) {
            JsonNode schema = document.at(reference.substring(1));
            if (schema.has("properties") && renderedSchemaNames.add(getSchemaName(reference))) {
                text.append("\n### %s\n".formatted(getSchemaName(reference)));
                appendDescription(schema);
                appendFields(schema);
                appendReferencedSchemas(schema);
            }
        }
    }

    /** Lists the fields without a description in one paragraph, and the others in a table. */
    private void appendFields(JsonNode schema) {
        List<String> plainFields = new ArrayList<>();
        List<String[]> rows = new ArrayList<>();
        schema.get("properties").forEachEntry((name, field) -> {
            boolean required = schema.get("required")
                    .valueStream()
                    .anyMatch(element -> element.asString().equals(name));
            String label = "`" + name + (required ? "`" : "?`");
            if (field.has("description")) {
                rows.add(new String[] {
                    label, formatType(field), field.get("description").asString()
                });
            } else {
                plainFields.add("%s (%s)".formatted(label, formatType(field)));
            }
        });
        if (!rows.isEmpty()) {
            text.append("\n| Field | Type | Meaning |\n|---|---|---|\n");
            rows.forEach(this::appendRow);
        }
        if (!plainFields.isEmpty()) {
            text.append(
                    "\n%s: %s\n".formatted(rows.isEmpty() ? "Fields" : "Other fields", String.join(", ", plainFields)));
        }
    }

    private void appendDescription(JsonNode node) {
        String description = node.path("description").asString("");
        if (!description.isEmpty()) {
            text.append('\n').append(description).append('\n');
        }
    }

    private void appendRow(String... cells) {
        text.append("| %s |\n".formatted(String.join(" | ", cells).replace('\n', ' ')));
    }

    private String formatContent(JsonNode message) {
        return message.path("content")
                .valueStream()
                .map(content -> formatType(content.get("schema")))
                .collect(joining(" or "));
    }

    private String formatType(JsonNode schema) {
        if (schema.has("$ref")) {
            String reference = schema.get("$ref").asString();
            JsonNode values = document.at(reference.substring(1)).path("enum");
            return values.isArray()
                    ? values.valueStream()
                            .map(value -> "`" + value.asString() + "`")
                            .collect(joining(" / "))
                    : formatLink(getSchemaName(reference));
        }
        if (schema.get("type").isArray()) {
            return schema.get("type").valueStream().map(JsonNode::asString).collect(joining(" / "));
        }
        if (schema.has("items")) {
            return "list of " + formatType(schema.get("items"));
        }
        if (schema.has("properties")) {
            return schema.get("properties")
                    .propertyStream()
                    .map(field -> "`%s`: %s".formatted(field.getKey(), formatType(field.getValue())))
                    .collect(joining(", "));
        }
        if (schema.path("additionalProperties").isObject()) {
            return "map of " + formatType(schema.get("additionalProperties"));
        }
        return switch (schema.path("format").asString("")) {
            case "binary" -> "bytes";
            case "date-time" -> "ISO 8601 time";
            default -> schema.get("type").asString();
        };
    }

    private static String formatQuery(JsonNode operation) {
        StringBuilder query = new StringBuilder();
        for (JsonNode parameter : operation.path("parameters")) {
            if (parameter.get("in").asString().equals("query")) {
                String assignment =
                        (query.isEmpty() ? "?" : "&") + parameter.get("name").asString() + "="
                                + parameter
                                        .at("/schema/type")
                                        .asString()
                                        .toUpperCase(Locale.ROOT)
                                        .charAt(0);
                query.append(parameter.get("required").asBoolean() ? assignment : "[" + assignment + "]");
            }
        }
        return query.toString();
    }

    private static String formatLink(String heading) {
        return "[%s](#%s)".formatted(heading, createAnchor(heading));
    }

    private static String getSchemaName(String reference) {
        return reference.substring(reference.lastIndexOf('/') + 1);
    }
}
