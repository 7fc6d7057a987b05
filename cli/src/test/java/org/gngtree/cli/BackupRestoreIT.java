package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.server.DataDirectory;
import org.gngtree.server.config.ClusterConfiguration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows the manual's backup, test restore and restore on one cluster of three coordinators and two workers. */
class BackupRestoreIT {
    private static final String LONG_RETRY = "--retry-timeout=120";

    @TempDir
    Path directory;

    private Launcher launcher;
    private RecoverySteps original;
    private Path backup;

    @AfterEach
    void stopClusters() throws Exception {
        for (String name : List.of("original", "copy")) {
            launcher.runCommand("cluster", "stop", "--directory", directory.resolve(name));
        }
    }

    @Test
    @Timeout(900)
    void backupIsRestoredBesideTheOriginalAndThenInItsPlace() throws Exception {
        launcher = Launcher.create(directory);
        original = new RecoverySteps(launcher, directory.resolve("original"));
        backup = directory.resolve("catalog.backup");
        runClusterCommand(original, "start", FreePorts.createPortOption(), "--coordinators=3", "--workers=2");
        appendAndBuild("worker-0");
        runApiCommand("worker-0", "backup", backup);
        appendAndBuild("worker-0");

        checkRefusedRestores();
        restoreWithConfigurationOfOriginal();
        restoreCopyOnAddressesOfOriginal();
        restoreInPlaceOfOriginal();
        replaceDisksAfterRestore();
    }

    private void checkRefusedRestores() throws Exception {
        killNodes("coordinator-2");
        original.runNodeCommand("coordinator-2", "--restore", backup).assertFailure("needs an empty data directory");
        byte[] bytes = Files.readAllBytes(backup);
        Path truncated = Files.write(directory.resolve("truncated"), Arrays.copyOf(bytes, bytes.length - 1));
        original.runNodeCommand("coordinator-2", "--restore", truncated).assertFailure("corrupt or truncated");
    }

    private void restoreWithConfigurationOfOriginal() throws Exception {
        moveAside("coordinator-2");
        JsonNode recovery =
                original.runNodeCommand("coordinator-2", "--restore", backup).parseJson();
        original.startProcesses();
        assertVerifiedRowCount("worker-0", 200);

        original.adoptCluster(recovery, LONG_RETRY).assertFailure("no node was changed", "hears the leader");

        assertVerifiedRowCount("worker-0", 200);
    }

    /** The copy takes the addresses of coordinator-2 and worker-1, which the original still calls. */
    private void restoreCopyOnAddressesOfOriginal() throws Exception {
        killNodes("coordinator-2", "worker-1");
        var copy = new RecoverySteps(launcher, directory.resolve("copy"));
        CommandResult.runInProcess("init", "--directory", copy.directory(), "--copy-of", original.directory())
                .assertSuccess();
        ClusterConfiguration full = ClusterConfiguration.read(copy.directory());
        new ClusterConfiguration(
                        full.formatVersion(),
                        full.clusterId(),
                        null,
                        null,
                        null,
                        List.of(full.getNode("coordinator-2"), full.getNode("worker-1")))
                .write(copy.directory());
        JsonNode recovery =
                copy.runNodeCommand("coordinator-2", "--restore", backup).parseJson();
        Path source = original.getDataDirectory("worker-1");
        for (Path path : DurableFiles.listTree(source)) {
            Files.copy(path, copy.getDataDirectory("worker-1").resolve(source.relativize(path)));
        }
        copy.runNodeCommand("worker-1", "--adopt", recovery.get("cluster_id").asString())
                .assertSuccess();
        runClusterCommand(copy, "start");

        assertVerifiedRowCount("worker-1", 100);
        runApiCommand("worker-1", "dataset", "delete", "prints");

        assertVerifiedRowCount("worker-0", 200);
        runClusterCommand(copy, "stop");
    }

