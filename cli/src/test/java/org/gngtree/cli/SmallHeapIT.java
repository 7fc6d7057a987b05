package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Processes with a real heap, in which memory that no pool counts ends the process. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class SmallHeapIT {
    private static final Path SAMPLES =
            Path.of("../formats/src/test/resources/samples").toAbsolutePath().normalize();

    @TempDir
    private Path directory;

    /** The training sample of the second dataset's root exceeds the build cache. */
    @Test
    void buildsRowsOfTheMaximumDimensionWhileItServesAnIndex() throws Exception {
        try (GngTreeClient client = new GngTreeClient(startCluster())) {
            buildDataset(client, "served", 1_000_000, 64);
            buildDataset(client, "wide", 12_000, 2048);
            assertAnswerEqualsScan(client, "served", 64);
        } finally {
            stopCluster();
        }
    }

    @Test
    void refusesRequestsWhoseTasksExceedTheHeap() throws Exception {
        try (GngTreeClient client = new GngTreeClient(startCluster().withRetryTimeout(Duration.ZERO))) {
            ImportSession session = client.beginImport("rows", new ImportRequest(1, 1), null);
            LoadRequest load = ApiJson.MAPPER.readValue(
                    "{\"files\": [{\"name\": \"a\", \"location\": \"/a.fbin\", \"row_count\": %d}]}"
                            .formatted((long) session.maxChunkRowCount() << 20),
                    LoadRequest.class);
            DigestRequest digest =
                    new DigestRequest(List.of(new DigestRequest.SizedFile("/a.fbin", null, 1L << 46)), null);

            assertThatThrownBy(() -> client.loadFiles(session.id(), load)).hasMessageContaining("cannot reserve");
            assertThatThrownBy(() -> client.digestFiles(digest)).hasMessageContaining("cannot reserve");
            assertThat(client.listImports()).hasSize(1);
        } finally {
            stopCluster();
        }
    }

    /** One page of the file takes 256 MiB when it is decoded. */
    @Test
    void refusesAFileWhosePagesExceedTheHeap() throws Exception {
        String endpoint = startCluster().endpoints().getFirst().toString();
        try {
            Function<String, CommandResult> importFile = name -> CommandResult.runInProcess(
                    "dataset", "import", name, SAMPLES.resolve(name), "--on-workers", "--endpoint", endpoint);

            importFile.apply("large-page.parquet").assertFailure("MiB of memory", "without --on-workers");
            importFile.apply("lists.parquet").assertSuccess();
        } finally {
            stopCluster();
        }
    }

    @Test
    void localQueryAnswersAFullPageOnManyThreads() throws Exception {
        Path rows = directory.resolve("rows.fbin");
        Path index = directory.resolve("index");
        CommandResult.runInProcess("generate", rows, "--count=8M", "--dimension=1", "--distribution=uniform")
                .assertSuccess();
        CommandResult.runInProcess("local", "build", rows, "--output", index, "--threads=16")
                .assertSuccess();
        Path query = Files.writeString(
                directory.resolve("query.jsonl"),
                "{\"type\": \"radius\", \"vector\": [0], \"radius\": 1000, \"limit\": 1000000}");

        JsonNode answer = Launcher.create(directory)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-Xmx192m")
                .runCommand("local", "query", index, "--file", query, "--threads=32")
                .parseJson();

        assertThat(answer.get("ids")
                        .valueStream()
                        .mapToLong(JsonNode::asLong)
                        .sorted()
                        .toArray())
                .isEqualTo(LongStream.range(0, 1_000_000).toArray());
    }

    private ClientOptions startCluster() throws Exception {
        JsonNode status = Launcher.create(directory)
                .withVariable("GNGTREE_IMPORT_SOURCES", SAMPLES.toString())
                .withVariable("GNGTREE_JAVA_OPTIONS", "-XX:ActiveProcessorCount=2 -XX:G1HeapRegionSize=2m -Xmx160m")
                .startCluster(1, 1);
        return ClientOptions.create(List.of(status.get("endpoints").get(0).asString()));
    }

    private void stopCluster() throws Exception {
        Launcher.create(directory).runCommand("cluster", "stop", "--directory", "cluster");
    }

    private static void buildDataset(GngTreeClient client, String name, int rowCount, int dimension)
            throws InterruptedException {
        client.generateDataset(name, new GenerateRequest(rowCount, "manifold", 1, dimension, false), null);
        long buildId = client.submitBuild(name, new BuildRequest(null, null, null), null)
                .id();
        while (!client.getBuild(buildId).state().isFinal()) {
            Thread.sleep(100);
        }
        assertAnswerEqualsScan(client, name, dimension);
    }

    private static void assertAnswerEqualsScan(GngTreeClient client, String name, int dimension) {
        QueryRequest query = QueryRequest.createKnn(new float[dimension], 10);
        assertThat(client.runQuery(name, query).ids())
                .hasSize(10)
                .isEqualTo(client.runScan(name, query).ids());
    }
}
