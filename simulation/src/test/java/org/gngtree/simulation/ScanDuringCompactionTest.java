package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;

/** A compaction replaces the chunks that a running scan has listed. */
class ScanDuringCompactionTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final Client client = scenario.client;

    @Test
    void unfilteredScanIsAnswered() {
        checkScan(DeletionScenario.ALL_ROWS);
    }

    @Test
    void filteredScanIsAnswered() {
        checkScan(DeletionScenario.ALL_ROWS.withFilter(Filter.createIn("person", List.of("p2"))));
    }

    private void checkScan(QueryRequest request) {
        scenario.runWithVersion(() -> {
            scenario.updatePerson("p1", "zoe", null);
            scenario.buildVersion();
            List<Chunk> listedChunks = scenario.listChunks();
            scenario.cluster.getNetwork().delayCalls(_ -> true, "query.scan", Duration.ofSeconds(25));
            CompletableFuture<Void> scan = client.startTask(() -> {
                long[] ids = client.callNode(client.drawNode(), api -> api.runScan(DATASET, request))
                        .ids();
                assertThat(scenario.listChunks()).isNotEqualTo(listedChunks);
                assertThat(ids)
                        .containsExactlyInAnyOrder(
                                request.filter() == null
                                        ? scenario.model.listIds(scenario.revision, scenario.revision)
                                        : scenario.model.listPersonIds("p2"));
            });
            client.sleep(Duration.ofSeconds(1));

            scenario.setRetention(1);

            scan.join();
        });
    }
}
