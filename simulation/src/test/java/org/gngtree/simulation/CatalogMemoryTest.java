package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;

/** A catalog that takes more than half of a worker's heap displaces its caches, and stops neither builds nor queries. */
class CatalogMemoryTest {
    private static final long HEAP_BYTES = 1 << 20;
    private static final int CHUNK_COUNT = 1500;
    private static final ClusterSettings SETTINGS = new ClusterSettings(
            List.of("coordinator-0"),
            1,
            HEAP_BYTES,
            64 << 10,
            HEAP_BYTES / 32,
            2 << 10,
            8,
            Duration.ofMinutes(5),
            Duration.ofHours(6));

    private final Map<String, MemoryBudget> budgets = new HashMap<>();
    private final ScriptedCluster scripted = new ScriptedCluster(
            (descriptor, settings, runtime, log) -> {
                ClusterNode node = new ClusterNode(descriptor, settings, runtime, log);
                budgets.put(descriptor.name(), node.getMemoryBudget());
                node.start();
                return node.getApi();
            },
            new ClusterShape(1, 1, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), SETTINGS));

    @Test
    void largeCatalogDisplacesTheCachesUntilItShrinks() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(12_000);
            buildAndQuery(1);
            assertThat(getReservedBytes("shard_cache")).isGreaterThan(HEAP_BYTES / 4);

            long importId = uploadChunks();
            assertThat(getReservedBytes("shard_cache")).isLessThanOrEqualTo(HEAP_BYTES * 3 / 16);
            assertThat(getReservedBytes("catalog")).isGreaterThan(HEAP_BYTES / 2);
            buildAndQuery(2);

            scripted.client.runWithRetries("abort", api -> api.abortImport(importId));
            buildAndQuery(3);
            assertThat(getReservedBytes("shard_cache")).isGreaterThan(HEAP_BYTES / 4);
        });
    }

    private long uploadChunks() {
        long importId = scripted.client
                .callWithRetries("begin", api -> api.beginImport("other", new ImportRequest(1, CHUNK_COUNT), "key"))
                .id();
        for (int index = 0; index < CHUNK_COUNT; index++) {
            int chunkIndex = index;
            scripted.client.runWithRetries(
                    "upload", api -> api.uploadChunk(importId, chunkIndex, "file", new byte[Float.BYTES]));
        }
        return importId;
    }

    private void buildAndQuery(long seed) {
        long buildId = scripted.builds.submitBuild(scripted.dataset, new BuildRequest(seed, null, 32, null));
        assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        QueryRequest query = QueryRequest.createKnn(new float[2], 10_000);
        assertThat(scripted.queries.sendQuery(scripted.cluster.getNode("worker-0"), query, false, 0))
                .isEmpty();
        // The shard cache reloads what the build and the query have displaced in the background.
        scripted.client.sleep(Duration.ofSeconds(10));
    }

    private long getReservedBytes(String poolName) {
        return budgets.get("worker-0").listUsage().stream()
                .filter(usage -> usage.poolName().equals(poolName))
                .mapToLong(MemoryBudget.Usage::reservedBytes)
                .sum();
    }
}
