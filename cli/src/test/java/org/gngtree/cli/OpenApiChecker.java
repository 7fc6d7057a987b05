package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.gngtree.api.ApiJson;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Calls operations as the served OpenAPI document describes them, and validates the bodies against its schemas. */
final class OpenApiChecker implements AutoCloseable {
    private final SchemaRegistry registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private final String endpoint;
    private final String token;
    private final HttpClient client;
    private final JsonNode document;
    private final Set<String> uncalledOperations;

    OpenApiChecker(SecureCluster cluster, String endpoint) throws Exception {
        this.endpoint = endpoint;
        token = cluster.readAdminToken();
        client = HttpClient.newBuilder()
                .sslContext(createSslContext(cluster.getCaCertificateFile()))
                .build();
        document = ApiJson.MAPPER.readTree(
                sendRequest("GET", "/v1/openapi.json", "").body());
        uncalledOperations = new TreeSet<>(document.findValuesAsString("operationId"));
        // The document allows additional fields for later versions, but this version must send none.
        document.at("/components/schemas").forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
    }

    /** Returns the reply, or a string node if it is not JSON. {@code arguments} are the first path and query parameters. */
    JsonNode callOperation(String operationId, String body, int expectedStatus, Object... arguments) throws Exception {
        for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
            for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
                JsonNode operation = method.getValue();
                if (operation.get("operationId").asString().equals(operationId)) {
                    JsonNode requestSchema = operation
                            .path("requestBody")
                            .path("content")
                            .path("application/json")
                            .path("schema");
                    if (requestSchema.isObject()) {
                        validateBody(requestSchema, body);
                    }
                    var response = sendRequest(
                            method.getKey().toUpperCase(Locale.ROOT),
                            fillParameters(path.getKey(), operation, arguments),
                            body);
                    assertThat(response.statusCode())
                            .as("%s: %s", operationId, response.body())
                            .isEqualTo(expectedStatus);
                    uncalledOperations.remove(operationId);
                    return validateResponse(operation.get("responses"), response);
                }
            }
        }
        throw new AssertionError("the document has no operation " + operationId);
    }

    Set<String> getUncalledOperations() {
        return uncalledOperations;
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private static String fillParameters(String template, JsonNode operation, Object[] arguments) {
        String target = template;
        for (int index = 0; index < arguments.length; index++) {
            JsonNode parameter = operation.get("parameters").get(index);
            String name = parameter.get("name").asString();
            target = parameter.get("in").asString().equals("path")
                    ? target.replace("{" + name + "}", arguments[index].toString())
                    : target + (target.contains("?") ? "&" : "?") + name + "=" + arguments[index];
        }
        return target;
    }

    private JsonNode validateResponse(JsonNode responses, HttpResponse<String> response) {
        JsonNode description =
                responses.get(response.statusCode() < 400 ? String.valueOf(response.statusCode()) : "default");
        String mediaType =
                response.headers().firstValue("Content-Type").orElse("").replaceAll(";.*", "");
        assertThat(String.join(",", description.path("content").propertyNames()))
                .isEqualTo(mediaType);
        return mediaType.endsWith("json")
                ? validateBody(description.get("content").get(mediaType).get("schema"), response.body())
                : ApiJson.MAPPER.valueToTree(response.body());
    }

    private JsonNode validateBody(JsonNode schema, String body) {
        ObjectNode rootSchema = ((ObjectNode) schema.deepCopy()).set("components", document.get("components"));
        JsonNode value = ApiJson.MAPPER.readTree(body);
        assertThat(registry.getSchema(rootSchema).validate(value)).as(body).isEmpty();
        return value;
    }

    private HttpResponse<String> sendRequest(String method, String target, String body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(endpoint + target))
                .header("Authorization", "Bearer " + token)
                .timeout(Duration.ofMinutes(2))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString());
    }

    private static SSLContext createSslContext(Path caCertificateFile) throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (InputStream input = Files.newInputStream(caCertificateFile)) {
            trustStore.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trustManagers.getTrustManagers(), null);
        return context;
    }
}
