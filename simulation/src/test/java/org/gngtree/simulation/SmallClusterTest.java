package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters in which one worker decides whether a file can have all its replicas or zones. */
class SmallClusterTest {
    private ScriptedCluster scripted;

    /** Like cluster.json, the settings of a restarted node count the removed worker too. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replacedWorkerLeavesTheReplicaCountUnchanged(int workerCount) {
        AtomicInteger configuredCount = new AtomicInteger(workerCount);
        scripted = new ScriptedCluster(
                (descriptor, settings, runtime, log) -> NodeFactory.PRODUCTION.startNode(
                        descriptor,
                        ClusterSettings.createDefault(
                                settings.coordinatorAddresses(), configuredCount.get(), settings.memoryBytes()),
                        runtime,
                        log),
                new ScriptedCluster(workerCount, 1).cluster.getShape());
        runScenario(() -> {
            configuredCount.incrementAndGet();
            addWorker("zone-0");
            drainWorker("worker-0");
            scripted.convergence.awaitDrain("worker-0");
            scripted.cluster.retireNode(scripted.cluster.getNode("worker-0"));
            awaitDown("worker-0");
            scripted.client.runWithRetries("remove", api -> api.removeNode("worker-0", "key"));
            scripted.cluster.getNodes().forEach(node -> node.getMachine().killProcess());
            scripted.cluster.getNodes().forEach(scripted.cluster::startNode);

            importAndBuild();
            assertThat(getStatus().replicaCount()).isEqualTo(workerCount);
        });
    }

    @Test
    void drainKeepsTheReplicaCountOfAcknowledgedFiles() {
        scripted = new ScriptedCluster(1, 1);
        runScenario(() -> {
            addWorker("zone-0");
            addWorker("zone-0");
            scripted.client.sleep(Heartbeat.MIN_INTERVAL.multipliedBy(2));
            scripted.importer.uploadDistinctRows(100);
            assertThatThrownBy(() -> drainWorker("worker-0")).hasMessageContaining("2 workers for 3 replicas");
        });
    }

    @Test
    void drainDoesNotCountAWorkerThatIsDown() {
        scripted = new ScriptedCluster(4, 1);
        runScenario(() -> {
            stopWorker("worker-3");
            assertThatThrownBy(() -> drainWorker("worker-0"))
                    .hasMessageContaining("2 workers for 3 replicas")
                    .hasMessageContaining("worker-3");
            drainWorker("worker-3");
        });
    }

    @ParameterizedTest(name = "it is down, not full: {0}")
    @ValueSource(booleans = {true, false})
    void onlyWorkerOfTheSecondZoneStopsNoWrite(boolean isDown) {
        scripted = new ScriptedCluster(3, 1);
        runScenario(() -> {
            SimulatedNode added = addWorker("other");
            if (isDown) {
                stopWorker(added.getName());
            } else {
                added.getMachine().getDisk().fillSpace(0);
            }
            importAndBuild();
            assertThat(getStatus().zoneViolationCount()).isPositive();

            added.getMachine().getDisk().freeSpace();
            scripted.cluster.startNode(added);
            scripted.convergence.awaitStorage();
            assertThat(scripted.cluster.getCommittedCatalog().blobs().values())
                    .allMatch(blob -> blob.replicas().contains(added.getName()));
        });
    }

    @Test
    void refusalAndWaitingReasonNameTheWorkerThatIsDown() {
        scripted = new ScriptedCluster(3, 3);
        runScenario(() -> {
            stopWorker("worker-0");
            long buildId = scripted.builds.submitBuild(scripted.dataset);
            scripted.convergence.waitUntilResolved(
                    "build-waits", () -> scripted.builds.getStatus(buildId).waitingReason() == null ? "it runs" : null);

            assertThatThrownBy(() -> scripted.client.callNode(
                            scripted.cluster.getNode("worker-1"),
                            api -> api.beginImport("other", new ImportRequest(1, 1000), "key")))
                    .hasMessageContaining("down: worker-0")
                    .hasMessageNotContaining("delete data");
            assertThat(scripted.builds.getStatus(buildId).waitingReason()).contains("down: worker-0");
            scripted.cluster.startNode(scripted.cluster.getNode("worker-0"));
            scripted.builds.awaitBuild(buildId);
        });
    }

    @Test
    void filesLackAZoneOnceItsOnlyWorkerIsDownForTheRepairDelay() {
        scripted = new ScriptedCluster(3, 3);
        runScenario(() -> {
            stopWorker("worker-0");
            assertThat(getStatus().zoneViolationCount()).isZero();
            scripted.convergence.waitUntilResolved(
                    "violation-is-counted", () -> getStatus().zoneViolationCount() == 0 ? "the count is 0" : null);
        });
    }

    /** Each term lasts a third of the repair delay. */
    @Test
    void electionsDoNotRestartTheRepairDelay() {
        scripted = new ScriptedCluster(4, 1);
        runScenario(() -> {
            String holder = scripted.findFirstChunk().replicas().getFirst();
            stopWorker(holder);
            while (scripted.findFirstChunk().replicas().contains(holder)) {
                SimulatedNode leader = scripted.cluster.getNode(getStatus().leader());
                leader.getMachine().killProcess();
                scripted.cluster.startNode(leader);
                scripted.client.sleep(
                        scripted.cluster.getShape().settings().repairDelay().dividedBy(3));
            }
        });
    }

    private void runScenario(Runnable scenario) {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(500);
            scripted.convergence.runWithDeadline("scenario-ends", scenario);
        });
    }

    private void importAndBuild() {
        scripted.importer.uploadDistinctRows(100);
        assertThat(scripted.builds
                        .awaitBuild(scripted.builds.submitBuild(scripted.dataset))
                        .state())
                .isEqualTo(BuildState.COMMITTED);
    }

    private SimulatedNode addWorker(String zone) {
        scripted.cluster.addWorker(zone);
        scripted.convergence.awaitNodes();
        return scripted.cluster.getNodes().getLast();
    }

    private void drainWorker(String name) {
        scripted.client.runWithRetries("drain", api -> api.setDraining(name, true, name));
    }

    private void stopWorker(String name) {
        scripted.cluster.getNode(name).getMachine().killProcess();
        awaitDown(name);
    }

    private void awaitDown(String name) {
        scripted.convergence.waitUntilResolved(
                "worker-is-down",
                () -> getStatus().nodes().stream().anyMatch(node -> node.name().equals(name) && node.alive())
                        ? name + " is alive"
                        : null);
    }

    private ClusterStatus getStatus() {
        return scripted.client.callWithRetries("status", ClusterApi::getClusterStatus);
    }
}
