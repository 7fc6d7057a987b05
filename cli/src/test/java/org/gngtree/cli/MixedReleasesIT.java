package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.NodeConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Stops a worker of a real cluster, and connects in its name with the bytes that releases 0.1.0 and 0.2.0 send. */
class MixedReleasesIT {
    private static final int INTERACTIVE_TRAFFIC_CODE = 0xA1;
    private static final int HELLO_TYPE = 0;
    private static final int REFUSAL_TYPE = 1;

    @TempDir
    Path directory;

    @Test
    void refusesAnOldWorkerByNameAndShowsEachRelease() throws Exception {
        Launcher launcher = Launcher.create(directory);
        String release = launcher.runCommand("--version").out().strip().replace("gngtree ", "");
        Path cluster = directory.resolve("cluster");
        try {
            JsonNode status = launcher.startCluster(1, 2);
            String endpoint = status.at("/endpoints/0").asString();
            ProcessHandle.of(status.at("/nodes/2/pid").asLong()).orElseThrow().destroyForcibly();

            // The nodes are listed by name: coordinator-0, worker-0, worker-1.
            JsonNode nodes;
            Instant deadline = Instant.now().plusSeconds(60);
            do {
                assertThat(Instant.now()).isBefore(deadline);
                for (int attempt = 0; attempt < 5; attempt++) {
                    assertThat(connectAsOldWorker(ClusterConfiguration.read(cluster)))
                            .containsSubsequence("worker-1", "0.2.0 or older", "coordinator-0", release);
                }
                Thread.sleep(200);
                nodes = fetchJson("list", endpoint).get("nodes");
            } while (nodes.at("/2/alive").asBoolean());

            assertThat(nodes.findValuesAsString("release")).containsExactly(release, release, "0.2.0 or older");
            assertThat(fetchJson("status", endpoint).get("release").asString()).isEqualTo(release);
            assertThat(Files.readAllLines(cluster.resolve("logs/coordinator-0.log")))
                    .filteredOn(line -> line.contains("0.2.0 or older"))
                    .singleElement()
                    .asString()
                    .contains("WARN", "worker-1");
        } finally {
            launcher.runCommand("cluster", "stop", "--directory", cluster);
        }
    }

    private static JsonNode fetchJson(String nodeCommand, String endpoint) {
        return CommandResult.runInProcess("node", nodeCommand, "--json", "--endpoint", endpoint)
                .parseJson();
    }

    /** Returns the reason with which the coordinator refuses the last worker. */
    private static String connectAsOldWorker(ClusterConfiguration configuration) throws IOException {
        NodeConfiguration coordinator = configuration.nodes().getFirst();
        String protocolId = "protocol 1, cluster " + configuration.clusterId();
        String workerAddress = configuration.nodes().getLast().getTransportAddress();
        int port = Integer.parseInt(coordinator.getTransportAddress().replaceFirst(".*:", ""));
        try (Socket socket = new Socket(coordinator.host(), port)) {
            socket.setSoTimeout(30_000);
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeByte(INTERACTIVE_TRAFFIC_CODE);
            output.writeByte(HELLO_TYPE);
            output.writeByte(protocolId.length());
            output.writeInt(workerAddress.length());
            output.writeLong(0);
            output.writeBytes(protocolId + workerAddress);

            DataInputStream input = new DataInputStream(socket.getInputStream());
            assertThat(input.read()).isEqualTo(REFUSAL_TYPE);
            int nameLength = input.read();
            int payloadLength = input.readInt();
            input.skipNBytes((long) Long.BYTES + nameLength);
            return new String(input.readNBytes(payloadLength), StandardCharsets.UTF_8);
        }
    }
}
