package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.gngtree.api.AdoptionRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ImportRequest;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Workers move to the cluster of a forced recovery. */
class AdoptionTest {
    private static final Duration SETTLING_TIME = Duration.ofMinutes(1);

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final SimulatedNode worker = scripted.cluster.getNode("worker-0");

    @Test
    void workerRefusesWhileItHearsItsLeader() {
        scripted.runUnchecked(() -> {
            UUID clusterId = getClusterId();

            assertThatThrownBy(() -> scripted.client.callNode(worker, api -> {
                        api.adoptCluster(new AdoptionRequest(new UUID(7, 7), clusterId));
                        return true;
                    }))
                    .hasMessageContaining("hears the leader");

            assertThat(getClusterId()).isEqualTo(clusterId);
        });
    }

    @Test
    void missedWorkerStaysOutUntilItIsAdoptedAndThenSurvivesAPowerLoss() {
        scripted.runUnchecked(() -> {
            UUID formerId = getClusterId();
            scripted.client.sleep(SETTLING_TIME);
            worker.getMachine().cutPower();
            forceRecovery(() -> {});
            scripted.cluster.startNode(worker);
            scripted.client.sleep(SETTLING_TIME);
            assertThat(getClusterId()).isEqualTo(formerId);

            scripted.adoptCluster(worker);
            worker.getMachine().cutPower();
            scripted.cluster.startNode(worker);

            scripted.convergence.awaitNodes();
            assertThat(getClusterId()).isEqualTo(scripted.cluster.getLogGroup().getClusterId());
        });
    }

    @Test
    void emptyDiskJoinsARecoveredClusterWithoutACommand() {
        scripted.runUnchecked(() -> {
            forceRecovery(() -> {});
            scripted.cluster.getNodes().forEach(node -> node.getMachine().cutPower());

            worker.getMachine().getDisk().replaceFiles(Collections.emptySortedMap());
            scripted.cluster.getNodes().forEach(scripted.cluster::startNode);

            scripted.convergence.awaitNodes();
            assertThat(getClusterId()).isEqualTo(scripted.cluster.getLogGroup().getClusterId());
        });
    }

    @Test
    void fortyWorkersKeepTheirRowsThroughPowerLossesDuringTheAdoption() {
        ScriptedCluster large = new ScriptedCluster(40, 3);
        large.runUnchecked(() -> {
            large.importer.uploadDistinctRows(500);
            large.builds.awaitBuild(large.builds.submitBuild(large.dataset));
            large.importer.uploadDistinctRows(100);
            List<SimulatedNode> workers = large.cluster.listNodes(SimulatedNode::isWorker);
            List<SimulatedNode> coordinators = large.cluster.listNodes(node -> !node.isWorker());
            coordinators.forEach(node -> node.getMachine().cutPower());
            large.cluster.getLogGroup().forceRecovery();
            coordinators.forEach(large.cluster::startNode);
            coordinators.forEach(large::adoptCluster);

            // The first round leaves less than half of the workers in the new cluster, and the second one more.
            for (List<SimulatedNode> adopters : List.of(workers.subList(0, 15), workers.subList(15, 25))) {
                adopters.forEach(large::adoptCluster);
                large.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
                large.cluster.getNodes().forEach(large.cluster::startNode);
                large.client.sleep(SETTLING_TIME);
            }
            large.adoptCluster();

            large.convergence.awaitNodes();
            BuildStatus build = large.builds.awaitBuild(large.builds.submitBuild(large.dataset));
            assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
            assertThat(build.rowCount()).isEqualTo(600);
            assertThat(workers)
                    .extracting(node -> large.client
                            .callNode(node, ClusterApi::getNodeCluster)
                            .clusterId())
                    .containsOnly(large.cluster.getLogGroup().getClusterId());
        });
    }

    /** Both recoveries start in the same epoch, so only the workers know the ids of the first. */
    @Test
    void secondRestoreOfOneBackupReusesNoId() {
        scripted.runUnchecked(() -> {
            Runnable restoreLog = scripted.cluster.backUpLog();
            Runnable restoreTerm = scripted.cluster.getLogGroup().backUpCluster();
            forceRecovery(() -> {});
            long firstImportId = beginImport();

            forceRecovery(() -> {
                restoreLog.run();
                restoreTerm.run();
            });

            assertThat(beginImport()).isGreaterThan(firstImportId);
        });
    }

    private long beginImport() {
        return scripted.client
                .callNode(worker, api -> api.beginImport("prints", new ImportRequest(2, 1), null))
                .id();
    }

    private UUID getClusterId() {
        return scripted.client.callNode(worker, ClusterApi::getNodeCluster).clusterId();
    }

    private void forceRecovery(Runnable restoreLog) {
        List<SimulatedNode> coordinators = scripted.cluster.listNodes(node -> !node.isWorker());
        coordinators.forEach(node -> node.getMachine().cutPower());
        restoreLog.run();
        scripted.cluster.getLogGroup().forceRecovery();
        coordinators.forEach(scripted.cluster::startNode);
        scripted.adoptCluster();
        scripted.client.sleep(SETTLING_TIME);
    }
}
