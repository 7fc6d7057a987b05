package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.Waiting.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Erases the only row of a file while one worker runs without the directory that has it, and searches what remains. */
class ErasureLimitsIT {
    private static final String FILE_NAME = "name-of-a-person.csv";
    private static final String LABEL = "label-of-a-person";
    private static final List<Process> PROCESSES = new ArrayList<>();
    private static final int FIRST_PORT = FreePorts.findFreeRange(3 * NodeAddress.PORT_COUNT);

    @TempDir
    static Path root;

    @BeforeAll
    static void eraseRow() throws Exception {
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
        startNode("worker", 0, "kept");
        Process worker = startNode("worker", 1, "omitted");
        awaitNodes();
        Path file = Files.writeString(root.resolve(FILE_NAME), "x,person\n0.5," + LABEL + "\n");
        runCommand("dataset", "import", "rows", file.toString(), "--label-column=person")
                .assertSuccess();
        assertThat(findFiles("omitted", LABEL)).isNotEmpty();
        worker.destroyForcibly().waitFor();
        startNode("worker", 1, "other");
        waitUntil(
                "the worker has fetched the row",
                () -> Files.exists(root.resolve("other"))
                        && !findFiles("other", LABEL).isEmpty());
        runCommand("dataset", "delete-rows", "rows", "--filter", "{\"label\": {\"eq\": \"" + LABEL + "\"}}")
                .assertSuccess();
        waitUntil(
                "the row is erased",
                () -> runCommand("dataset", "erasure-status", "rows")
                                .parseJson()
                                .get("pending_row_count")
                                .asLong()
                        == 0);
    }

    @AfterAll
    static void stopNodes() throws InterruptedException {
        for (Process process : PROCESSES) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void noDirectoryInUseHasTheRow() throws IOException {
        for (String name : List.of("coordinator", "kept", "other")) {
            assertThat(findFiles(name, LABEL)).isEmpty();
        }
    }

    @Test
    @ExpectedToFail(
            value = "K607: the erasure is confirmed although an omitted data directory has the row",
            withExceptions = AssertionError.class)
    void noOmittedDirectoryHasTheRow() throws IOException {
        assertThat(findFiles("omitted", LABEL)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "K607: the Raft log keeps the name of an erased file",
            withExceptions = AssertionError.class)
    void noRaftFileHasTheFileName() throws IOException {
        assertThat(findFiles("coordinator/raft", FILE_NAME)).isEmpty();
    }

    private static void awaitNodes() throws Exception {
        waitUntil("all nodes are alive", () -> {
            CommandResult result = runCommand("node", "list");
            return result.exitStatus() == 0
                    && result.parseJson().findValues("alive").stream()
                                    .filter(JsonNode::asBoolean)
                                    .count()
                            == 3;
        });
    }

    private static List<Path> findFiles(String directoryName, String text) throws IOException {
        return NodeFiles.findFiles(root.resolve(directoryName), text.getBytes(StandardCharsets.UTF_8));
    }

    private static Process startNode(String role, int index, String directoryName) throws Exception {
        PROCESSES.add(Launcher.create(root)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-Xmx512m -XX:ActiveProcessorCount=2")
                .startProcess(
                        root.resolve("nodes.out"),
                        root.resolve(directoryName + ".log"),
                        role,
                        "--configuration",
                        root.resolve("configuration"),
                        "--name",
                        role + "-" + index,
                        "--data-directory",
                        root.resolve(directoryName)));
        return PROCESSES.getLast();
    }

    private static String getAddress(int nodeIndex) {
        return NodeAddress.LOOPBACK_HOST + ":" + (FIRST_PORT + nodeIndex * NodeAddress.PORT_COUNT);
    }

    private static CommandResult runCommand(String... command) {
        return CommandResult.runInProcess(
                Stream.concat(Stream.of(command), Stream.of("--json", "--endpoint", "http://" + getAddress(0)))
                        .toArray());
    }
}
