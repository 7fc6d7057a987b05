package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.gngtree.api.ApiHeaders;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErasureStatus;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Sends the {@link LargestRequests} of all routes at once to nodes with the smallest supported heap, during a build and a compaction. No node may
 * end, small queries are answered, and each route gives its regular reply once the others leave it the memory.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class LargestRequestsIT {
    private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(10);
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(500);

    @TempDir
    static Path directory;

    private static Launcher launcher;
    private static JsonNode clusterStatus;
    private static List<String> endpoints;
    private static GngTreeClient client;
    private static Map<String, LargestRequests.RouteCase> casesByRoute;

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Set<String> pendingRoutes = ConcurrentHashMap.newKeySet();
    private final Map<String, String> unexpectedReplies = new ConcurrentHashMap<>();
    private final long startNanoTime = System.nanoTime();

    @BeforeAll
    static void startCluster() throws Exception {
        Path sharedDirectory = Files.createDirectory(directory.resolve("shared"));
        launcher = Launcher.create(directory)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-XX:ActiveProcessorCount=2 -Xmx1g")
                .withVariable("GNGTREE_IMPORT_SOURCES", sharedDirectory.toString());
        clusterStatus = launcher.startCluster(1, 3);
        endpoints = clusterStatus
                .get("endpoints")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        client = new GngTreeClient(ClientOptions.create(endpoints));
        casesByRoute = new LargestRequests(client, sharedDirectory).createCases();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        launcher.runCommand("cluster", "stop", "--directory", "cluster");
        client.close();
    }

    @Test
    void everyRouteHasACase() throws Exception {
        Set<String> routes = new TreeSet<>();
        try (InputStream document =
                URI.create(endpoints.getFirst() + "/v1/openapi.json").toURL().openStream()) {
            ApiJson.MAPPER
                    .readTree(document)
                    .get("paths")
                    .forEachEntry((path, operations) -> operations
                            .propertyNames()
                            .forEach(method -> routes.add(method.toUpperCase(Locale.ROOT) + " " + path)));
        }

        assertThat(casesByRoute.keySet()).containsExactlyInAnyOrderElementsOf(routes);
    }

    @Test
    void nodesSurviveTheLargestRequestsOfAllRoutesAtOnce() throws Exception {
        QueryRequest smallQuery = QueryRequest.createKnn(new float[LargestRequests.DIMENSION], 10);
        long[] expectedIds = client.runScan(LargestRequests.DATASET, smallQuery).ids();
        long buildId = client.submitBuild(LargestRequests.DATASET, new BuildRequest(2L, null, null), null)
                .id();
        client.submitDeletion(
                LargestRequests.COMPACTED_DATASET,
                new DeletionRequest(LargestRequests.createSparseFilter(), null),
                null);
        pendingRoutes.addAll(casesByRoute.keySet());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            List<Future<?>> clients = new ArrayList<>();
            casesByRoute.forEach((route, routeCase) -> routeCase.requests().forEach(request -> {
                String endpoint = endpoints.get(clients.size() % endpoints.size());
                clients.add(threads.submit(() -> repeatRequest(route, endpoint, request, routeCase.expectedStatus())));
            }));
            var query = new LargestRequests.Request(
                    "/v1/datasets/" + LargestRequests.DATASET + "/query",
                    ApiJson.MAPPER.writeValueAsBytes(smallQuery),
                    null);
            for (int index = 0; !clients.isEmpty(); index++) {
                HttpResponse<String> response = httpClient.send(
                        createRequest("POST", endpoints.get(index % endpoints.size()), query),
                        HttpResponse.BodyHandlers.ofString());
                assertThat(response.statusCode())
                        .as("a small query: %s", response.body())
                        .isEqualTo(200);
                assertThat(ApiJson.MAPPER.treeToValue(
                                ApiJson.MAPPER.readTree(response.body()).get("ids"), long[].class))
                        .isEqualTo(expectedIds);
                for (Future<?> finished :
                        clients.stream().filter(Future::isDone).toList()) {
                    finished.get();
                    clients.remove(finished);
                }
                Thread.sleep(100);
            }
        } finally {
            System.out.println("routes without their regular reply: " + pendingRoutes);
            threads.shutdownNow();
            httpClient.shutdownNow();
            for (JsonNode node : clusterStatus.get("nodes")) {
                assertThat(ProcessHandle.of(node.get("pid").asLong()))
                        .as("the process of %s", node.get("name"))
                        .isPresent();
            }
        }

        assertThat(unexpectedReplies).isEmpty();
        while (!client.getBuild(buildId).state().isFinal() || isCompacting()) {
            Thread.sleep(100);
        }
        assertThat(client.getBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
    }

    private static boolean isCompacting() {
        ErasureStatus status = client.getErasureStatus(LargestRequests.COMPACTED_DATASET);
        return status.compactingRowCount() > 0;
    }

    /** Sends {@code request} for the duration of the overload, and then until {@code route} has had its regular reply. Any other must be 503. */
    private boolean repeatRequest(String route, String endpoint, LargestRequests.Request request, int expectedStatus)
            throws Exception {
        while (pendingRoutes.contains(route) || System.nanoTime() - startNanoTime < OVERLOAD_DURATION.toNanos()) {
            HttpResponse<InputStream> response = httpClient.send(
                    createRequest(route.substring(0, route.indexOf(' ')), endpoint, request),
                    HttpResponse.BodyHandlers.ofInputStream());
            try (InputStream body = response.body()) {
                String bodyPrefix = new String(body.readNBytes(1000), StandardCharsets.UTF_8);
                body.transferTo(OutputStream.nullOutputStream());
                if (response.statusCode() != expectedStatus && response.statusCode() != 503) {
                    unexpectedReplies.put(route, response.statusCode() + " " + bodyPrefix);
                    pendingRoutes.remove(route);
                }
            }
            if (response.statusCode() == expectedStatus && pendingRoutes.remove(route)) {
                System.out.println(route + " replied after " + Duration.ofNanos(System.nanoTime() - startNanoTime));
            }
            Thread.sleep(REQUEST_INTERVAL);
        }
        return true;
    }

    private static HttpRequest createRequest(String method, String endpoint, LargestRequests.Request request) {
        byte[] body = request.body();
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(endpoint + request.path()))
                // A node refuses a body by its length, so the client need not send it each time.
                .expectContinue(body.length > 0)
                .method(
                        method,
                        body.length == 0
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.fromPublisher(
                                        HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)),
                                        body.length));
        if (request.idempotencyKey() != null) {
            builder.header(ApiHeaders.IDEMPOTENCY_KEY, request.idempotencyKey());
        }
        return builder.build();
    }
}