    /** Worker-0 keeps running throughout, and worker-1 and two coordinators miss the first adoption. */
    private void restoreInPlaceOfOriginal() throws Exception {
        killNodes("coordinator-0", "coordinator-1");
        moveAside("coordinator-0");
        JsonNode recovery =
                original.runNodeCommand("coordinator-0", "--restore", backup).parseJson();
        original.startProcesses();
        awaitNode("coordinator-0");
        killNodes("worker-1");

        CommandResult adoption = original.adoptCluster(recovery, "--retry-timeout=1");
        assertThat(adoption.exitStatus()).isOne();
        assertThat(adoption.err()).contains("has missed coordinator-1, coordinator-2, worker-1;");

        killNodes("coordinator-1", "coordinator-2");
        moveAside("coordinator-1", "coordinator-2");
        original.startProcesses();
        assertThat(original.adoptCluster(recovery, LONG_RETRY)
                        .parseJson()
                        .get("adopted_count")
                        .asInt())
                .isEqualTo(5);
        runApiCommand("worker-0", "node", "add", "coordinator-1");
        runApiCommand("worker-0", "node", "add", "coordinator-2");

        JsonNode status = runApiCommand("worker-0", "node", "list");
        assertThat(status.get("cluster_id")).isEqualTo(recovery.get("cluster_id"));
        assertThat(status.get("voters")).hasSize(3);
        assertVerifiedRowCount("worker-0", 100);
        assertThat(appendAndBuild("worker-1"))
                .isGreaterThan(recovery.get("id_floor").asLong());
    }

    private void replaceDisksAfterRestore() throws Exception {
        runClusterCommand(original, "stop");
        moveAside("coordinator-0", "worker-0");

        runClusterCommand(original, "start");

        assertThat(runApiCommand("worker-0", "dataset", "files", "prints").findValues("id"))
                .hasSize(2);
    }

    private void awaitNode(String name) throws Exception {
        while (CommandResult.runInProcess("node", "status", "--endpoint", getEndpoint(name))
                        .exitStatus()
                != 0) {
            Thread.sleep(100);
        }
    }

    private String getEndpoint(String name) throws IOException {
        ClusterConfiguration configuration = ClusterConfiguration.read(original.directory());
        return configuration.getEndpoint(configuration.getNode(name));
    }

    private void moveAside(String... names) throws IOException {
        for (String name : names) {
            Files.move(
                    original.getDataDirectory(name),
                    Files.createTempDirectory(directory, "former").resolve(name));
        }
    }

    private void killNodes(String... names) throws Exception {
        for (JsonNode node : runClusterCommand(original, "status").get("nodes")) {
            String name = node.get("name").asString();
            if (List.of(names).contains(name)) {
                ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly();
                while (DataDirectory.isInUse(original.getDataDirectory(name))) {
                    Thread.sleep(20);
                }
            }
        }
    }

    /** Returns the number of the new version. */
    private long appendAndBuild(String nodeName) throws IOException {
        runApiCommand(nodeName, "dataset", "generate", "prints", "--count=100", "--dimension=2");
        return runApiCommand(nodeName, "build", "submit", "prints", "--wait")
                .get("version")
                .asLong();
    }

    private void assertVerifiedRowCount(String nodeName, int expectedRowCount) throws IOException {
        assertThat(runApiCommand(nodeName, "verify", "prints").get("row_count").asInt())
                .isEqualTo(expectedRowCount);
    }

    private JsonNode runClusterCommand(RecoverySteps cluster, String subcommand, String... options) throws Exception {
        return launcher.runCommand(Stream.concat(
                                Stream.of("cluster", subcommand, "--directory", cluster.directory(), "--json"),
                                Stream.of(options))
                        .toArray())
                .parseJson();
    }

    private JsonNode runApiCommand(String nodeName, Object... command) throws IOException {
        return CommandResult.runInProcess(Stream.concat(
                                Stream.of(command),
                                Stream.of("--json", "--endpoint", getEndpoint(nodeName), LONG_RETRY))
                        .toArray())
                .parseJson();
    }
}
