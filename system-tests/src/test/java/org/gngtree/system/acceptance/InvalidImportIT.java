package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.gngtree.api.ImportSession;
import org.gngtree.system.harness.ApiProbe;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.history.Operation;
import org.gngtree.system.workload.ClusterAccess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An import with one bad file is refused with the file and the row named, and appends none of its files. */
class InvalidImportIT {
    private static final int DIMENSION = 8;
    private static final int ROW_COUNT = 5_000;
    private static final int BAD_ROW = 4_321;

    @TempDir
    Path directory;

    @Test
    void refusesBadFilesAndLeavesDatasetUnchanged() throws Exception {
        Path valid = writeFile("valid.fbin", DIMENSION, 0);
        Path truncated = writeFile("truncated.fbin", DIMENSION, 0);
        try (FileChannel channel = FileChannel.open(truncated, StandardOpenOption.WRITE)) {
            channel.truncate(8 + (BAD_ROW * DIMENSION + 3) * Float.BYTES);
        }
        Path wider = writeFile("wider.fbin", DIMENSION + 1, 0);
        List<Path> filesWithBadRow = List.of(
                writeFile("nan.fbin", DIMENSION, Float.NaN),
                writeFile("infinity.fbin", DIMENSION, Float.NEGATIVE_INFINITY),
                truncated);

        try (StartedCluster cluster =
                new StartedCluster(Cli.DEFAULT, TestDirectories.createRunDirectory("invalid_import"), 3)) {
            Cli cli = cluster.getCli();
            cli.runCommand("dataset", "import", "rows", valid);
            for (Path file : filesWithBadRow) {
                assertRefused(cli.tryCommand("dataset", "import", "rows", valid, file), file, "row 4,?321\\b");
            }
            assertRefused(cli.tryCommand("dataset", "import", "rows", valid, wider), wider, "dimension");
            assertRefused(cli.tryCommand("dataset", "import", "rows", wider), wider, "dimension");
            assertServerRefusesNan(cluster);

            JsonNode build = cli.runJsonCommand("build", "submit", "rows", "--wait");
            JsonNode local = cli.runJsonCommand("local", "build", valid, "--output", directory.resolve("index"));
            assertThat(build.required("tree_digest")).isEqualTo(local.required("tree_digest"));
            assertThat(cli.runJsonCommand("dataset", "import", "rows", valid, "--allow-duplicates")
                            .required("row_count")
                            .asInt())
                    .isEqualTo(2 * ROW_COUNT);
        }
    }

    /** The command checks files before it uploads them, but another client might not. */
    private static void assertServerRefusesNan(StartedCluster cluster) throws Exception {
        try (ApiProbe probe = new ApiProbe(new ClusterAccess(cluster.getEndpoints(), null, null))) {
            String endpoint = cluster.getEndpoints().getLast();
            var request = HttpRequest.BodyPublishers.ofString("{\"dimension\": 8, \"expected_row_count\": 1}");
            String session = probe.sendRequest(endpoint, "POST", "/v1/datasets/rows/imports", request)
                    .orElseThrow()
                    .body();
            String path = "/v1/imports/"
                    + Operation.MAPPER.readValue(session, ImportSession.class).id() + "/chunks/0";
            byte[] nanRow = new byte[DIMENSION * Float.BYTES];
            Arrays.fill(nanRow, (byte) 0xff);
            var response = probe.sendRequest(endpoint, "PUT", path, HttpRequest.BodyPublishers.ofByteArray(nanRow))
                    .orElseThrow();
            assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
        }
    }

    private static void assertRefused(Cli.Result result, Path file, String causePattern) {
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.output()).isEmpty();
        assertThat(result.errors()).contains(file.getFileName().toString()).containsPattern(causePattern);
    }

    private Path writeFile(String name, int dimension, float valueInBadRow) throws IOException {
        Random random = new Random(1);
        float[] values = new float[ROW_COUNT * dimension];
        for (int index = 0; index < values.length; index++) {
            values[index] = random.nextFloat();
        }
        values[BAD_ROW * dimension + 2] = valueInBadRow;
        return FbinFiles.writeRows(directory.resolve(name), dimension, values);
    }
}
