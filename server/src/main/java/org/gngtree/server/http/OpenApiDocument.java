package org.gngtree.server.http;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.gngtree.api.ApiHeaders;
import org.gngtree.api.ApiJson;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.Problem;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Derives the OpenAPI 3.1 document from the route table and the API's records. */
final class OpenApiDocument {
    private static final String SECURITY_SCHEME = "token";
    private static final Set<String> HEADER_NAMES = Set.of(ApiHeaders.IDEMPOTENCY_KEY, ApiHeaders.REQUEST_ID);

    private final ObjectNode document = ApiJson.MAPPER.createObjectNode();
    private final JsonSchemas schemas = new JsonSchemas();

    private OpenApiDocument() {
        document.put("openapi", "3.1.0")
                .putObject("info")
                .put("title", "gngtree")
                .put("version", "1");
        document.putObject("paths");
        ObjectNode components = document.putObject("components");
        components
                .putObject("securitySchemes")
                .putObject(SECURITY_SCHEME)
                .put("type", "http")
                .put("scheme", "bearer");
        components.set("schemas", schemas.getDefinitions());
    }

    /** Describes the routes of {@link ApiRoutes}, and {@code textRoutes}, which take no input and reply with text. */
    static byte[] createDocument(List<Route> textRoutes) {
        var builder = new OpenApiDocument();
        RouteInspector.describeRoutes().forEach(builder::addApiOperation);
        textRoutes.forEach(builder::addTextOperation);
        OpenApiDescriptions.addDescriptions(builder.document);
        return ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(builder.document);
    }

    private void addTextOperation(Route route) {
        String name = "get" + Character.toUpperCase(route.path().charAt(1))
                + route.path().substring(2);
        setContent(
                getSuccessResponse(addOperation(route, name), route), "text/plain", schemas.createSchema(String.class));
    }

    private void addApiOperation(RouteInspector.Description description) {
        Route route = description.route();
        ObjectNode operation = addOperation(route, description.operationName());
        ArrayNode parameters = operation.putArray("parameters");
        for (RouteInspector.Parameter parameter : description.parameters()) {
            String location = route.queryParameters().contains(parameter.name()) ? "query" : "path";
            parameters
                    .addObject()
                    .put("name", parameter.name())
                    .put("in", HEADER_NAMES.contains(parameter.name()) ? "header" : location)
                    .put("required", parameter.required())
                    .set("schema", schemas.createSchema(parameter.type()));
        }
        Class<?> bodyType = description.bodyType();
        if (bodyType == byte[].class) {
            setContent(
                    operation.putObject("requestBody").put("required", true),
                    Route.BINARY,
                    schemas.createSchema(String.class).put("format", "binary"));
        } else if (bodyType != null) {
            setContent(operation.putObject("requestBody"), Route.JSON, schemas.createSchema(bodyType));
        }
        if (bodyType == CandidatesRequest.class) {
            operation
                    .withObject("/requestBody/content")
                    .putObject(Route.BINARY)
                    .set(
                            "schema",
                            schemas.createSchema(String.class)
                                    .put("format", "binary")
                                    .put("description", VectorBody.BINARY_LAYOUT));
        }
        if (route.contentType().equals(Route.BINARY)) {
            setContent(
                    getSuccessResponse(operation, route),
                    Route.BINARY,
                    schemas.createSchema(String.class).put("format", "binary"));
        } else if (route.successStatus() != 204) {
            setContent(getSuccessResponse(operation, route), Route.JSON, createReplySchema(description));
        }
    }

    private ObjectNode addOperation(Route route, String name) {
        String words = name.replaceAll("([A-Z])", " $1").toLowerCase(Locale.ROOT);
        ObjectNode operation = document.withObjectProperty("paths")
                .withObjectProperty(route.path())
                .putObject(route.method().toLowerCase(Locale.ROOT))
                .put("operationId", name)
                .put("summary", Character.toUpperCase(words.charAt(0)) + words.substring(1));
        ArrayNode security = operation.putArray("security");
        if (route.role() != AccessControl.Role.ANONYMOUS) {
            security.addObject()
                    .putArray(SECURITY_SCHEME)
                    .add(route.role().name().toLowerCase(Locale.ROOT));
        }
        ObjectNode responses = operation.putObject("responses");
        responses.putObject(String.valueOf(route.successStatus())).put("description", "Success");
        setContent(
                responses.putObject("default").put("description", "An RFC 9457 problem"),
                ProblemResponses.CONTENT_TYPE,
                schemas.createSchema(Problem.class));
        return operation;
    }

    private ObjectNode createReplySchema(RouteInspector.Description description) {
        ObjectNode result = schemas.createSchema(description.resultType());
        String field = description.resultField();
        if (field == null) {
            return result;
        }
        ObjectNode wrapper = document.objectNode().put("type", "object");
        wrapper.putObject("properties").set(field, result);
        wrapper.putArray("required").add(field);
        return wrapper;
    }

    private static ObjectNode getSuccessResponse(ObjectNode operation, Route route) {
        return operation.withObjectProperty("responses").withObjectProperty(String.valueOf(route.successStatus()));
    }

    private static void setContent(ObjectNode message, String mediaType, ObjectNode schema) {
        message.putObject("content").putObject(mediaType).set("schema", schema);
    }
}
