package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.history.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Beyond the tolerated faults: a build whose input is gone fails with the cause, and the served version stays. */
class LostInputIT {
    @Test
    void failsBuildAndKeepsServing(@TempDir Path directory) throws Exception {
        Path queries = Files.writeString(
                directory.resolve("queries.jsonl"), "{\"type\": \"knn\", \"vector\": [0, 0], \"k\": 3}\n");
        Path rows = FbinFiles.writeRows(directory.resolve("rows.fbin"), 2, new float[] {3, 0, 0, 1, 2, 0, 9, 9});
        try (StartedCluster cluster =
                new StartedCluster(Cli.DEFAULT, TestDirectories.createRunDirectory("lost_input"), 3)) {
            Cli cli = cluster.getCli();
            cli.runCommand("dataset", "import", "rows", rows);
            cli.runCommand("build", "submit", "rows", "--wait");
            List<Path> replicas = new ArrayList<>();
            for (JsonNode node : cluster.restartNodes()) {
                try (Stream<Path> files =
                        Files.list(Path.of(node.required("data_directory").asString(), "blobs"))) {
                    files.filter(file -> file.getFileName().toString().contains("-chunk-"))
                            .forEach(replicas::add);
                }
            }
            assertThat(replicas).hasSize(3);
            for (Path replica : replicas) {
                Files.delete(replica);
            }

            Cli.Result build = cli.tryCommand("build", "submit", "rows", "--wait");
            assertThat(build.exitCode()).isNotZero();
            assertThat(build.errors())
                    .contains(replicas.getFirst().getFileName().toString());
            Answer answer =
                    Operation.MAPPER.readValue(cli.runCommand("query", "rows", "--file", queries), Answer.class);
            assertThat(answer.version()).isEqualTo(1);
            assertThat(answer.ids()).containsExactly(1, 2, 0);
        }
    }
}
