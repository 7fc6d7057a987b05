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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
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
    private volatile CountDownLatch pendingAdoptions = new CountDownLatch(0);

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

    /** No server replies before all have received their adoption. */
    @Test
    void callsAllWorkersAtOnce() throws IOException {
        List<NodeConfiguration> nodes = new ArrayList<>(List.of(
                startNode(new NodeCluster("coordinator-0", NodeRole.COORDINATOR, RESTORED_ID, CONFIGURED_ID, true))));
        for (int index = 0; index < 100; index++) {
            nodes.add(startNode(
                    new NodeCluster("worker-" + index, NodeRole.WORKER, CONFIGURED_ID, CONFIGURED_ID, false)));
        }
        pendingAdoptions = new CountDownLatch(nodes.size());

        runAdoption(nodes).assertSuccess();

        assertThat(adoptedNames).hasSize(101);
    }

    private CommandResult runAdoption(UUID coordinatorConfiguredId) throws IOException {
        return runAdoption(List.of(
                startNode(new NodeCluster(
                        "coordinator-0", NodeRole.COORDINATOR, RESTORED_ID, coordinatorConfiguredId, true)),
                startNode(new NodeCluster("worker-0", NodeRole.WORKER, CONFIGURED_ID, CONFIGURED_ID, false))));
    }

    private CommandResult runAdoption(List<NodeConfiguration> nodes) throws IOException {
        new ClusterConfiguration(1, CONFIGURED_ID, null, null, null, nodes).write(directory);
        return CommandResult.runInProcess("adopt", RESTORED_ID, "--configuration", directory);
    }

    private NodeConfiguration startNode(NodeCluster state) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", FreePorts.findFreeRange(3)), 0);
        servers.add(server);
        server.createContext("/v1/node/cluster", exchange -> {
            try (exchange) {
                if (exchange.getRequestMethod().equals("PUT")) {
                    // The command repeats a request whose server answers no liveness probe meanwhile.
                    if (!adoptedNames.contains(state.name())) {
                        adoptedNames.add(state.name());
                        pendingAdoptions.countDown();
                    }
                    exchange.sendResponseHeaders(pendingAdoptions.await(1, TimeUnit.MINUTES) ? 204 : 409, -1);
                } else {
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(ApiJson.MAPPER.writeValueAsBytes(state));
                }
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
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
