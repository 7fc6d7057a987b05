package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.gngtree.api.ClusterStatus;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.harness.Waiting;
import org.junit.jupiter.api.Test;

/** Abandons one forced recovery of a cluster of nine nodes with TLS, and completes another with a power loss in each step. */
@FaultTest
class ForcedRecoveryIT {
    private static final int APPEND_ROW_COUNT = 100;

    private ProcessCluster cluster;
    private Cli cli;
    private int acknowledgedRowCount;

    @Test
    @FullSuiteOnly
    void keepsAcknowledgedRowsThroughAbandonedAndInterruptedRecoveries() throws Exception {
        Path directory = TestDirectories.createRunDirectory("forced_recovery");
        try (ProcessCluster started = new ProcessCluster(directory, 0)) {
            cluster = started;
            cli = cluster.createCli();
            cluster.startNodes(cluster.getNodes());
            appendRows();

            restartMajorityBesideAbandonedRecovery();
            UUID clusterId = recoverWithPowerLosses(directory.resolve("configuration"));

            appendRows();
            cli.runCommand("build", "submit", "prints", "--wait");
            assertThat(cli.runJsonCommand("verify", "prints")
                            .required("row_count")
                            .asInt())
                    .isEqualTo(acknowledgedRowCount);
            ClusterStatus status = cluster.getClusterStatus();
            assertThat(status.clusterId()).isEqualTo(clusterId);
            assertThat(status.voters()).hasSize(3);
        }
        cluster.deleteData();
    }

    private void restartMajorityBesideAbandonedRecovery() throws Exception {
        List<NodeProcess> majority = cluster.getCoordinators().subList(0, 2);
        NodeProcess abandoned = cluster.getCoordinators().getLast();
        abandoned.killProcess();
        forceRecovery(abandoned);
        appendRows();
        abandoned.startProcess();

        NodeProcess.killProcesses(majority);
        cluster.startNodes(majority);

        appendRows();
        assertThat(Waiting.waitForValue("the status of " + abandoned, () -> cluster.findNodeStatus(abandoned)))
                .matches(status -> !status.voting() && !status.ready() && status.catalogRevision() == 0);
    }

    /** Coordinator-0 has every acknowledged command, because the abandoned member acknowledges none. */
    private UUID recoverWithPowerLosses(Path configurationDirectory) throws Exception {
        NodeProcess recovered = cluster.getCoordinators().getFirst();
        List<NodeProcess> lost = cluster.getCoordinators().subList(1, 3);
        cutPower(cluster.getCoordinators());
        for (NodeProcess coordinator : lost) {
            coordinator.getDisk().eraseFiles();
        }
        interruptRecovery(recovered);
        UUID clusterId = forceRecovery(recovered);
        cutPower(List.of(recovered));

        Object[] adoption = {"adopt", clusterId, "--configuration", configurationDirectory, "--retry-timeout=180"};
        startProcesses();
        Process interrupted = cli.createProcess(adoption).start();
        try {
            Waiting.waitUntil(
                    "the first adoption by a worker",
                    () -> cluster.getWorkers().stream()
                            .anyMatch(worker -> !worker.getDisk()
                                    .listBlobs("applied-.*" + clusterId + ".*")
                                    .isEmpty()));
        } finally {
            interrupted.destroyForcibly().waitFor();
        }
        cutPower(cluster.getNodes());
        startProcesses();
        assertThat(cli.runJsonCommand(adoption).required("adopted_count").asInt())
                .isEqualTo(9);

        cli.runCommand("node", "add", lost.getFirst());
        cutPower(cluster.getCoordinators());
        startProcesses();
        cli.runCommand("node", "add", lost.getLast());
        cluster.startNodes(cluster.getNodes());
        return clusterId;
    }

    /** Cuts the power after the log has got its new id, and before it has its new entry. */
    private void interruptRecovery(NodeProcess coordinator) throws Exception {
        List<String> formerIds = coordinator.getDisk().listClusterIds();
        coordinator.getFaults().setSyncDelay(Duration.ofMillis(300));
        Process command = coordinator.startCommand("--force-recovery");
        Waiting.waitUntil(
                "a new cluster id",
                () -> !formerIds.containsAll(coordinator.getDisk().listClusterIds()));
        assertThat(command.destroyForcibly().waitFor()).isNotZero();
        coordinator.getFaults().clearFaults();
        cutPower(List.of(coordinator));
    }

    private static UUID forceRecovery(NodeProcess coordinator) throws Exception {
        assertThat(coordinator.startCommand("--force-recovery").waitFor()).isZero();
        return UUID.fromString(coordinator.getDisk().listClusterIds().getFirst());
    }

    private void startProcesses() throws Exception {
        for (NodeProcess node : cluster.getNodes()) {
            node.startProcess();
        }
    }

    private static void cutPower(List<NodeProcess> nodes) throws Exception {
        NodeProcess.killProcesses(nodes);
        for (NodeProcess node : nodes) {
            node.getDisk().discardUnsyncedWrites();
        }
    }

    private void appendRows() throws Exception {
        cli.runCommand("dataset", "generate", "prints", "--count", APPEND_ROW_COUNT, "--dimension", 2);
        acknowledgedRowCount += APPEND_ROW_COUNT;
    }
}
