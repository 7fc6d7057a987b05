package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Checks the served document against the route table. The cli module checks it against the replies of a real cluster. */
class OpenApiDocumentTest {
    @Test
    void describesEveryRouteWithAllItsParameters() throws Exception {
        JsonNode document;
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            document = ApiJson.MAPPER.readTree(
                    fixture.sendRequest("GET /v1/openapi.json", "").body());
        }

        List<String> expectedOperations = new ArrayList<>(List.of("getHealth", "getReady", "getMetrics"));
        Stream.of(ClusterApi.class.getMethods())
                .filter(method -> !method.isDefault())
                .map(Method::getName)
                .distinct()
                .forEach(expectedOperations::add);
        assertThat(document.findValuesAsString("operationId")).containsExactlyInAnyOrderElementsOf(expectedOperations);
        for (Route route : ApiRoutes.createRoutes(null)) {
            JsonNode operation =
                    document.get("paths").get(route.path()).get(route.method().toLowerCase(Locale.ROOT));
            assertThat(listParameters(operation, "query"))
                    .as(route.path())
                    .containsExactlyInAnyOrderElementsOf(route.queryParameters());
            assertThat(listParameters(operation, "path"))
                    .as(route.path())
                    .containsExactlyInAnyOrderElementsOf(Pattern.compile("\\{(\\w+)}")
                            .matcher(route.path())
                            .results()
                            .map(match -> match.group(1))
                            .toList());
        }
        assertThat(document.findValuesAsString("$ref"))
                .allMatch(reference -> document.at(reference.substring(1)).isObject());

        JsonNode submission =
                document.get("paths").get("/v1/datasets/{name}/builds").get("post");
        assertThat(listParameters(submission, "header")).containsExactly("Idempotency-Key", "Gngtree-Request-Id");
        assertThat(submission.get("security")).hasToString("[{\"token\":[\"admin\"]}]");
        assertThat(submission.get("requestBody").findValuesAsString("$ref"))
                .containsExactly("#/components/schemas/BuildRequest");
        assertThat(document.at("/components/schemas/Answer/required"))
                .hasToString("[\"version\",\"ids\",\"elapsed_seconds\"]");
        assertThat(document.at("/components/schemas/NodeRole/enum")).hasToString("[\"coordinator\",\"worker\"]");
    }

    private static List<String> listParameters(JsonNode operation, String location) {
        return operation
                .get("parameters")
                .valueStream()
                .filter(parameter -> parameter.get("in").asString().equals(location))
                .map(parameter -> parameter.get("name").asString())
                .toList();
    }
}
