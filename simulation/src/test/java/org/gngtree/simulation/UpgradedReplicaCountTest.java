package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log of release 0.3.0 does not record the replica count, so the first leader after an upgrade derives it. */
class UpgradedReplicaCountTest {
    private static final int WORKER_COUNT = 3;
    private static final String LOST_WORKER = "worker-2";

    private ScriptedCluster scripted;
    private SimulatedCluster cluster;

    @Test
    void removalBeforeTheUpgradeKeepsTheReplicaCount() {
        checkReplicaCountAfter(WORKER_COUNT, () -> {
            scripted.convergence.waitUntilResolved(
                    "worker-is-down",
                    () -> getStatus().nodes().stream()
                                    .anyMatch(node -> node.name().equals(LOST_WORKER) && node.alive())
                            ? "it is alive"
                            : null);
            removeLostWorker();
            stopWithLogOfEarlierRelease();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, WORKER_COUNT})
    void removalInAnUnconfirmedHistoryKeepsTheReplicaCount(int configuredWorkerCount) {
        checkReplicaCountAfter(configuredWorkerCount, () -> {
            stopWithLogOfEarlierRelease();
            cluster.listNodes(node -> !node.getName().equals("worker-1")).forEach(cluster::startNode);
            scripted.client.sleep(Duration.ofSeconds(30));
            assertThat(cluster.getCommittedCatalog().minReplicaCount()).isNull();
            removeLostWorker();
        });
    }

    /** Stores a file on three workers, destroys one of them, runs {@code upgrade} and starts the other nodes. */
    private void checkReplicaCountAfter(int configuredWorkerCount, Runnable upgrade) {
        scripted = new ScriptedCluster(configuredWorkerCount, 1);
        cluster = scripted.cluster;
        scripted.runScenario(() -> {
            for (int count = configuredWorkerCount; count < WORKER_COUNT; count++) {
                cluster.addWorker("zone-0");
            }
            scripted.convergence.awaitNodes();
            scripted.importer.uploadDistinctRows(500);
            scripted.convergence.awaitStorage();
            cluster.retireNode(cluster.getNode(LOST_WORKER));

            upgrade.run();

            cluster.getNodes().forEach(cluster::startNode);
            scripted.convergence.waitUntilResolved(
                    "count-is-recorded",
                    () -> cluster.getCommittedCatalog().minReplicaCount() == null ? "it is null" : null);
            assertThat(getStatus().replicaCount()).isEqualTo(WORKER_COUNT);
        });
    }

    private void stopWithLogOfEarlierRelease() {
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        cluster.rewriteLog(command -> command instanceof MemberCommands.InitializeReplicaCount
                ? new MemberCommands.ChangeReplicas(List.of())
                : command);
    }

    private void removeLostWorker() {
        scripted.client.runWithRetries("remove", api -> api.removeNode(LOST_WORKER, "key"));
    }

    private ClusterStatus getStatus() {
        return scripted.client.callWithRetries("status", ClusterApi::getClusterStatus);
    }
}
