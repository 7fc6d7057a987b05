package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.time.Duration;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;

/** Uploads chunks through any node, and compares their replicas with the endpoints that the import has announced. */
class ChunkRoutingTest {
    private static final int WORKER_COUNT = 9;
    private static final int CHUNK_COUNT = 2 * WORKER_COUNT;

    private final QueryScenario scenario = new QueryScenario(WORKER_COUNT);
    private final Client client = scenario.client;

    @Test
    void announcedWorkerStoresEachChunk() {
        scenario.runChecks(this::importChunks, () -> {});
    }

    private void importChunks() {
        // The import begins as soon as the last worker has joined, so the catalogs of the other nodes lag behind both.
        while (scenario.cluster.getCommittedCatalog().listAcceptingWorkers().size() < WORKER_COUNT) {
            client.sleep(Duration.ofMillis(1));
        }
        ImportSession session = beginImport();
        long importId = session.id();
        for (int index = 0; index < CHUNK_COUNT; index++) {
            int chunkIndex = index;
            client.runWithRetries("rows", api -> api.uploadChunk(importId, chunkIndex, null, new byte[Float.BYTES]));
        }

        Catalog catalog = scenario.cluster.getCommittedCatalog();
        Import openImport = catalog.requireImport(importId);
        assertThat(session.chunkEndpoints()).hasSize(WORKER_COUNT).doesNotHaveDuplicates();
        assertThat(openImport.chunks()).hasSize(CHUNK_COUNT);
        for (int index = 0; index < CHUNK_COUNT; index++) {
            String endpoint = session.chunkEndpoints().get(ImportSession.selectWorkerIndex(index, WORKER_COUNT));
            String blobName = openImport.chunks().get(index).blobName();
            assertThat(catalog.blobs().get(blobName).replicas()).contains(endpoint.replace("http://", ""));
        }
        client.callWithRetries("commit", api -> api.commitImport(importId, CHUNK_COUNT));
    }

    private ImportSession beginImport() {
        return client.callWithRetries(
                "begin", api -> api.beginImport(DATASET, new ImportRequest(1, CHUNK_COUNT), "import"));
    }
}
