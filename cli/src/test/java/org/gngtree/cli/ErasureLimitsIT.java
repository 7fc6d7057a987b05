package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.Waiting.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Deletes the only row of a file while one worker runs without the directory that has it, and searches what remains after the erasure. */
class ErasureLimitsIT {
    private static final String FILE_NAME = "name-of-a-person.csv";
    private static final String LABEL = "label-of-a-person";

    @TempDir
    static Path root;

    private static SeparateNodes nodes;

    @BeforeAll
    static void eraseRow() throws Exception {
        nodes = new SeparateNodes(root);
        nodes.startNode("coordinator", 0, "coordinator");
        nodes.startNode("worker", 0, "kept");
        Process worker = nodes.startNode("worker", 1, "omitted");
        nodes.awaitNodes();
        Path file = Files.writeString(root.resolve(FILE_NAME), "x,person\n0.5," + LABEL + "\n");
        nodes.runCommand("dataset", "import", "rows", file.toString(), "--label-column=person");
        assertThat(findFiles("omitted", LABEL)).isNotEmpty();
        worker.destroyForcibly().waitFor();
        Process replacement = nodes.startNode("worker", 1, "other");
        waitUntil(
                "the worker has fetched the row",
                () -> Files.exists(root.resolve("other"))
                        && !findFiles("other", LABEL).isEmpty());
        nodes.runCommand("dataset", "delete-rows", "rows", "--filter", "{\"label\": {\"eq\": \"" + LABEL + "\"}}");
        awaitOmittedDirectory("omitted");
        waitUntil(
                "no directory in use has the row",
                () -> findFiles("kept", LABEL).isEmpty()
                        && findFiles("other", LABEL).isEmpty());
        assertThat(findFiles("omitted", LABEL)).isNotEmpty();
        assertThat(getErasureStatus().get("pending_row_count").asLong()).isEqualTo(1);

        // A returning directory has its earlier id, and the one that has replaced it is omitted in turn.
        replacement.destroyForcibly().waitFor();
        nodes.startNode("worker", 1, "omitted");
        awaitOmittedDirectory("other");
        nodes.runCommand(
                "node",
                "remove-directory",
                "worker-1",
                getErasureStatus().at("/omitted_directories/0/id").asString());
        waitUntil(
                "the row is erased",
                () -> getErasureStatus().get("pending_row_count").asLong() == 0);
    }

    @AfterAll
    static void stopNodes() throws InterruptedException {
        nodes.killNodes();
    }

    @Test
    void noDirectoryInUseHasTheRow() throws IOException {
        for (String name : List.of("coordinator", "kept", "other")) {
            assertThat(findFiles(name, LABEL)).isEmpty();
        }
    }

    @Test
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

    private static void awaitOmittedDirectory(String name) throws Exception {
        waitUntil(
                "only directory " + name + " is omitted",
                () -> getErasureStatus()
                        .findValuesAsString("path")
                        .equals(List.of(root.resolve(name).toString())));
    }

    private static JsonNode getErasureStatus() {
        return nodes.runCommand("dataset", "erasure-status", "rows");
    }

    private static List<Path> findFiles(String directoryName, String text) throws IOException {
        return NodeFiles.findFiles(root.resolve(directoryName), text.getBytes(StandardCharsets.UTF_8));
    }
}
