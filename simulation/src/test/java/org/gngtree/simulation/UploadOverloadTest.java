package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads that many nodes receive at the same time. */
class UploadOverloadTest {
    private static final int WORKER_COUNT = 40;

    /** In round {@code j}, machine {@code i} uploads chunk {@code stride * i + j} to its own worker. */
    @ParameterizedTest
    @ValueSource(ints = {WORKER_COUNT - 1, WORKER_COUNT})
    void regularlySpacedChunksAreStoredByDifferentWorkers(int stride) {
        QueryScenario scenario = new QueryScenario(WORKER_COUNT);
        scenario.runChecks(() -> uploadRound(scenario, stride), () -> {});
    }

    private static void uploadRound(QueryScenario scenario, int stride) {
        Client client = scenario.client;
        Supplier<ImportSession> session = () ->
                client.callWithRetries("begin", api -> api.beginImport(DATASET, new ImportRequest(1, 1), "import"));
        while (session.get().chunkEndpoints().size() < WORKER_COUNT) {
            client.sleep(Duration.ofSeconds(1));
        }
        // Each worker selects the storing worker from its own catalog replica, which a status request updates.
        IntStream.range(0, WORKER_COUNT)
                .forEach(index ->
                        client.callNode(scenario.cluster.getNode("worker-" + index), ClusterApi::listDatasets));
        long importId = session.get().id();
        IntStream.range(0, WORKER_COUNT)
                .mapToObj(machine ->
                        client.startTask(() -> client.callNode(scenario.cluster.getNode("worker-" + machine), api -> {
                            api.uploadChunk(importId, stride * machine, null, new byte[Float.BYTES]);
                            return true;
                        })))
                .toList()
                .forEach(CompletableFuture::join);

        Catalog catalog = scenario.cluster.getCommittedCatalog();
        List<String> storingWorkers = catalog.requireImport(importId).chunks().values().stream()
                .map(chunk -> catalog.requireBlob(chunk.blobName()).replicas().getFirst())
                .toList();
        assertThat(storingWorkers)
                .hasSize(WORKER_COUNT)
                .allMatch(worker -> Collections.frequency(storingWorkers, worker) <= 3);
        client.runWithRetries("abort", api -> api.abortImport(importId));
        client.callWithRetries(
                "generate",
                api -> api.generateDataset(DATASET, new GenerateRequest(10L, "uniform", 1L, 1, false), "generate"));
    }
}
