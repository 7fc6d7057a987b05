package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection serves the next request, unless the previous response has announced its end. */
@Timeout(value = 50, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionReuseTest {
    private static final String CLOSE_HEADER = "Connection: close";
    private static final String LENGTH_PREFIX = "Content-Length: ";

    @ParameterizedTest
    @ValueSource(strings = {"GET /v1/node", "GET /v1/openapi.json", "POST /v1/unknown"})
    void bodyThatArrivesAfterTheResponseKeepsTheConnection(String requestLine) throws Exception {
        try (var fixture = new ApiFixture(null, ApiLimits.DEFAULT);
                var socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            BufferedReader reader = openReader(socket);
            // The body races with the end of the request, so one exchange could pass by chance.
            for (int index = 0; index < 20; index++) {
                sendHeaders(socket, requestLine, 2);
                assertThat(readResponse(reader)).doesNotContain(CLOSE_HEADER);
                socket.getOutputStream().write(new byte[] {'{', '}'});
            }
        }
    }

    @Test
    void refusalOfAMalformedRequestAnnouncesTheClose() throws Exception {
        assertThat(readFirstResponse("GET /v1/%zz", 0)).contains(CLOSE_HEADER);
    }

    @Test
    void refusalOfABodyThatIsTooLargeToDiscardAnnouncesTheClose() throws Exception {
        assertThat(readFirstResponse("POST /v1/unknown", 1 << 30)).contains(CLOSE_HEADER);
    }

    private static List<String> readFirstResponse(String requestLine, int contentLength) throws Exception {
        try (var fixture = new ApiFixture(null, ApiLimits.DEFAULT);
                var socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            sendHeaders(socket, requestLine, contentLength);
            return readResponse(openReader(socket));
        }
    }

    private static void sendHeaders(Socket socket, String requestLine, int contentLength) throws IOException {
        socket.getOutputStream()
                .write((requestLine + " HTTP/1.1\r\nHost: localhost\r\n" + LENGTH_PREFIX + contentLength + "\r\n\r\n")
                        .getBytes(StandardCharsets.US_ASCII));
    }

    private static BufferedReader openReader(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
    }

    /** Returns the status line and the headers, and skips the body. */
    private static List<String> readResponse(BufferedReader reader) throws IOException {
        List<String> lines = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
        assertThat(lines).as("the response").isNotEmpty();
        long length = lines.stream()
                .filter(line -> line.startsWith(LENGTH_PREFIX))
                .mapToLong(line -> Long.parseLong(line.substring(LENGTH_PREFIX.length())))
                .sum();
        assertThat(reader.skip(length)).as("the length of the body").isEqualTo(length);
        return lines;
    }
}
