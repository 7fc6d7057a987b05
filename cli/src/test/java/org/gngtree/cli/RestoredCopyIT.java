package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.NodeConfiguration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Restores a backup on other ports while the original cluster runs, whose addresses the restored catalog lists. */
class RestoredCopyIT {
    @TempDir
    Path directory;

    @AfterEach
    void stopClusters() throws Exception {
        for (String name : List.of("original", "copy")) {
            Launcher.create(directory).runCommand("cluster", "stop", "--directory", directory.resolve(name));
        }
    }

    /** {@code init --replace} raises the generation, and an edit of the addresses by hand does not. */
    @ParameterizedTest(name = "generation {0}")
    @NullSource
    @ValueSource(longs = 1)
    void copyAndOriginalDoNotAffectEachOther(@Nullable Long generation) throws Exception {
        Path original = directory.resolve("original");
        Path copy = directory.resolve("copy");
        appendRows(
                runClusterCommand("start", original, FreePorts.createPortOption(), "--coordinators=3", "--workers=1"));
        runClusterCommand("stop", original);
        assertThat(new ProcessBuilder("cp", "-a", original.toString(), copy.toString())
                        .start()
                        .waitFor())
                .isZero();
        JsonNode originalStatus = runClusterCommand("start", original);
        // The worker of the copy knows the leader of the original only from its catalog.
        String leader =
                runApiCommand(originalStatus, "node", "list").get("leader").asString();
        String recovered = leader.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
        moveNodes(copy, List.of(recovered, "worker-0"), generation);
        var steps = new RecoverySteps(Launcher.create(directory), copy);
        JsonNode recovery = steps.runNodeCommand(recovered, "--force-recovery").parseJson();
        steps.startProcesses();
        steps.adoptCluster(recovery, "--retry-timeout=120").assertSuccess();
        JsonNode copyStatus = runClusterCommand("start", copy);
        appendRows(copyStatus);

        ProcessHandle.of(copyStatus.at("/nodes/0/pid").asLong()).orElseThrow().destroyForcibly();

        Instant deadline = Instant.now().plusSeconds(90);
        while (Files.readAllLines(original.resolve("logs").resolve(leader + ".log")).stream()
                .noneMatch(
                        line -> line.contains("refusing a connection: worker-0") || line.contains("stops leading"))) {
            assertThat(Instant.now()).as("the time of the copy's first call").isBefore(deadline);
            Thread.sleep(100);
        }
        assertThat(runApiCommand(originalStatus, "dataset", "files", "prints").findValues("id"))
                .hasSize(1);
        appendRows(originalStatus);
    }

    /** Lists only {@code names} in the configuration of {@code cluster}, with new ports. */
    private static void moveNodes(Path cluster, List<String> names, @Nullable Long generation) throws IOException {
        ClusterConfiguration configuration = ClusterConfiguration.read(cluster);
        int firstPort = FreePorts.findFreeRange(names.size() * NodeAddress.PORT_COUNT);
        List<NodeConfiguration> nodes = new ArrayList<>();
        for (String name : names) {
            NodeConfiguration node = configuration.getNode(name);
            int port = firstPort + nodes.size() * NodeAddress.PORT_COUNT;
            nodes.add(new NodeConfiguration(name, node.role(), node.zone(), node.host(), port, generation));
        }
        new ClusterConfiguration(
                        configuration.formatVersion(),
                        configuration.clusterId(),
                        configuration.repairDelaySeconds(),
                        configuration.scrubIntervalSeconds(),
                        configuration.security(),
                        nodes)
                .write(cluster);
    }

    private JsonNode runClusterCommand(String subcommand, Path cluster, String... options) throws Exception {
        List<Object> arguments = new ArrayList<>(List.of("cluster", subcommand, "--directory", cluster, "--json"));
        arguments.addAll(List.of(options));
        return Launcher.create(directory).runCommand(arguments.toArray()).parseJson();
    }

    private static void appendRows(JsonNode clusterStatus) {
        runApiCommand(clusterStatus, "dataset", "generate", "prints", "--count=10", "--dimension=2");
    }

    private static JsonNode runApiCommand(JsonNode clusterStatus, String... command) {
        List<String> arguments = new ArrayList<>(List.of(command));
        arguments.addAll(
                List.of("--json", "--endpoint", clusterStatus.at("/endpoints/0").asString()));
        return CommandResult.runInProcess(arguments.toArray()).parseJson();
    }
}
