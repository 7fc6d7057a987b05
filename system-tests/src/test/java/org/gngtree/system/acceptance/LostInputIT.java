package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.harness.Waiting;
import org.gngtree.system.history.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Deletes every replica of an input chunk under running workers. */
class LostInputIT {
    @TempDir
    Path directory;

    @Test
    void restoresTheChunkFromRowFilesAndReportsItsIdsWithoutThem() throws Exception {
        Path rows = FbinFiles.writeRows(directory.resolve("rows.fbin"), 2, new float[] {3, 0, 0, 1, 2, 0, 9, 9});
        try (StartedCluster cluster =
                new StartedCluster(Cli.DEFAULT, TestDirectories.createRunDirectory("lost_input"), 3)) {
            Cli cli = cluster.getCli();
            cli.runCommand("dataset", "import", "rows", rows);
            cli.runCommand("build", "submit", "rows", "--wait");
            List<Path> directories = new ArrayList<>();
            for (JsonNode node : cluster.restartNodes()) {
                directories.add(Path.of(node.required("data_directory").asString(), "blobs"));
            }
            List<Path> replicas = listChunkFiles(directories);
            byte[] contents = Files.readAllBytes(replicas.getFirst());
            deleteReplicas(replicas);

            assertAnswer(cli, 1);
            cli.runCommand("build", "submit", "rows", "--wait");
            Waiting.waitUntil(
                    "three restored replicas", () -> listChunkFiles(directories).containsAll(replicas));
            assertThat(replicas).allSatisfy(replica -> assertThat(replica).hasBinaryContent(contents));

            cli.runCommand(
                    "dataset", "import", "rows", FbinFiles.writeRows(directory.resolve("new.fbin"), 2, new float[] {
                        0, 0, 1, 0
                    }));
            List<Path> unbuiltReplicas = listChunkFiles(directories);
            unbuiltReplicas.removeAll(replicas);
            deleteReplicas(unbuiltReplicas);

            Cli.Result build = cli.tryCommand("build", "submit", "rows", "--wait");
            assertThat(build.exitCode()).isNotZero();
            assertThat(build.errors())
                    .contains(unbuiltReplicas.getFirst().getFileName().toString(), "ids 4-5");
            assertAnswer(cli, 2);
        }
    }

    private void assertAnswer(Cli cli, long expectedVersion) throws Exception {
        Path queries = Files.writeString(
                directory.resolve("queries.jsonl"), "{\"type\": \"knn\", \"vector\": [0, 0], \"k\": 3}\n");
        Answer answer = Operation.MAPPER.readValue(cli.runCommand("query", "rows", "--file", queries), Answer.class);
        assertThat(answer.version()).isEqualTo(expectedVersion);
        assertThat(answer.ids()).containsExactly(1, 2, 0);
    }

    private static void deleteReplicas(List<Path> replicas) throws IOException {
        assertThat(replicas).hasSize(3);
        for (Path replica : replicas) {
            Files.delete(replica);
        }
    }

    private static List<Path> listChunkFiles(List<Path> directories) throws IOException {
        List<Path> chunkFiles = new ArrayList<>();
        for (Path blobDirectory : directories) {
            try (Stream<Path> files = Files.list(blobDirectory)) {
                files.filter(file -> file.getFileName().toString().matches("\\d+-chunk-.*"))
                        .forEach(chunkFiles::add);
            }
        }
        return chunkFiles;
    }
}
