package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Of two added workers, the last is the root of the broadcast tree. It forwards the manifest of an old version without loading it. */
class ManifestForwardingTest {
    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void forwardedPiecesExpire() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Catalog catalog = cluster.getCommittedCatalog();
            Blob manifest = catalog.requireBlob(
                    catalog.getBuildKey(scenario.getVersion().buildId()).getManifestName());
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            cluster.addWorker("zone-0");
            SimulatedNode child = cluster.getNodes().getLast();
            cluster.addWorker("zone-0");

            int firstReadCount = countReadsOfLoad(child, manifest);

            assertThat(firstReadCount).isPositive();
            assertThat(countReadsOfLoad(child, manifest)).isEqualTo(firstReadCount);
        });
    }

    /** Restarts {@code receiver} without {@code manifest}, and returns the number of pieces read from disks for its first query. */
    private int countReadsOfLoad(SimulatedNode receiver, Blob manifest) {
        receiver.getMachine().killProcess();
        receiver.getMachine().getDisk().destroyFile(manifest.name());
        cluster.startNode(receiver);
        scripted.convergence.awaitNodes();
        scripted.client.sleep(Duration.ofSeconds(10));
        scenario.takeCallCount("blob.read");
        scenario.requireAnswer(
                receiver, scripted.queries.createFullRadiusQuery().withVersion(1L));
        return scenario.takeCallCount("blob.read");
    }
}
