package org.gngtree.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds the tags and the descriptions of {@value #RESOURCE_NAME}, which explains its syntax, to the OpenAPI document. */
final class OpenApiDescriptions {
    private static final String RESOURCE_NAME = "/openapi-descriptions.txt";
    private static final String TAG_PREFIX = "tag:";

    private OpenApiDescriptions() {}

    /**
     * Also reorders the paths like the entries.
     *
     * @throws IllegalStateException if an entry describes nothing, or an operation has no entry
     */
    static void addDescriptions(ObjectNode document) {
        Map<String, Operation> undescribedOperations = indexOperations(document.get("paths"));
        ObjectNode paths = document.putObject("paths");
        List<String> entries = List.of(readResource().split("\n@", -1));
        String tag = "";
        for (String entry : entries.subList(1, entries.size())) {
            String key = entry.split("\\s", 2)[0];
            Operation operation = undescribedOperations.remove(key);
            ObjectNode target;
            if (operation != null) {
                target = operation.definition();
                target.putArray("tags").add(tag);
                paths.withObjectProperty(operation.path()).set(operation.method(), target);
            } else if (key.startsWith(TAG_PREFIX)) {
                key = entry.split("\n", 2)[0];
                tag = key.substring(TAG_PREFIX.length());
                target = document.withArrayProperty("tags").addObject().put("name", tag);
            } else {
                target = findTarget(document, key);
            }
            target.put("description", entry.substring(key.length()).strip());
        }
        if (!undescribedOperations.isEmpty()) {
            throw new IllegalStateException(RESOURCE_NAME + " lacks the operations " + undescribedOperations.keySet());
        }
    }

    private static Map<String, Operation> indexOperations(JsonNode paths) {
        Map<String, Operation> operationsById = new HashMap<>();
        paths.forEachEntry((path, methods) -> methods.forEachEntry((method, definition) -> operationsById.put(
                definition.get("operationId").asString(), new Operation(path, method, (ObjectNode) definition))));
        return operationsById;
    }

    private static ObjectNode findTarget(ObjectNode document, String key) {
        String pointer = key.equals("info") ? "/info" : "/components/schemas/" + key.replace(".", "/properties/");
        if (document.at(pointer) instanceof ObjectNode target) {
            return target;
        }
        throw new IllegalStateException(RESOURCE_NAME + " describes " + key + ", which the API does not have");
    }

    private static String readResource() {
        try (InputStream input = OpenApiDescriptions.class.getResourceAsStream(RESOURCE_NAME)) {
            return new String(Objects.requireNonNull(input, RESOURCE_NAME).readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private record Operation(String path, String method, ObjectNode definition) {}
}
