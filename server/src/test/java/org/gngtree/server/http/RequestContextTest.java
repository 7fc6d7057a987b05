package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.api.ApiHeaders;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What an operation, and a probe of its client, can learn about a running request. */
@Timeout(60)
class RequestContextTest {
    private final CompletableFuture<RequestContext> arrival = new CompletableFuture<>();
    private final CompletableFuture<Void> release = new CompletableFuture<>();

    @AutoClose
    private final ApiFixture fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS);

    RequestContextTest() throws Exception {}

    @Test
    void operationNoticesThatItsClientHasDisconnected() throws IOException {
        AtomicBoolean wasConnected = new AtomicBoolean();
        fixture.onCall = _ -> {
            RequestContext context = RequestContext.getCurrent();
            wasConnected.set(context.isClientConnected().getAsBoolean());
            arrival.complete(context);
            while (context.isClientConnected().getAsBoolean()) {
                Thread.yield();
            }
            release.complete(null);
        };
        try (Socket socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            socket.getOutputStream()
                    .write("DELETE /v1/datasets/d HTTP/1.1\r\nHost: localhost\r\nGngtree-Request-Id: call\r\n\r\n"
                            .getBytes(StandardCharsets.US_ASCII));
            assertThat(arrival.join().requestId()).isEqualTo("call");
        }

        release.join();
        assertThat(wasConnected).isTrue();
    }

    @Test
    void pipelinedRequestDoesNotHideTheClose() throws IOException {
        CompletableFuture<Boolean> isConnected = new CompletableFuture<>();
        fixture.onCall = _ -> {
            arrival.complete(RequestContext.getCurrent());
            release.join();
            isConnected.complete(RequestContext.getCurrent().isClientConnected().getAsBoolean());
        };
        try (Socket socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            socket.getOutputStream()
                    .write("DELETE /v1/datasets/d HTTP/1.1\r\nHost: localhost\r\n\r\n"
                            .getBytes(StandardCharsets.US_ASCII));
            arrival.join();
            socket.getOutputStream()
                    .write(("POST /v1/datasets/d/query HTTP/1.1\r\nContent-Length: 10000\r\n\r\n" + " ".repeat(10_000))
                            .getBytes(StandardCharsets.US_ASCII));
            // With a linger time, the close returns once the peer has acknowledged it.
            socket.setSoLinger(true, 30);
        }
        release.complete(null);

        assertThat(isConnected.join()).isFalse();
    }

    @Test
    void checkOfTheConnectionDoesNotMistakeALateEmptyBodyForTheNextRequest() throws IOException {
        fixture.onCall = _ -> RequestContext.getCurrent().checkClientConnected();
        try (Socket socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            socket.setTcpNoDelay(true);
            socket.getOutputStream()
                    .write(
                            "DELETE /v1/datasets/d HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"
                                    .getBytes(StandardCharsets.US_ASCII));
            var reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
            assertThat(reply.readLine()).isEqualTo("HTTP/1.1 100 Continue");
            assertThat(reply.readLine()).isEmpty();
            socket.getOutputStream().write("{}".getBytes(StandardCharsets.US_ASCII));

            assertThat(reply.lines().takeWhile(line -> !line.isEmpty()).toList())
                    .contains("HTTP/1.1 204 No Content")
                    .doesNotContain("Connection: close");
        }
    }

    @Test
    void checkAfterTheResponseDoesNotReadTheConnection() throws IOException {
        fixture.onCall = _ -> arrival.complete(RequestContext.getCurrent());
        try (Socket socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            socket.getOutputStream()
                    .write("DELETE /v1/datasets/d HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                            .getBytes(StandardCharsets.US_ASCII));
            socket.getInputStream().readAllBytes();
            socket.setSoLinger(true, 30);
        }

        assertThat(arrival.join().isClientConnected().getAsBoolean()).isTrue();
    }

    @Test
    void probeReportsWhetherARequestIsBeingServed() {
        fixture.onCall = method -> {
            if (method.equals("verifyVersion")) {
                arrival.complete(RequestContext.getCurrent());
                release.join();
            }
        };
        CompletableFuture<HttpResponse<String>> response = fixture.startRequest(
                "POST /v1/datasets/d/verify", HttpRequest.BodyPublishers.noBody(), ApiHeaders.REQUEST_ID, "call");
        arrival.join();

        assertThat(probeRequest("call")).isEqualTo("true");
        assertThat(probeRequest("served-elsewhere")).isEqualTo("unknown");
        release.complete(null);
        response.join();
        while (probeRequest("call").equals("true")) {
            Thread.yield();
        }
        assertThat(probeRequest("call")).isEqualTo("false");
    }

    @Test
    void requestThatIsOlderThanTheNodeIsNotBeingServed() {
        for (String ageMillis : new String[] {"0", "86400000"}) {
            assertThat(fixture.sendRequest(
                                    "GET /v1/node",
                                    "",
                                    ApiHeaders.PROBED_REQUEST_ID,
                                    "call",
                                    ApiHeaders.PROBED_REQUEST_AGE,
                                    ageMillis)
                            .headers()
                            .firstValue(ApiHeaders.REQUEST_ACTIVE)
                            .orElse("unknown"))
                    .isEqualTo(ageMillis.equals("0") ? "unknown" : "false");
        }
    }

    private String probeRequest(String requestId) {
        return fixture.sendRequest("GET /v1/node", "", ApiHeaders.PROBED_REQUEST_ID, requestId)
                .headers()
                .firstValue(ApiHeaders.REQUEST_ACTIVE)
                .orElse("unknown");
    }
}
