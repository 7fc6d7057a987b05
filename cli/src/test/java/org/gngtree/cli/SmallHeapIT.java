package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One worker with a real heap, in which memory that no pool counts ends the process. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class SmallHeapIT {
    @TempDir
    private Path directory;

    /** The training sample of the second dataset's root exceeds the build cache. */
    @Test
    void buildsRowsOfTheMaximumDimensionWhileItServesAnIndex() throws Exception {
        Launcher launcher = Launcher.create(directory)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-XX:ActiveProcessorCount=2 -XX:G1HeapRegionSize=2m -Xmx160m");
        JsonNode status = launcher.runCommand(
                        "cluster", "start", "--directory", "cluster", "--coordinators", 1, "--workers", 1, "--json")
                .parseJson();
        try (GngTreeClient client = new GngTreeClient(
                ClientOptions.create(List.of(status.get("endpoints").get(0).asString())))) {
            buildDataset(client, "served", 1_000_000, 64);
            buildDataset(client, "wide", 12_000, 2048);
            assertAnswerEqualsScan(client, "served", 64);
        } finally {
            launcher.runCommand("cluster", "stop", "--directory", "cluster");
        }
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
