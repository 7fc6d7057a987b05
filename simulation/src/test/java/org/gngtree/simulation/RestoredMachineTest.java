package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster grows from one worker. A copy from before that runs alone, and its worker then calls the intact group. */
class RestoredMachineTest {
    private static final Duration SETTLING_TIME = Duration.ofMinutes(2);
    private static final String WORKER = "worker-0";

    private final ScriptedCluster scripted = new ScriptedCluster(1, 1);

    @ParameterizedTest(name = "the copy has acknowledged a write: {0}")
    @ValueSource(booleans = {false, true})
    void scheduledBuildOfTheCopyDoesNotStopTheGroup(boolean hasAcknowledgedWrite) {
        scripted.runUnchecked(() -> {
            runCopyAlone(hasAcknowledgedWrite ? api -> api.setRetention("earlier", 7, null) : _ -> {});
            SimulatedNode worker = scripted.cluster.getNode(WORKER);
            SimulatedDisk disk = worker.getMachine().getDisk();
            List<String> copyFiles = disk.getFiles().keySet().stream()
                    .filter(BlobNames::isBlobName)
                    .toList();

            startAllNodes();

            assertGroupServes(scripted.cluster.getNode("worker-1"));
            assertThatThrownBy(() -> assertGroupServes(worker))
                    .hasMessageContainingAll(WORKER + " is set aside", "old copy");
            assertThat(disk.getFiles().keySet()).containsAll(copyFiles);

            worker.getMachine().cutPower();
            disk.replaceFiles(Collections.emptySortedMap());
            startAllNodes();
            assertGroupServes(worker);
        });
    }

    /** Sends {@code request} to the copy, and leaves all nodes stopped, with the log of the intact group. */
    private void runCopyAlone(Consumer<ClusterApi> request) {
        SimulatedNode worker = scripted.cluster.getNode(WORKER);
        generateDataset("earlier");
        scripted.client.callNode(
                worker, api -> api.setSchedule("earlier", new ScheduleRequest("* * * * *", null, null, null), null));
        Runnable restoreCopy = scripted.cluster.backUpLog();
        SortedMap<String, SimulatedFile> copiedFiles =
                worker.getMachine().getDisk().copyFiles();
        for (int addedCount = 0; addedCount < 3; addedCount++) {
            scripted.cluster.addWorker("added-" + addedCount);
        }
        scripted.client.sleep(SETTLING_TIME);
        generateDataset("later");
        stopAllNodes();
        Runnable restoreGroup = scripted.cluster.backUpLog();

        restoreCopy.run();
        worker.getMachine().getDisk().replaceFiles(copiedFiles);
        listCoordinators().forEach(RestoredMachineTest::deleteMarkers);
        listCoordinators().forEach(scripted.cluster::startNode);
        scripted.cluster.startNode(worker);
        scripted.client.sleep(SETTLING_TIME);
        scripted.client.callNode(worker, api -> {
            request.accept(api);
            return true;
        });
        scripted.client.sleep(SETTLING_TIME);
        stopAllNodes();

        restoreGroup.run();
        listCoordinators().forEach(RestoredMachineTest::deleteMarkers);
    }

    private void assertGroupServes(SimulatedNode worker) {
        scripted.client.callNode(worker, api -> api.setRetention("later", 5, null));
        assertThat(scripted.client.callNode(worker, ClusterApi::listDatasets))
                .extracting(DatasetStatus::name)
                .containsExactlyInAnyOrder("earlier", "later");
    }

    private List<SimulatedNode> listCoordinators() {
        return scripted.cluster.listNodes(node -> !node.isWorker());
    }

    private void stopAllNodes() {
        scripted.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    }

    private void startAllNodes() {
        scripted.cluster.getNodes().forEach(scripted.cluster::startNode);
        scripted.client.sleep(SETTLING_TIME);
    }

    private static void deleteMarkers(SimulatedNode node) {
        SimulatedDisk disk = node.getMachine().getDisk();
        disk.getFiles().keySet().stream()
                .filter(HistoryMarker::isMarkerName)
                .toList()
                .forEach(disk::destroyFile);
    }

    private void generateDataset(String name) {
        GenerateRequest request = new GenerateRequest(3000, "uniform", 1L, 4, null);
        scripted.client.callWithRetries("generate", api -> api.generateDataset(name, request, name));
    }
}
