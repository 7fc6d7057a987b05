package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.server.http.ApiFixture.assertProblem;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.util.IO;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses that fail while they are written, and clients that stop reading or sending. */
@Timeout(value = 50, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowClientTest {
    private static final String QUERY = "POST /v1/datasets/d/query";
    private static final String UPLOAD = "PUT /v1/imports/1/chunks/0";
    private static final Duration SHORT_LAG = Duration.ofMillis(200);
    private static final int STALLED_CLIENT_COUNT = 110;

    @Test
    void failureBeforeTheFirstByteIsAnErrorResponse() throws Exception {
        try (var fixture = new ApiFixture(null, ApiLimits.DEFAULT)) {
            fixture.results.put("runQuery", createFailingAnswer(3));

            assertProblem(fixture.sendRequest(QUERY, ""), ErrorCode.UNAVAILABLE, "injected failure");
        }
    }

    /** With HTTP/1.0 the end of the connection ends the body, so only the JSON can show that it is incomplete. */
    @Test
    void failureWithinTheBodyLeavesBothHttpAndJsonIncomplete() throws Exception {
        try (var fixture = new ApiFixture(null, ApiLimits.DEFAULT)) {
            fixture.results.put("runQuery", createFailingAnswer(100_000));

            assertThatThrownBy(() -> fixture.sendRequest(QUERY, "")).hasCauseInstanceOf(IOException.class);
            try (Socket socket = sendHeaders(fixture, QUERY + " HTTP/1.0", 0)) {
                assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                        .contains(" 200 OK", "\"labels\":[\"label\",")
                        .doesNotContain("}");
            }
        }
    }

    @Test
    void stalledUploaderIsDisconnectedOnceAnotherUploadIsRefused() throws Exception {
        try (var fixture = new ApiFixture(null, new ApiLimits(1, 1, 1, 1, SHORT_LAG));
                Socket socket = sendHeaders(
                        fixture, UPLOAD + " HTTP/1.1\r\nExpect: 100-continue", ImportSession.MAX_CHUNK_BYTES)) {
            // The lag starts at the server's first read, which sends the interim response.
            assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
            waitUntil(() -> sumReservedBytes(fixture) == ImportSession.MAX_CHUNK_BYTES);
            Thread.sleep(SHORT_LAG.multipliedBy(2));
            assertThat(fixture.sendRequest(QUERY, "").statusCode()).isEqualTo(200);

            assertProblem(fixture.sendRequest(UPLOAD, "1234"), ErrorCode.OVERLOADED, "concurrent chunk uploads");

            waitUntil(() -> sumReservedBytes(fixture) == 0);
            assertThat(fixture.sendRequest(UPLOAD, "1234").statusCode()).isEqualTo(204);
        }
    }

    @Test
    void stalledReaderLeavesRoomForSmallAnswersAndIsDisconnectedUnderOverload() throws Exception {
        try (var fixture = new ApiFixture(null, new ApiLimits(8, 1, 1, 1, SHORT_LAG))) {
            fixture.results.put("runQuery", createFailingAnswer(Integer.MAX_VALUE));
            fixture.onCall = method ->
                    RequestMemory.findCurrent().orElseThrow().addBytes(method.equals("runQueryBatch") ? 0 : 16 << 20);
            try (Socket socket = sendHeaders(fixture, QUERY + " HTTP/1.1", 0)) {
                assertThat(socket.getInputStream().read()).isEqualTo('H');
                assertThat(fixture.sendRequest(QUERY + "-batch", "").statusCode())
                        .isEqualTo(200);
                fixture.results.clear();

                assertProblem(fixture.sendRequest(QUERY, ""), ErrorCode.OVERLOADED, "concurrent large responses");

                waitUntil(() -> fixture.sendRequest(QUERY, "").statusCode() == 200);
            }
        }
    }

    /** The server has far fewer threads than clients, each of which has filled its socket with replies. */
    @ParameterizedTest
    @ValueSource(strings = {"/v1/openapi.json HTTP/1.1\r\nPadding: %s", "/%s HTTP/1.1"})
    void clientsThatStopReadingHoldNeitherThreadsNorPermits(String format) throws Exception {
        String padding = "x".repeat(7000);
        ByteBuffer request =
                StandardCharsets.US_ASCII.encode("GET " + format.formatted(padding) + "\r\nHost: localhost\r\n\r\n");
        List<SocketChannel> clients = new ArrayList<>();
        try (var fixture = new ApiFixture(null, new ApiLimits(1, 1, 1, 1, Duration.ofHours(1)))) {
            while (clients.size() < STALLED_CLIENT_COUNT) {
                SocketChannel client = SocketChannel.open();
                clients.add(client);
                client.setOption(StandardSocketOptions.SO_RCVBUF, 4096);
                client.connect(new InetSocketAddress(NodeAddress.LOOPBACK_HOST, fixture.getPort()));
                client.configureBlocking(false);
            }
            sendUntilBlocked(clients, request);

            for (String probe : List.of("GET /health", "GET /v1/builds", QUERY)) {
                assertThat(fixture.sendRequest(probe, "").statusCode()).isEqualTo(200);
            }
        } finally {
            clients.forEach(IO::close);
        }
    }

    @Test
    void refusedClientsThatStopSendingHoldNoThreads() throws Exception {
        List<Socket> clients = new ArrayList<>();
        try (var fixture = new ApiFixture(null, new ApiLimits(1, 1, 1, 1, SHORT_LAG))) {
            while (clients.size() < STALLED_CLIENT_COUNT) {
                clients.add(sendHeaders(fixture, "PUT /unknown HTTP/1.1", 1));
                assertThat(clients.getLast().getInputStream().read()).isEqualTo('H');
            }

            clients.getLast()
                    .getOutputStream()
                    .write("xGET /health HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                            .getBytes(StandardCharsets.US_ASCII));

            assertThat(clients.getLast().getInputStream())
                    .asString(StandardCharsets.US_ASCII)
                    .endsWith("up\n");
        } finally {
            clients.forEach(IO::close);
        }
    }

    /** Repeats {@code request} on each client until the server has read from none of them for a second. */
    private static void sendUntilBlocked(List<SocketChannel> clients, ByteBuffer request) throws IOException {
        try (Selector selector = Selector.open()) {
            for (SocketChannel client : clients) {
                client.register(selector, SelectionKey.OP_WRITE, request.duplicate());
            }
            while (selector.select(1000) > 0) {
                for (SelectionKey key : selector.selectedKeys()) {
                    ByteBuffer buffer = (ByteBuffer) key.attachment();
                    ((SocketChannel) key.channel()).write(buffer.hasRemaining() ? buffer : buffer.rewind());
                }
                selector.selectedKeys().clear();
            }
        }
    }

    private static Answer createFailingAnswer(int failingIndex) {
        List<String> labels = new AbstractList<>() {
            @Override
            public String get(int index) {
                if (index == failingIndex) {
                    throw new ApiException(ErrorCode.UNAVAILABLE, "injected failure");
                }
                return "label";
            }

            @Override
            public int size() {
                return Integer.MAX_VALUE;
            }
        };
        return new Answer(1, new long[0], null, labels, null, 0, null, null, null, null);
    }

    private static Socket sendHeaders(ApiFixture fixture, String requestLine, int contentLength) throws IOException {
        var socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort());
        socket.getOutputStream()
                .write((requestLine + "\r\nHost: localhost\r\nContent-Length: " + contentLength + "\r\n\r\n")
                        .getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    private static long sumReservedBytes(ApiFixture fixture) {
        return fixture.monitors.memory().listUsage().stream()
                .mapToLong(MemoryBudget.Usage::reservedBytes)
                .sum();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
