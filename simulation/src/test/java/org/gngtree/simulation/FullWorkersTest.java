package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some nodes have full disks, and the others must take the files and the tasks. */
class FullWorkersTest {
    private static final int WORKER_COUNT = 30;
    private static final int CHUNK_COUNT = 8;

    /** Only the last three workers by name have space: 100 GB, or so little that they count as nearly full too. */
    @ParameterizedTest(name = "all disks are nearly full: {0}")
    @ValueSource(booleans = {false, true})
    void firstAttemptFindsTheThreeWorkersWithSpace(boolean areAllNearlyFull) {
        ScriptedCluster scripted = new ScriptedCluster(WORKER_COUNT, 1);
        scripted.runUnchecked(() -> {
            for (SimulatedNode worker : scripted.cluster.listNodes(SimulatedNode::isWorker)) {
                if (worker.getName().compareTo("worker-7") < 0) {
                    setUsableBytes(scripted, worker, 0);
                } else if (areAllNearlyFull) {
                    setUsableBytes(scripted, worker, 5_000_000);
                }
            }
            scripted.convergence.waitUntilResolved("space-is-reported", () -> findUnreportedSpace(scripted));
            SimulatedNode receiver = scripted.cluster.getNode("coordinator-0");

            long importId = scripted.client
                    .callWithRetries("begin", api -> api.beginImport("uploaded", new ImportRequest(1, 0), "key"))
                    .id();
            IntStream.range(0, CHUNK_COUNT)
                    .forEach(index -> scripted.client.callNode(receiver, api -> {
                        api.uploadChunk(importId, index, null, new byte[Float.BYTES]);
                        return true;
                    }));
            scripted.client.callNode(
                    receiver,
                    api -> api.generateDataset("generated", new GenerateRequest(1000, "uniform", 1, 2, false), "key"));
            scripted.importer.uploadDistinctRows(500);
            requireCommit(
                    scripted, scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, null, 1024, null)));
        });
    }

    @Test
    void addedWorkersUnblockABuildWhoseInputIsOnFullDisks() {
        RowFileScenario scenario = new RowFileScenario(2, 3);
        ScriptedCluster scripted = scenario.scripted;
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            replaceCapacity(scripted);
            requireCommit(scripted, scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));
            scripted.convergence.awaitStorage();
        });
    }

    @Test
    void addedWorkersUnblockTheRebuildOfALostIndexFile() {
        RowFileScenario scenario = new RowFileScenario(2, 3);
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.scripted.convergence.awaitStorage();
            scenario.destroyFile(scenario.getIndexBlob(0).name());
            scenario.scripted
                    .cluster
                    .getNodes()
                    .forEach(node -> node.getMachine().killProcess());
            List.copyOf(scenario.scripted.cluster.getNodes()).forEach(scenario.scripted.cluster::startNode);
            replaceCapacity(scenario.scripted);
            scenario.scripted.convergence.awaitStorage();
            scenario.requireAnswers();
        });
    }

    @Test
    void addedWorkersConvertTheShardsOfFullWorkers() {
        ScriptedCluster scripted = new ScriptedCluster(3, 3);
        ClusterDowngrade.useFirstIndexFormat(scripted.cluster);
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(1000);
            requireCommit(scripted, scripted.builds.submitBuildWithRowFiles(scripted.dataset));
            scripted.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            ClusterDowngrade.downgradeCluster(scripted.cluster);
            scripted.cluster.getNodes().forEach(scripted.cluster::startNode);
            replaceCapacity(scripted);

            scripted.convergence.waitUntilResolved(
                    "shards-converted",
                    () -> scripted.cluster.getCommittedCatalog().blobs().keySet().stream()
                            .filter(BlobKind.SHARD::matchesName)
                            .findFirst()
                            .orElse(null));
            scripted.convergence.awaitStorage();
        });
    }

    @Test
    void buildCommitsWhileTheCoordinatorsHaveNoUsableSpace() {
        ScriptedCluster scripted = new ScriptedCluster();
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(1000);
            scripted.cluster.listNodes(node -> !node.isWorker()).forEach(node -> setUsableBytes(scripted, node, 0));
            requireCommit(scripted, scripted.builds.submitBuild(scripted.dataset));
        });
    }

    /** Fills the disks of all workers, and adds an empty worker to each of three zones. */
    private static void replaceCapacity(ScriptedCluster scripted) {
        scripted.cluster.listNodes(SimulatedNode::isWorker).forEach(worker -> setUsableBytes(scripted, worker, 0));
        IntStream.range(0, 3).forEach(index -> scripted.cluster.addWorker("zone-" + index));
        scripted.convergence.awaitNodes();
    }

    /** Returns after two heartbeat intervals, within which every node receives the leader's view. */
    private static String findUnreportedSpace(ScriptedCluster scripted) {
        ClusterStatus status = scripted.client.callWithRetries("status", ClusterApi::getClusterStatus);
        long fullCount = status.nodes().stream()
                .filter(node -> node.usableDiskBytes() < 1_000_000)
                .count();
        scripted.client.sleep(Heartbeat.MIN_INTERVAL.multipliedBy(2));
        return fullCount == WORKER_COUNT - 3 ? null : status.toString();
    }

    private static void setUsableBytes(ScriptedCluster scripted, SimulatedNode node, long usableBytes) {
        node.getMachine()
                .getDisk()
                .fillSpace(scripted.cluster.getShape().settings().maxSubtreeBytes() + usableBytes);
    }

    private static void requireCommit(ScriptedCluster scripted, long buildId) {
        scripted.convergence.runWithDeadline(
                "build-commits",
                () -> assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED));
    }
}
