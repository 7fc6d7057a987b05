package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.server.http.ApiFixture.assertProblem;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.system.NodeKeyManager;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.DeserializationFeature;

class AccessControlTest {
    private static final Set<String> QUERY_ROLE_ROUTES = Set.of(
            "POST /v1/datasets/1/query",
            "POST /v1/datasets/1/query-batch",
            "POST /v1/datasets/1/candidates",
            "POST /v1/datasets/1/decode-vectors?file=1",
            "GET /v1/datasets/1/rows/1",
            "GET /v1/datasets",
            "GET /v1/datasets/1",
            "GET /v1/datasets/1/tree",
            "GET /v1/node");
    private static final Set<String> IMPORT_ROLE_ROUTES = Set.of(
            "POST /v1/datasets/1/imports",
            "PUT /v1/imports/1/chunks/1?file=1",
            "PUT /v1/imports/1/chunks/1/labels",
            "POST /v1/imports/1/load",
            "POST /v1/imports/1/commit?chunk_count=1",
            "DELETE /v1/imports/1",
            "GET /v1/imports",
            "POST /v1/file-digests",
            "GET /v1/datasets/1/file-identities",
            "GET /v1/datasets/1/files",
            "GET /v1/datasets/1/deletions/1");

    @Test
    void explainsARequestWithoutTlsAndDoesNotServeIt(@TempDir Path directory) throws Exception {
        List<NodeAddress> addresses = List.of(NodeAddress.parse(NodeAddress.LOOPBACK_HOST));
        ClusterConfiguration configuration = ClusterInitializer.createSecureCluster(directory, addresses, addresses);
        var files = new ConfigurationDirectory(directory);
        var security = new HttpOptions.Security(
                new NodeKeyManager(files.readCredentials("worker-0")), configuration.security());

        try (var fixture = new ApiFixture(security, ApiFixture.DEFAULT_LIMITS);
                HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(
                            "http://" + NodeAddress.LOOPBACK_HOST + ":" + fixture.getPort() + "/v1/datasets"))
                    .header(
                            "Authorization",
                            "Bearer "
                                    + Files.readString(files.getAdminTokenFile())
                                            .strip())
                    .build();

            assertProblem(
                    client.send(request, HttpResponse.BodyHandlers.ofString()), ErrorCode.INVALID_REQUEST, "https://");
            assertThat(fixture.calls).isEmpty();
        }
    }

    @Test
    void enforcesTokenRolesOnEveryRouteOverHttps(@TempDir Path directory) throws Exception {
        List<NodeAddress> addresses = List.of(NodeAddress.parse(NodeAddress.LOOPBACK_HOST));
        ClusterConfiguration configuration = ClusterInitializer.createSecureCluster(directory, addresses, addresses);
        var files = new ConfigurationDirectory(directory);
        String adminToken = Files.readString(files.getAdminTokenFile()).strip();
        String queryToken = Files.readString(files.getQueryTokenFile()).strip();
        String storedHash = configuration.security().adminTokenHashes().getFirst();
        var security = new HttpOptions.Security(
                new NodeKeyManager(files.readCredentials("worker-0")), configuration.security());

        try (var fixture = new ApiFixture(security, ApiFixture.DEFAULT_LIMITS)) {
            for (Route route : ApiRoutes.createRoutes(null)) {
                String requestLine = createRequestLine(route);
                fixture.calls.clear();

                HttpResponse<String> anonymous = fixture.sendRequest(requestLine, "");
                assertProblem(anonymous, ErrorCode.UNAUTHENTICATED, "Authorization: Bearer");
                assertThat(anonymous.headers().firstValue("WWW-Authenticate")).contains("Bearer");
                assertProblem(
                        fixture.sendRequest(requestLine, "", "Authorization", "Bearer " + storedHash),
                        ErrorCode.UNAUTHENTICATED,
                        "not a token of this cluster");
                HttpResponse<String> asQueryRole =
                        fixture.sendRequest(requestLine, "", "Authorization", "Bearer " + queryToken);
                if (QUERY_ROLE_ROUTES.contains(requestLine)) {
                    assertThat(asQueryRole.statusCode()).isEqualTo(200);
                } else {
                    assertProblem(asQueryRole, ErrorCode.FORBIDDEN, "requires an admin token");
                    assertThat(fixture.calls).isEmpty();
                }
                // Status 400 means that the request passed the role check and lacks a parameter.
                assertThat(fixture.sendRequest(requestLine, "", "Authorization", "bearer " + adminToken)
                                .statusCode())
                        .isIn(200, 202, 204, 400);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST /v1/datasets/1/export  | {"location": "%s"}
            POST /v1/datasets/1/restore | {"location": "%s"}
            POST /v1/imports/1/load     | {"files": [{"name": "a", "location": "s3://b/a", "row_count": 1}, {"name": "b", "location": "%s", "row_count": 1}]}
            POST /v1/file-digests       | {"files": [{"location": "s3://b/a", "size": 1}, {"location": "%s", "size": 1}]}
            """)
    void tokenWithDatasetsOpensNoDirectoryOfTheWorkers(String requestLine, String bodyTemplate) throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            String localBody = bodyTemplate.formatted("/share/other");
            assertProblem(
                    fixture.sendRequest(requestLine, localBody, "Authorization", "Bearer gngt_ADMIN_1"),
                    ErrorCode.FORBIDDEN,
                    "the workers' directories");
            assertThat(fixture.calls).isEmpty();

            fixture.sendRequest(requestLine, localBody, "Authorization", "Bearer gngt_ADMIN");
            fixture.sendRequest(
                    requestLine, bodyTemplate.formatted("s3://b/c"), "Authorization", "Bearer gngt_ADMIN_1");
            assertThat(fixture.calls).hasSize(2);
        }
    }

    @Test
    void importTokenOpensOnlyTheRoutesOfQueriesAndImports() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            assertThat(listOpenRoutes(fixture, "gngt_IMPORT"))
                    .containsExactlyInAnyOrderElementsOf(
                            Stream.concat(QUERY_ROLE_ROUTES.stream(), IMPORT_ROLE_ROUTES.stream())
                                    .toList());
        }
    }

    @Test
    void tokenWithDatasetsOpensNoRouteOfAnotherDatasetOrOfTheCluster() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            fixture.results.put(
                    "getBuild",
                    ApiJson.MAPPER
                            .readerFor(BuildStatus.class)
                            .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                            .readValue("{\"dataset\": \"1\"}"));
            List<String> sharedRoutes = List.of(
                    "GET /v1/datasets",
                    "GET /v1/imports",
                    "GET /v1/builds",
                    "GET /v1/schedules",
                    "GET /v1/node",
                    "POST /v1/file-digests");

            assertThat(listOpenRoutes(fixture, "gngt_ADMIN_2")).containsExactlyInAnyOrderElementsOf(sharedRoutes);
            assertThat(listOpenRoutes(fixture, "gngt_ADMIN_1"))
                    .containsExactlyInAnyOrderElementsOf(listOpenRoutes(fixture, "gngt_ADMIN").stream()
                            .filter(line -> sharedRoutes.contains(line)
                                    || line.matches("\\w+ /v1/(datasets|imports|builds)/1.*"))
                            .toList());
            assertProblem(
                    fixture.sendRequest("GET /metrics", "", "Authorization", "Bearer gngt_ADMIN_1"),
                    ErrorCode.FORBIDDEN,
                    "only the datasets 1");
        }
    }

    private static List<String> listOpenRoutes(ApiFixture fixture, String token) {
        return ApiRoutes.createRoutes(null).stream()
                .map(AccessControlTest::createRequestLine)
                .filter(line -> fixture.sendRequest(line, "", "Authorization", "Bearer " + token)
                                .statusCode()
                        != 403)
                .toList();
    }

    /** The interim response shows that the server has checked the headers, and waits for the body. */
    @Test
    void tokenThatIsRevokedBeforeTheBodyArrivesOpensNoRoute() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            for (Route route : ApiRoutes.createRoutes(null)) {
                if (route.loadClass() == Route.LoadClass.UNLIMITED) {
                    continue;
                }
                fixture.revokedSecrets.clear();
                try (Socket socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
                    var reply = new BufferedReader(
                            new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
                    socket.getOutputStream()
                            .write((createRequestLine(route)
                                            + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer gngt_ADMIN\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")
                                    .getBytes(StandardCharsets.US_ASCII));
                    assertThat(reply.readLine()).as(createRequestLine(route)).isEqualTo("HTTP/1.1 100 Continue");
                    assertThat(reply.readLine()).isEmpty();

                    fixture.revokedSecrets.add("gngt_ADMIN");
                    socket.getOutputStream().write("{}".getBytes(StandardCharsets.US_ASCII));

                    // A body that lacks a required field is refused first.
                    assertThat(reply.readLine())
                            .as(createRequestLine(route))
                            .isIn("HTTP/1.1 401 Unauthorized", "HTTP/1.1 400 Bad Request");
                }
            }
            assertThat(fixture.calls).isEmpty();
        }
    }

    @Test
    void readWhoseTokenIsRevokedWhileItRunsGetsNoAnswer() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            fixture.onCall = _ -> fixture.revokedSecrets.add("gngt_QUERY");

            assertProblem(
                    fixture.sendRequest("POST /v1/datasets/1/query", "", "Authorization", "Bearer gngt_QUERY"),
                    ErrorCode.UNAUTHENTICATED,
                    "revoked");
        }
    }

    @Test
    void routeWithoutABodyRefusesOneBeforeItsOperation() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            List<String> requestLines = RouteInspector.describeRoutes().stream()
                    .filter(description -> description.bodyType() == null
                            && description.route().loadClass() != Route.LoadClass.UNLIMITED)
                    .map(description -> createRequestLine(description.route()))
                    .toList();

            assertThat(requestLines)
                    .contains("DELETE /v1/datasets/1")
                    .allSatisfy(line -> assertProblem(
                            fixture.sendRequest(line, "{\"dry_run\": true}"),
                            ErrorCode.INVALID_REQUEST,
                            "takes no request body"));
            assertThat(fixture.calls).isEmpty();
            assertThat(fixture.sendRequest("DELETE /v1/datasets/1", " { }\n").statusCode())
                    .isEqualTo(204);
        }
    }

    @Test
    void refusesACompressedBodyAndContradictingParameters() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            assertProblem(
                    fixture.sendRequest("PUT /v1/imports/1/chunks/0", "1234", "Content-Encoding", "gzip"),
                    ErrorCode.INVALID_REQUEST,
                    "Content-Encoding 'gzip'");
            assertProblem(
                    fixture.sendRequest("PUT /v1/imports/1/chunks/0?file=1&file=2", "1234"),
                    ErrorCode.INVALID_REQUEST,
                    "'file' has several values");
            assertThat(fixture.calls).isEmpty();
        }
    }

    private static String createRequestLine(Route route) {
        return route.method() + " " + route.path().replaceAll("\\{\\w+}", "1")
                + (route.queryParameters().contains("file") ? "?file=1" : "")
                + (route.queryParameters().contains("chunk_count") ? "?chunk_count=1" : "");
    }

    @Test
    void refusesCrossSiteRequestsWithoutTokens() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            for (String origin : List.of("http://site.test", "null", "http://127.0.0.1:1")) {
                assertProblem(
                        fixture.sendRequest("POST /v1/datasets/d/builds", "", "Origin", origin),
                        ErrorCode.FORBIDDEN,
                        "cross-site");
            }
            assertThat(getWithHostHeader(fixture, "127.0.0.1.site.test")).startsWith("HTTP/1.1 403");
            assertThat(fixture.calls).isEmpty();

            assertThat(getWithHostHeader(fixture, "localhost")).startsWith("HTTP/1.1 200");
            assertThat(getWithHostHeader(fixture, "[::1]")).startsWith("HTTP/1.1 200");
            assertThat(fixture.sendRequest("GET /v1/node", "", "Origin", "http://127.0.0.1:" + fixture.getPort())
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    /** Uses a socket because the JDK's HTTP client does not allow a Host header. */
    private static String getWithHostHeader(ApiFixture fixture, String host) throws IOException {
        try (var socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            String request = "GET /v1/node HTTP/1.1\r\nHost: " + host + ":" + fixture.getPort()
                    + "\r\nConnection: close\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        }
    }
}
