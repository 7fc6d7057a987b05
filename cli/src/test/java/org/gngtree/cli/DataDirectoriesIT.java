package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.Waiting.waitUntil;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.BlobKind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one of two workers with several data directories, of which one fails, is omitted, and returns. */
class DataDirectoriesIT {
    @TempDir
    Path root;

    private SeparateNodes nodes;

    @BeforeEach
    void configureNodes() {
        nodes = new SeparateNodes(root);
    }

    @AfterEach
    void stopNodes() throws InterruptedException {
        nodes.killNodes();
    }

    @Test
    void workerRefetchesTheFilesOfAFailedDirectory() throws Exception {
        nodes.startNode("coordinator", 0, "coordinator");
        nodes.startNode("worker", 1, "peer");
        Process worker = nodes.startNode("worker", 0, "a", "b", "c");
        nodes.awaitNodes();
        nodes.runCommand("dataset", "generate", "rows", "--count=400000", "--dimension=16");
        nodes.runCommand("build", "submit", "rows", "--wait");
        SortedSet<String> replicaNames = listReplicas("peer");
        assertThat(listReplicas("a", "b", "c")).isEqualTo(replicaNames);
        assertThat(Stream.of("a", "b", "c").map(this::listReplicas)).noneMatch(SortedSet::isEmpty);

        // Unlike a change of permissions, this also fails the operations of root.
        Files.move(root.resolve("b/blobs"), root.resolve("unmounted"));
        waitUntil(
                "the worker reports no usable space",
                () -> nodes.runCommand("node", "list")
                        .get("nodes")
                        .valueStream()
                        .anyMatch(node -> node.get("name").asString().equals("worker-0")
                                && node.get("usable_disk_bytes").asLong() == 0));

        worker.destroyForcibly().waitFor();
        worker = nodes.startNode("worker", 0, "c", "a");
        waitUntil("the worker has all files", () -> listReplicas("a", "c").equals(replicaNames));
        requireValidVersion();

        worker.destroyForcibly().waitFor();
        Files.move(root.resolve("unmounted"), root.resolve("b/blobs"));
        nodes.startNode("worker", 0, "a", "b", "c");
        nodes.runCommand("build", "submit", "rows", "--wait");
        requireValidVersion();
    }

    @Test
    void coordinatorRefusesSeveralDirectories() {
        CommandResult.runInProcess(
                        "coordinator",
                        "--configuration",
                        nodes.getConfigurationDirectory(),
                        "--name=coordinator-0",
                        "--data-directory",
                        root.resolve("a"),
                        "--data-directory",
                        root.resolve("b"))
                .assertFailure("a coordinator takes one --data-directory");
    }

    private void requireValidVersion() throws Exception {
        nodes.awaitNodes();
        waitUntil(
                "all replicas are confirmed",
                () -> nodes.runCommand("node", "list")
                                .get("under_replicated_blob_count")
                                .asInt()
                        == 0);
        assertThat(nodes.runCommand("verify", "rows").get("valid").asBoolean()).isTrue();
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
}
