package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.gngtree.api.ApiJson;
import org.gngtree.api.NodeCluster;
import org.gngtree.api.NodeRole;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.NodeConfiguration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code adopt} against HTTP servers that report a fixed {@link NodeCluster} and accept every adoption. */
class AdoptCommandTest {
    private static final UUID CONFIGURED_ID = new UUID(0, 1);
    private static final UUID RESTORED_ID = new UUID(0, 2);
    private static final UUID TEST_CONFIGURED_ID = new UUID(0, 3);

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> adoptedNames = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void workerAdoptsTheClusterOfItsCoordinator() throws IOException {
        runAdoption(CONFIGURED_ID).assertSuccess();

        assertThat(adoptedNames).containsExactlyInAnyOrder("coordinator-0", "worker-0");
    }

    @Test
    void workerDoesNotAdoptTheClusterOfACoordinatorWithAnotherConfiguration() throws IOException {
        CommandResult result = runAdoption(TEST_CONFIGURED_ID);

        assertThat(adoptedNames).isEmpty();
        result.assertFailure("no node was changed", "coordinator-0 has another cluster.json");
    }

    private CommandResult runAdoption(UUID coordinatorConfiguredId) throws IOException {
        List<NodeConfiguration> nodes = List.of(
                startNode(new NodeCluster(
                        "coordinator-0", NodeRole.COORDINATOR, RESTORED_ID, coordinatorConfiguredId, true)),
                startNode(new NodeCluster("worker-0", NodeRole.WORKER, CONFIGURED_ID, CONFIGURED_ID, false)));
        new ClusterConfiguration(1, CONFIGURED_ID, null, null, null, nodes).write(directory);
        return CommandResult.runInProcess("adopt", RESTORED_ID, "--configuration", directory);
    }

    private NodeConfiguration startNode(NodeCluster state) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", FreePorts.findFreeRange(3)), 0);
        servers.add(server);
        server.createContext("/v1/node/cluster", exchange -> {
            try (exchange) {
                if (exchange.getRequestMethod().equals("PUT")) {
                    adoptedNames.add(state.name());
                    exchange.sendResponseHeaders(204, -1);
                } else {
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(ApiJson.MAPPER.writeValueAsBytes(state));
                }
            }
        });
        server.start();
        return new NodeConfiguration(
                state.name(),
                state.role(),
                "a",
                "127.0.0.1",
                server.getAddress().getPort(),
                null);
    }
}
