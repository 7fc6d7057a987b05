package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.workload.Importer;
import org.junit.jupiter.api.Test;

/** A build that waits must not block the builds of other datasets, and must commit once its resource returns. */
class BuildQueueTest {
    private static final long RESERVED_DISK_BYTES = 64 << 20;

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final DatasetHistory otherDataset = new DatasetHistory(scripted.cluster.getTrace(), "other", 2);

    @Test
    void smallBuildOvertakesOneThatDoesNotFitTheDisks() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(20_000, false);
            new Importer(scripted.cluster, otherDataset).uploadFiles(100, false);
            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            workers.forEach(worker -> worker.getMachine().getDisk().fillSpace(RESERVED_DISK_BYTES + 200_000));
            scripted.client.sleep(Duration.ofSeconds(5));

            checkOvertaking(
                    BuildState.QUEUED,
                    () -> workers.forEach(
                            worker -> worker.getMachine().getDisk().freeSpace()));
        });
    }

    @Test
    void buildOvertakesARunningOneWhoseInputIsUnreachable() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(1000, false);
            // A retried upload can leave a fourth copy, from which the leader would restore the input.
            scripted.convergence.awaitStorage();
            List<SimulatedNode> holders = scripted.listHolders(scripted.findFirstChunk());
            holders.forEach(holder -> holder.getMachine().killProcess());
            scripted.cluster.addWorker(holders.getFirst().getDescriptor().zone());
            scripted.client.sleep(Duration.ofSeconds(15));
            new Importer(scripted.cluster, otherDataset).uploadFiles(100, false);

            checkOvertaking(BuildState.RUNNING, () -> holders.forEach(scripted.cluster::startNode));
        });
    }

    /** The new leader has no heartbeat of any worker when it finds the queued build. */
    @Test
    void missingDiskReportsAreNoShortage() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(100, false);
            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            workers.forEach(worker -> worker.getMachine().getProcess().pauseProcess());
            scripted.cluster.getLogGroup().deposeLeader();
            List<String> reasons = recordWaitingReasons();

            long buildId = scripted.builds.submitBuild(scripted.dataset);
            scripted.client.sleep(Duration.ofMillis(100));
            workers.forEach(worker -> worker.getMachine().getProcess().resumeProcess());

            assertThat(awaitBuild(buildId).version()).isEqualTo(1);
            assertThat(reasons).noneMatch(reason -> reason.contains("disk space"));
        });
    }

    @Test
    void firstHeartbeatReportsTheDiskSpace() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(100, false);
            restartNodes(scripted.cluster.listNodes(SimulatedNode::isWorker));

            for (int pollCount = 0; pollCount < 30; pollCount++) {
                scripted.client.sleep(Duration.ofMillis(100));
                assertThat(scripted.client
                                .callNode(scripted.cluster.getNode("coordinator-0"), ClusterApi::getClusterStatus)
                                .nodes())
                        .filteredOn(node -> node.role() == NodeRole.WORKER)
                        .hasSize(5)
                        .allSatisfy(node -> assertThat(node.usableDiskBytes()).isPositive());
            }
        });
    }

    private void restartNodes(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.getMachine().killProcess());
        nodes.forEach(scripted.cluster::startNode);
    }

    private List<String> recordWaitingReasons() {
        List<String> reasons = new ArrayList<>();
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (command instanceof BuildCommands.ReportProgress report) {
                    reasons.add(String.valueOf(report.progress().waitingReason()));
                }
            }
        });
        return reasons;
    }

    private void checkOvertaking(BuildState waitingState, Runnable recovery) {
        long firstId = scripted.builds.submitBuild(scripted.dataset);
        long secondId = scripted.builds.submitBuild(scripted.dataset);

        assertThat(awaitBuild(scripted.builds.submitBuild(otherDataset)).version())
                .isEqualTo(1);
        scripted.client.sleep(Duration.ofSeconds(30));
        BuildStatus waiting = scripted.builds.getStatus(firstId);
        assertThat(waiting.state()).isEqualTo(waitingState);
        assertThat(waiting.waitingReason()).isNotNull();
        assertThat(scripted.builds.getStatus(secondId).state()).isEqualTo(BuildState.QUEUED);
        recovery.run();

        assertThat(awaitBuild(firstId).version()).isEqualTo(1);
        assertThat(awaitBuild(secondId).version()).isEqualTo(2);
    }

    private BuildStatus awaitBuild(long buildId) {
        scripted.convergence.runWithDeadline("builds-finish", () -> scripted.builds.awaitBuild(buildId));
        return scripted.builds.getStatus(buildId);
    }
}
