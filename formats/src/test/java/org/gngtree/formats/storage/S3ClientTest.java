package org.gngtree.formats.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class S3ClientTest {
    @Test
    void repeatsThrottledRequestsButNotRefusedOnes() throws IOException {
        Queue<Integer> statuses = new ConcurrentLinkedQueue<>(List.of(429, 503, 200, 403, 200));
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(statuses.remove(), -1);
            }
        });
        server.start();
        try {
            URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            S3Client client = new S3Client(new S3Access(endpoint, "region", "the-id", "the-secret"));

            client.describeObject("s3://bucket/a.csv");
            assertThatThrownBy(() -> client.describeObject("s3://bucket/a.csv")).hasMessageContaining("status 403");
            assertThat(statuses).containsExactly(200);
        } finally {
            server.stop(0);
        }
    }
}
