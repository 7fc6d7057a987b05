package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.server.http.ApiFixture.assertProblem;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;
import org.gngtree.api.NodeRole;
import org.gngtree.api.NodeStatus;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Holds requests inside the fake cluster until a limit is reached, and then sends one more. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdmissionTest {
    private static final String QUERY = "POST /v1/datasets/d/query";
    private static final String SCAN = "POST /v1/datasets/d/scan";
    private static final String UPLOAD = "PUT /v1/imports/1/chunks/0";

    private final Semaphore enteredCalls = new Semaphore(0);
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final List<CompletableFuture<HttpResponse<String>>> heldResponses = new ArrayList<>();

    @Test
    void refusesEachClassOfRequestsAtItsOwnLimit() throws Exception {
        ApiLimits limits = ApiFixture.DEFAULT_LIMITS;
        try (var fixture = new ApiFixture(null, limits)) {
            holdRequests(fixture, SCAN, 0, limits.maxAdminCount());
            assertProblem(fixture.sendRequest("GET /v1/builds", ""), ErrorCode.OVERLOADED, "administrative requests");
            holdRequests(fixture, UPLOAD, 4, limits.maxUploadCount());
            assertProblem(fixture.sendRequest(UPLOAD, "1234"), ErrorCode.OVERLOADED, "concurrent chunk uploads");
            holdRequests(fixture, QUERY, 0, limits.maxQueryCount());
            assertProblem(fixture.sendRequest(QUERY, ""), ErrorCode.OVERLOADED, "concurrent queries");
            fixture.results.put(
                    "getNodeStatus",
                    new NodeStatus("worker-0", NodeRole.WORKER, true, false, true, 100, 1, "scalar", "1"));
            for (String path : List.of("/v1/node", "/metrics", "/")) {
                assertThat(fixture.sendRequest("GET " + path, "").statusCode()).isEqualTo(200);
            }

            releaseRequests();

            assertThat(fixture.sendRequest(QUERY, "").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void limitsUploadsByTheirTotalSize() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            MemoryBudget budget = fixture.monitors.memory();
            // With a full cache, uploads have only their guarantee of 64 MiB.
            budget.openReservation(MemoryPool.BUILD_CACHE).forceResize(ApiFixture.HEAP_BYTES / 2);
            holdRequests(fixture, UPLOAD, 4, 1);
            holdRequests(fixture, UPLOAD, ImportSession.MAX_CHUNK_BYTES, 1);

            // The client must receive each refusal although the server does not use the body that is being sent.
            for (int attempt = 0; attempt < 20; attempt++) {
                assertProblem(
                        fixture.startRequest(UPLOAD, createBody(ImportSession.MAX_CHUNK_BYTES))
                                .join(),
                        ErrorCode.OVERLOADED,
                        "memory pool 'uploads'");
            }
            holdRequests(fixture, UPLOAD, 4, 1);
            releaseRequests();
        }
    }

    @Test
    void refusesOversizedBodies() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            BodyPublisher json = createBody(ApiLimits.MAX_FILTERED_JSON_BYTES + 1);
            BodyPublisher chunk = createBody(ImportSession.MAX_CHUNK_BYTES + 1);
            Map<String, List<BodyPublisher>> bodiesByRoute =
                    Map.of(QUERY, List.of(json, removeLength(json)), UPLOAD, List.of(chunk, removeLength(chunk)));

            bodiesByRoute.forEach((route, bodies) -> bodies.forEach(body -> assertProblem(
                    fixture.startRequest(route, body).join(), ErrorCode.REQUEST_TOO_LARGE, "exceeds the limit")));

            assertThat(fixture.calls).isEmpty();
            fixture.startRequest(UPLOAD, removeLength(createBody(100_000))).join();
            assertThat(fixture.calls).containsExactly("uploadChunk[1,0,null,\"100000 bytes\"]");
        }
    }

    @Test
    void parsesLabelsFromTheStreamWithTheUsualErrors() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS)) {
            String route = UPLOAD + "/labels";
            Map.of(
                            "{\"labels\": 1}",
                            "'labels' must be an array",
                            "{\"attributes\": {\"a\": [1], \"a\": [2]}}",
                            "distinct names",
                            "{\"labels\": [[]]}",
                            "'labels[0]' must be a string",
                            "{\"labels\": [\"a\"",
                            "malformed JSON",
                            "{\"labels\": []} {}",
                            "exactly one JSON object",
                            "{\"labels\": [\"" + "x".repeat(1 << 20) + "\"]}",
                            "at most 1024 bytes")
                    .forEach((body, detail) ->
                            assertProblem(fixture.sendRequest(route, body), ErrorCode.INVALID_REQUEST, detail));
            BodyPublisher oversized =
                    BodyPublishers.ofString("{\"labels\": [" + "\"\",".repeat(ImportSession.MAX_CHUNK_BYTES / 3));
            assertProblem(
                    fixture.startRequest(route, removeLength(oversized)).join(),
                    ErrorCode.REQUEST_TOO_LARGE,
                    "exceeds the limit");

            String labels = ApiJson.MAPPER.writeValueAsString(IntStream.range(0, 600)
                    .mapToObj(row -> row == 256 ? null : "λ".repeat(row % 3))
                    .toList());
            fixture.sendRequest(route, "{\"labels\": " + labels + "}");
            assertThat(fixture.calls).containsExactly("uploadColumns[1,0,{\"labels\":" + labels + "}]");
        }
    }

    /** The second response shows that the server read the refused body instead of closing the connection. */
    @Test
    void refusesBeforeTheBodyArrivesAndKeepsTheConnection() throws Exception {
        try (var fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS);
                var socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            OutputStream output = socket.getOutputStream();
            var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
            int bodyBytes = ImportSession.MAX_CHUNK_BYTES + 1;

            output.write((UPLOAD + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + bodyBytes + "\r\n\r\n")
                    .getBytes(StandardCharsets.US_ASCII));
            assertThat(input.readLine()).startsWith("HTTP/1.1 413");
            output.write(new byte[bodyBytes]);
            output.write("GET /v1/node HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                    .getBytes(StandardCharsets.US_ASCII));

            assertThat(input.readAllAsString()).contains("request_too_large", "HTTP/1.1 200");
        }
    }

    private void holdRequests(ApiFixture fixture, String requestLine, int bodyBytes, int requestCount) {
        fixture.onCall = method -> {
            if (!method.equals("getNodeStatus")) {
                enteredCalls.release();
                release.join();
            }
        };
        for (int index = 0; index < requestCount; index++) {
            heldResponses.add(fixture.startRequest(requestLine, createBody(bodyBytes)));
        }
        enteredCalls.acquireUninterruptibly(requestCount);
    }

    private void releaseRequests() {
        release.complete(null);
        assertThat(heldResponses).allMatch(response -> response.join().statusCode() < 300);
    }

    private static BodyPublisher createBody(int byteCount) {
        return BodyPublishers.ofByteArray(new byte[byteCount]);
    }

    /** Selects chunked transfer encoding. */
    private static BodyPublisher removeLength(BodyPublisher body) {
        return BodyPublishers.fromPublisher(body);
    }
}
