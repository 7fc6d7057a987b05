package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.Waiting.waitUntil;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs one of two workers with several data directories, of which one fails, is omitted, and returns. */
class DataDirectoriesIT {
    private final List<Process> processes = new ArrayList<>();
    private final int firstPort = FreePorts.findFreeRange(3 * NodeAddress.PORT_COUNT);

    @TempDir
    Path root;

    @AfterEach
    void stopNodes() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void workerRefetchesTheFilesOfAFailedDirectory() throws Exception {
        CommandResult.runInProcess(
                        "init",
                        "--directory",
                        root.resolve("configuration"),
                        "--coordinator",
                        getAddress(0),
                        "--worker",
                        getAddress(1),
                        "--worker",
                        getAddress(2))
                .assertSuccess();
        startNode("coordinator", 0, "coordinator");
        startNode("worker", 1, "peer");
        Process worker = startNode("worker", 0, "a", "b", "c");
        waitUntil("all nodes are alive", this::areAllNodesAlive);
        runCommand("dataset", "generate", "rows", "--count=400000", "--dimension=16");
        runCommand("build", "submit", "rows", "--wait");
        SortedSet<String> replicaNames = listReplicas("peer");
        assertThat(listReplicas("a", "b", "c")).isEqualTo(replicaNames);
        assertThat(Stream.of("a", "b", "c").map(this::listReplicas)).noneMatch(SortedSet::isEmpty);

        // Unlike a change of permissions, this also fails the operations of root.
        Files.move(root.resolve("b/blobs"), root.resolve("unmounted"));
        waitUntil(
                "the worker reports no usable space",
                () -> runCommand("node", "list")
                        .get("nodes")
                        .valueStream()
                        .anyMatch(node -> node.get("name").asString().equals("worker-0")
                                && node.get("usable_disk_bytes").asLong() == 0));

        worker.destroyForcibly().waitFor();
        worker = startNode("worker", 0, "c", "a");
        waitUntil("the worker has all files", () -> listReplicas("a", "c").equals(replicaNames));
        requireValidVersion();

        worker.destroyForcibly().waitFor();
        Files.move(root.resolve("unmounted"), root.resolve("b/blobs"));
        startNode("worker", 0, "a", "b", "c");
        runCommand("build", "submit", "rows", "--wait");
        requireValidVersion();
    }

    @Test
    void coordinatorRefusesSeveralDirectories() {
        CommandResult.runInProcess(
                        "init", "--directory", root, "--coordinator", getAddress(0), "--worker", getAddress(1))
                .assertSuccess();

        CommandResult.runInProcess(
                        "coordinator",
                        "--configuration",
                        root,
                        "--name=coordinator-0",
                        "--data-directory",
                        root.resolve("a"),
                        "--data-directory",
                        root.resolve("b"))
                .assertFailure("a coordinator takes one --data-directory");
    }

    private boolean areAllNodesAlive() {
        return IntStream.range(0, 3).allMatch(index -> {
            CommandResult result =
                    CommandResult.runInProcess("node", "list", "--json", "--endpoint", "http://" + getAddress(index));
            return result.exitStatus() == 0
                    && result.parseJson().findValues("alive").stream()
                                    .filter(JsonNode::asBoolean)
                                    .count()
                            == 3;
        });
    }

    private void requireValidVersion() throws Exception {
        waitUntil("all nodes are alive", this::areAllNodesAlive);
        waitUntil(
                "all replicas are confirmed",
                () -> runCommand("node", "list")
                                .get("under_replicated_blob_count")
                                .asInt()
                        == 0);
        assertThat(runCommand("verify", "rows").get("valid").asBoolean()).isTrue();
    }

    private Process startNode(String role, int index, String... directoryNames) throws Exception {
        List<Object> arguments = new ArrayList<>(
                List.of(role, "--configuration", root.resolve("configuration"), "--name", role + "-" + index));
        for (String name : directoryNames) {
            arguments.addAll(List.of("--data-directory", root.resolve(name)));
        }
        Path log = root.resolve(role + "-" + index + "-" + processes.size() + ".log");
        processes.add(Launcher.create(root)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-Xmx512m -XX:ActiveProcessorCount=2")
                .startProcess(root.resolve("nodes.out"), log, arguments.toArray()));
        return processes.getLast();
    }

    private String getAddress(int nodeIndex) {
        return NodeAddress.LOOPBACK_HOST + ":" + (firstPort + nodeIndex * NodeAddress.PORT_COUNT);
    }

    private SortedSet<String> listReplicas(String... directoryNames) {
        SortedSet<String> names = new TreeSet<>();
        for (String directoryName : directoryNames) {
            for (File file :
                    root.resolve(directoryName).resolve("blobs").toFile().listFiles()) {
                if (BlobKind.CHUNK.matchesName(file.getName()) || BlobKind.INDEX.matchesName(file.getName())) {
                    names.add(file.getName());
                }
            }
        }
        return names;
    }

    private JsonNode runCommand(String... command) {
        return CommandResult.runInProcess(
                        Stream.concat(Stream.of(command), Stream.of("--json", "--endpoint", "http://" + getAddress(0)))
                                .toArray())
                .assertSuccess()
                .parseJson();
    }
}
