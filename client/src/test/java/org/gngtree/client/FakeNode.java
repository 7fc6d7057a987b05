package org.gngtree.client;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.gngtree.api.ApiHeaders;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Problem;
import org.jspecify.annotations.Nullable;

/** A loopback HTTP server that answers liveness probes by itself, and records and delegates all other requests. */
final class FakeNode implements AutoCloseable {
    /** On 127.0.0.1, a concurrent test can take the port of a closed node. Only Linux has other loopback addresses. */
    private static final String HOST = System.getProperty("os.name").equals("Linux") ? "127.0.7.1" : "127.0.0.1";

    private final HttpServer server;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Request> probes = new LinkedBlockingQueue<>();
    private final Handler handler;
    private volatile boolean paused;
    private volatile boolean congested;
    private volatile @Nullable Boolean reportedActivity;

    /** {@code line} is the method and the undecoded target. */
    record Request(String line, Headers headers, byte[] body) {}

    record Reply(int status, String body) {
        static Reply createSuccess(Object value) {
            return new Reply(200, ApiJson.MAPPER.writeValueAsString(value));
        }

        static Reply createError(ErrorCode code, String detail) {
            String name = code.name().toLowerCase(Locale.ROOT);
            return new Reply(
                    code.getHttpStatus(),
                    ApiJson.MAPPER.writeValueAsString(
                            new Problem("about:blank", name, code.getHttpStatus(), detail, name)));
        }
    }

    interface Handler {
        Reply handleRequest(Request request) throws InterruptedException;
    }

    FakeNode(Handler handler) throws IOException {
        this.handler = handler;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getByName(HOST), 0), 0);
        server.setExecutor(executor);
        server.createContext("/", this::handleExchange);
        server.start();
    }

    String getEndpoint() {
        return "http://" + HOST + ":" + server.getAddress().getPort();
    }

    List<Request> getRequests() {
        return requests;
    }

    Request awaitProbe() throws InterruptedException {
        return probes.take();
    }

    /** From now on, accepts requests and never answers, as the kernel of a stopped process does. */
    void pauseReplies() {
        paused = true;
    }

    /** From now on, reads the first 16 MiB of a body in 4 s and never answers probes, as behind a saturated link. */
    void simulateCongestion() {
        congested = true;
    }

    /** From now on, tells a probe that asks whether its request is being served. */
    void reportActivity(boolean isActive) {
        reportedActivity = isActive;
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private byte[] readBody(InputStream input) throws IOException, InterruptedException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (int step = 0; congested && step < 64; step++) {
            body.write(input.readNBytes(256 << 10));
            Thread.sleep(63);
        }
        input.transferTo(body);
        return body.toByteArray();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            Request request = new Request(
                    exchange.getRequestMethod() + " " + exchange.getRequestURI(),
                    exchange.getRequestHeaders(),
                    readBody(exchange.getRequestBody()));
            boolean probe = request.line().equals("GET /v1/node");
            if (!probe) {
                requests.add(request);
            } else {
                probes.add(request);
            }
            if (paused || (congested && probe)) {
                Thread.sleep(Long.MAX_VALUE);
            }
            Reply reply = probe ? new Reply(200, "{}") : handler.handleRequest(request);
            if (reportedActivity != null && request.headers().containsKey(ApiHeaders.PROBED_REQUEST_ID)) {
                exchange.getResponseHeaders().add(ApiHeaders.REQUEST_ACTIVE, String.valueOf(reportedActivity));
            }
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
