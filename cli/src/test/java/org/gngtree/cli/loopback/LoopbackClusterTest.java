package org.gngtree.cli.loopback;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.gngtree.api.ApiJson;
import org.gngtree.api.NodeRole;
import org.gngtree.api.NodeStatus;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.NodeConfiguration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopbackClusterTest {
    @TempDir
    Path directory;

    /** A shell with the arguments of a node stands in for its process, and a server that replies late for its port. */
    @ParameterizedTest
    @CsvSource({"'while :; do :; done', 4, READY", "read line, 25, UNRESPONSIVE"})
    void waitsForALateReplyOnlyWhileTheProcessRuns(String script, int delaySeconds, LoopbackStatus.State expectedState)
            throws IOException, InterruptedException {
        new ClusterShape(1, 1, 1, FreePorts.findFreeRange(2 * NodeAddress.PORT_COUNT)).writeConfiguration(directory);
        NodeConfiguration worker =
                LoopbackCluster.readConfiguration(directory).nodes().getLast();
        Path dataDirectory = new NodeProcess(directory.toRealPath(), worker).getDataDirectory();
        HttpServer server = HttpServer.create(new InetSocketAddress(worker.host(), worker.port()), 0);
        server.createContext("/", exchange -> sendStatus(exchange, Duration.ofSeconds(delaySeconds)));
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        Process process =
                new ProcessBuilder("/bin/sh", "-c", script, "sh", "--data-directory", dataDirectory.toString()).start();
        try (LoopbackCluster cluster = LoopbackCluster.open(directory)) {
            assertThat(cluster.getStatus().nodes().getLast().state()).isEqualTo(expectedState);
        } finally {
            process.destroyForcibly().waitFor();
            server.stop(0);
        }
    }

    private static void sendStatus(HttpExchange exchange, Duration delay) throws IOException {
        try (exchange) {
            Thread.sleep(delay);
            exchange.sendResponseHeaders(200, 0);
            ApiJson.MAPPER.writeValue(
                    exchange.getResponseBody(),
                    new NodeStatus("worker-0", NodeRole.WORKER, true, false, false, 1, 1, "scalar", "0"));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
