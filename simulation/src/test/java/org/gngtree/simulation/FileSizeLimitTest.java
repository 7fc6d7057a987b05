package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty worker, which repair prefers, has free space and passes its disk probe, but cannot store a chunk. */
class FileSizeLimitTest {
    private final ScriptedCluster scripted = new ScriptedCluster(4, 1);

    @ParameterizedTest(name = "the holder is drained, not lost: {0}")
    @ValueSource(booleans = {true, false})
    void repairReplacesATargetWhoseWritesFail(boolean isDrained) {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(5000);
            scripted.importer.uploadDistinctRows(5000);
            scripted.importer.uploadDistinctRows(5000);
            scripted.cluster.addWorker("zone-0");
            SimulatedNode limited = scripted.cluster.getNodes().getLast();
            limited.getMachine().getDisk().setMaxFileBytes(100);
            scripted.convergence.awaitNodes();
            String holder = scripted.findFirstChunk().replicas().getFirst();

            if (isDrained) {
                scripted.client.runWithRetries("drain", api -> api.setDraining(holder, true, null));
            } else {
                scripted.cluster.getNode(holder).getMachine().killProcess();
            }

            scripted.convergence.waitUntilResolved(
                    "replicas-are-replaced",
                    () -> scripted.cluster.getCommittedCatalog().blobs().values().stream()
                            .filter(blob -> blob.replicas().contains(holder))
                            .map(Blob::toString)
                            .findFirst()
                            .orElse(null));
            assertThat(getUsableBytes(limited)).isLessThanOrEqualTo(100);
            scripted.convergence.waitUntilResolved(
                    "limit-expires", () -> getUsableBytes(limited) > 100 ? null : "the failure is still reported");
        });
    }

    private long getUsableBytes(SimulatedNode worker) {
        return scripted.client.callWithRetries("status", ClusterApi::getClusterStatus).nodes().stream()
                .filter(node -> node.name().equals(worker.getName()))
                .findFirst()
                .orElseThrow()
                .usableDiskBytes();
    }
}
