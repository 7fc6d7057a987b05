package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.gngtree.api.NodeStatus;
import org.gngtree.system.check.FileTrees;
import org.gngtree.system.harness.ApiProbe;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.harness.Waiting;
import org.gngtree.system.history.Operation;
import org.gngtree.system.workload.ClusterAccess;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The tree depends on the rows, the seed and the leaf size, and on nothing else. */
class DigestIT {
    private static final int ROW_COUNT = 300_000;
    private static final int SEED = 5;

    /** A processor without the instruction set falls back to its widest one, so that these run on any machine. */
    private static final String AVX_512 = "-XX:+IgnoreUnrecognizedVMOptions -XX:UseAVX=3";

    private static final String AVX_2 = "-XX:+IgnoreUnrecognizedVMOptions -XX:UseAVX=2";
    private static final String SCALAR = "-Dgngtree.kernels=scalar";

    @TempDir
    static Path directory;

    private static Path input;
    private static String expectedDigest;
    private static String otherSeedDigest;

    @BeforeAll
    static void buildLocally() throws Exception {
        input = directory.resolve("rows.fbin");
        Cli.DEFAULT.runCommand("generate", input, "--count", ROW_COUNT, "--distribution", "skewed", "--seed", 3);
        expectedDigest = runLocalBuild(Cli.DEFAULT, SEED, 2);
        otherSeedDigest = runLocalBuild(Cli.DEFAULT, SEED + 1, 2);
    }

    @Test
    void changesWithSeed() {
        assertThat(otherSeedDigest).isNotEqualTo(expectedDigest);
    }

    @ParameterizedTest
    @CsvSource({"1," + AVX_512, "7," + AVX_2, "3," + SCALAR})
    void isSameForAnyThreadCountAndKernels(int threadCount, String javaOptions) throws Exception {
        assertThat(runLocalBuild(Cli.DEFAULT.withJavaOptions(javaOptions), SEED, threadCount))
                .isEqualTo(expectedDigest);
    }

    @ParameterizedTest
    @CsvSource({"1," + SCALAR + ",scalar", "3," + AVX_2 + ",simd-(128|256)", "8," + AVX_512 + ",simd-\\d+"})
    void isSameForAnyWorkerAndPartitionCount(int workerCount, String javaOptions, String kernels) throws Exception {
        Path runDirectory = TestDirectories.createRunDirectory("digest_" + workerCount + "_workers");
        try (StartedCluster cluster =
                        new StartedCluster(Cli.DEFAULT.withJavaOptions(javaOptions), runDirectory, workerCount);
                ApiProbe probe = new ApiProbe(new ClusterAccess(cluster.getEndpoints(), null, null))) {
            Cli cli = cluster.getCli();
            assertThat(probe.tryGet(cluster.getEndpoints().getLast(), "/v1/node", NodeStatus.class))
                    .hasValueSatisfying(status -> assertThat(status.kernels()).matches(kernels));
            cli.runCommand("dataset", "import", "imported", input);
            for (int partitionCount : new int[] {1, 7, 64}) {
                assertThat(runClusterBuild(cli, "imported", SEED, partitionCount))
                        .as("digest with %d partitions", partitionCount)
                        .isEqualTo(expectedDigest);
            }
            cli.runCommand(
                    "dataset", "generate", "generated", "--count", ROW_COUNT, "--distribution", "skewed", "--seed", 3);
            assertThat(runClusterBuild(cli, "generated", SEED + 1, 7)).isEqualTo(otherSeedDigest);
        }
    }

    /** Kills through the process ids of the cluster's status, while the build reports a phase of its work. */
    @Test
    void isSameIfWorkerOrLeaderIsKilled() throws Exception {
        try (StartedCluster cluster =
                        new StartedCluster(Cli.DEFAULT, TestDirectories.createRunDirectory("digest_kill"), 4);
                ApiProbe probe = new ApiProbe(new ClusterAccess(cluster.getEndpoints(), null, null))) {
            cluster.getCli().runCommand("dataset", "import", "rows", input);
            List<Predicate<JsonNode>> victims = List.of(
                    node -> node.required("role").asString().equals("worker"),
                    node -> node.required("leader").asBoolean());
            for (Predicate<JsonNode> isVictim : victims) {
                JsonNode victim = cluster.restartNodes().stream()
                        .filter(isVictim)
                        .findFirst()
                        .orElseThrow();
                String endpoint = cluster.getEndpoints().getLast();
                String path =
                        Waiting.waitForValue("a build that is seen at work", () -> tryStartBuild(probe, endpoint));
                ProcessHandle.of(victim.required("pid").asLong()).orElseThrow().destroyForcibly();

                JsonNode last = awaitBuild(
                        probe,
                        endpoint,
                        path,
                        build -> !build.required("state").asString().equals("running"));
                assertThat(last.path("tree_digest").asString())
                        .as(last.toString())
                        .isEqualTo(expectedDigest);
            }
        }
    }

    /** Submits a build, and returns its path once it has progress, unless it has built all its shards by then. */
    private static Optional<String> tryStartBuild(ApiProbe probe, String endpoint) throws Exception {
        String path = "/v1/builds/" + submitBuild(probe, endpoint);
        JsonNode build = awaitBuild(
                probe, endpoint, path, status -> status.required("progress").asDouble() > 0);
        assertThat(build.required("state").asString()).isIn("running", "committed");
        return Set.of("scan", "train", "partition", "shards")
                        .contains(build.required("phase").asString())
                ? Optional.of(path)
                : Optional.empty();
    }

    private static String submitBuild(ApiProbe probe, String endpoint) throws InterruptedException {
        var body = HttpRequest.BodyPublishers.ofString("{\"seed\": " + SEED + ", \"partitions\": 64}");
        var response = probe.sendRequest(endpoint, "POST", "/v1/datasets/rows/builds", body)
                .orElseThrow();
        assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
        return Operation.MAPPER.readTree(response.body()).required("id").asString();
    }

    private static JsonNode awaitBuild(ApiProbe probe, String endpoint, String path, Predicate<JsonNode> condition)
            throws Exception {
        return Waiting.waitForValue(
                path, () -> probe.tryGet(endpoint, path, JsonNode.class).filter(condition));
    }

    private static String runLocalBuild(Cli cli, int seed, int threadCount) throws Exception {
        Path output = Files.createTempDirectory(directory, "build").resolve("index");
        JsonNode result = cli.runJsonCommand(
                "local", "build", input, "--output", output, "--seed", seed, "--threads", threadCount);
        FileTrees.deleteTree(output);
        assertThat(result.required("row_count").asInt()).isEqualTo(ROW_COUNT);
        return result.required("tree_digest").asString();
    }

    private static String runClusterBuild(Cli cli, String dataset, int seed, int partitionCount) throws Exception {
        JsonNode build = cli.runJsonCommand(
                "build", "submit", dataset, "--seed", seed, "--partitions", partitionCount, "--wait");
        assertThat(build.required("state").asString()).isEqualTo("committed");
        assertThat(build.propertyNames())
                .contains("id", "progress", "phase", "version", "elapsed_seconds", "phase_seconds", "network_bytes");
        return build.required("tree_digest").asString();
    }
}
