package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.GenerateRequest;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.LogGroup;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that missed a completed forced recovery follow the leader of an abandoned one, before the intact group returns. */
class AbandonedEpochTest {
    private static final Duration SETTLING_TIME = Duration.ofMinutes(1);

    private final ScriptedCluster scripted = new ScriptedCluster();

    @ParameterizedTest(name = "the workers restart in between: {0}")
    @ValueSource(booleans = {false, true})
    void minorityOfWorkersReturnsToTheCompletedRecovery(boolean restartsWorkers) {
        scripted.runUnchecked(() -> {
            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            List<SimulatedNode> followers = workers.subList(3, 5);
            Runnable restoreGroup = followAbandonedRecovery(followers);

            if (restartsWorkers) {
                restartNodes(followers, () -> {});
            }
            restartCoordinators(restoreGroup);
            scripted.client.sleep(SETTLING_TIME);
            workers.subList(0, 3).forEach(scripted.cluster::startNode);
            scripted.adoptCluster();
            scripted.client.sleep(SETTLING_TIME);

            for (SimulatedNode worker : workers) {
                scripted.client.callNode(worker, api -> api.setRetention("later", 5, null));
                List<DatasetStatus> datasets = scripted.client.callNode(worker, ClusterApi::listDatasets);
                assertThat(datasets).extracting(DatasetStatus::name).containsExactlyInAnyOrder("earlier", "later");
            }
        });
    }

    /** Half of the workers confirm a leader, so the other epoch may have acknowledged commands. */
    @ParameterizedTest(name = "the workers have heard the confirmed leader: {0}")
    @ValueSource(booleans = {false, true})
    void majorityOfWorkersInAnotherEpochStopsTheGroup(boolean hasHeardConfirmation) {

        scripted.runUnchecked(() -> {
            generateDataset("earlier");
            LogGroup group = scripted.cluster.getLogGroup();
            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            workers.forEach(worker -> worker.getMachine().cutPower());
            Runnable restoreGroup = group.backUpCluster();
            restartCoordinators(group::forceRecovery);
            for (SimulatedNode worker : workers.subList(0, 3)) {
                if (!hasHeardConfirmation) {
                    // The new leader has yet to hear from the other workers.
                    restartCoordinators(() -> {});
                }
                scripted.cluster.startNode(worker);
                scripted.adoptCluster(worker);
                scripted.client.sleep(SETTLING_TIME);
                worker.getMachine().cutPower();
            }

            restartCoordinators(restoreGroup);
            workers.forEach(scripted.cluster::startNode);
            scripted.client.sleep(SETTLING_TIME);

            assertThatThrownBy(() ->
                            scripted.client.callNode(workers.getFirst(), api -> api.setRetention("earlier", 5, null)))
                    .hasMessageContaining("another cluster");
            assertThatThrownBy(() ->
                            scripted.client.callNode(workers.getLast(), api -> api.setRetention("earlier", 5, null)))
                    .hasMessageContaining("half of the 5 workers");
        });
    }

    /** Leaves only {@code followers} running among the workers, and returns the action that brings back the intact group. */
    private Runnable followAbandonedRecovery(List<SimulatedNode> followers) {
        LogGroup group = scripted.cluster.getLogGroup();
        generateDataset("earlier");
        followers.forEach(worker -> worker.getMachine().cutPower());
        Runnable restoreEarlierLog = group.backUpLog();
        restartCoordinators(group::forceRecovery);
        scripted.adoptCluster();
        scripted.client.sleep(SETTLING_TIME);
        generateDataset("later");
        scripted.cluster
                .listNodes(node -> node.isWorker() && !followers.contains(node))
                .forEach(worker -> worker.getMachine().cutPower());
        Runnable restoreGroup = group.backUpCluster();

        restartCoordinators(() -> {
            restoreEarlierLog.run();
            group.forceRecovery();
        });
        followers.forEach(scripted.cluster::startNode);
        scripted.adoptCluster();
        scripted.client.sleep(SETTLING_TIME);
        assertThat(followers).allMatch(worker -> listMarkers(worker).getFirst().startsWith("applied-2-"));
        return restoreGroup;
    }

    /** The coordinators that start stand for other machines, so they have none of the stopped ones' markers. */
    private void restartCoordinators(Runnable changeLog) {
        List<SimulatedNode> coordinators = scripted.cluster.listNodes(node -> !node.isWorker());
        restartNodes(coordinators, () -> {
            changeLog.run();
            coordinators.forEach(
                    node -> listMarkers(node).forEach(node.getMachine().getDisk()::destroyFile));
        });
    }

    private void restartNodes(List<SimulatedNode> nodes, Runnable whileStopped) {
        nodes.forEach(node -> node.getMachine().cutPower());
        whileStopped.run();
        nodes.forEach(scripted.cluster::startNode);
    }

    private static List<String> listMarkers(SimulatedNode node) {
        return node.getMachine().getDisk().getFiles().keySet().stream()
                .filter(HistoryMarker::isMarkerName)
                .toList();
    }

    private void generateDataset(String name) {
        GenerateRequest request = new GenerateRequest(3000, "uniform", 1L, 4, null);
        scripted.client.callWithRetries("generate", api -> api.generateDataset(name, request, name));
    }
}
