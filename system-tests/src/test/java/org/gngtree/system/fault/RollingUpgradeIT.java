package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterStatus;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.NextProgram;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.Waiting;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Follows the manual's upgrade to the {@link NextProgram}, the reversal of one zone and its finalization, under load. */
@FaultTest
class RollingUpgradeIT {
    private static final Path PREVIOUS = Cli.DEFAULT.program();
    private static final int CURRENT_ROW_FILE_VERSION = 2;

    private Path next;
    private Scenario scenario;
    private ProcessCluster cluster;
    private Cli cli;

    @Test
    @FullSuiteOnly
    void failsNoQueryAndLosesNoBuild() throws Exception {
        next = NextProgram.buildProgram(Path.of("target", "next-program"));
        Scenario.runScenario("rolling_upgrade", started -> {
            scenario = started;
            cluster = started.getCluster();
            cli = cluster.createCli();
            cluster.sendAdminRequest("PUT", "/v1/datasets/history/retention?version_count=10");
            // Each half has a whole zone, and one worker of zone-1.
            NodeProcess middleWorker = cluster.getWorkers().get(1);
            List<NodeProcess> firstHalf = cluster.getWorkers().stream()
                    .filter(worker ->
                            worker == middleWorker || listZone("zone-0").contains(worker))
                    .toList();
            List<NodeProcess> secondHalf = cluster.getWorkers().stream()
                    .filter(worker -> !firstHalf.contains(worker))
                    .toList();

            replaceProgram("zone-0", listZone("zone-0"), next);
            replaceProgram(middleWorker.getName(), List.of(middleWorker), next);
            BuildStatus mixedBuild = awaitBuildOfBothHalves(firstHalf, secondHalf);
            checkServedWithout(secondHalf, mixedBuild);
            checkServedWithout(firstHalf, mixedBuild);
            replaceProgram("zone-1", listZone("zone-1"), next);
            replaceProgram("zone-2", listZone("zone-2"), next);
            checkProgram(2, CURRENT_ROW_FILE_VERSION);

            // These nodes now read files and log entries that only the next program has written.
            replaceProgram("zone-0", listZone("zone-0"), PREVIOUS);
            assertThat(cli.tryCommand("cluster", "finalize-upgrade").errors())
                    .contains("feature level 3 is not supported by coordinator-0, worker-0, worker-3;");
            scenario.awaitWrites();
            replaceProgram("zone-0", listZone("zone-0"), next);

            scenario.requireQueries(List.of(), () -> {
                cli.runCommand("cluster", "finalize-upgrade");
                checkProgram(3, NextProgram.ROW_FILE_VERSION);
            });
            checkPreviousProgramEnds();
        });
    }

    /** Like the operator, it relies on the status alone, and does not wait for the nodes that it starts. */
    private void replaceProgram(String name, List<NodeProcess> nodes, Path program) throws Exception {
        cli.runCommand("cluster", "upgrade-status", "--wait", name);
        scenario.logEvent("starting " + program + " on " + nodes);
        scenario.requireQueries(nodes, () -> {
            NodeProcess.killProcesses(nodes);
            for (NodeProcess node : nodes) {
                node.setProgram(program);
                node.startProcess();
            }
            cli.runCommand("cluster", "upgrade-status", "--wait");
        });
    }

    /** The worker that has built a shard has its row file. */
    private BuildStatus awaitBuildOfBothHalves(List<NodeProcess> firstHalf, List<NodeProcess> secondHalf)
            throws Exception {
        BuildStatus build = awaitLaterBuild();
        cluster.sendAdminRequest("PUT", "/v1/datasets/history/pins/" + build.version());
        assertThat(List.of(firstHalf, secondHalf))
                .allMatch(half -> !listRowFiles(half, build).isEmpty());
        return build;
    }

    private void checkServedWithout(List<NodeProcess> workers, BuildStatus build) throws Exception {
        Waiting.waitUntil("a replica of each file in each zone", () -> {
            ClusterStatus status = cluster.getClusterStatus();
            return status.underReplicatedBlobCount() == 0 && status.zoneViolationCount() == 0;
        });
        NodeProcess.killProcesses(workers);
        for (NodeProcess worker : cluster.getWorkers()) {
            if (worker.isStarted()) {
                assertThat(scenario.measureAllRows(worker, build.version())).matches(Operation::hasSucceeded);
            }
        }
        cluster.startNodes(workers);
    }

    private void checkProgram(int featureLevel, int rowFileVersion) throws Exception {
        JsonNode status = cli.runJsonCommand("cluster", "upgrade-status");
        assertThat(status.required("feature_level").asInt()).isEqualTo(featureLevel);
        assertThat(status.findValuesAsString("release")).hasSize(9).containsOnly(NextProgram.RELEASE);
        List<Path> rowFiles = listRowFiles(cluster.getWorkers(), awaitLaterBuild());
        assertThat(rowFiles).isNotEmpty();
        for (Path file : rowFiles) {
            assertThat(ByteBuffer.wrap(Files.readAllBytes(file))
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .getInt(Integer.BYTES))
                    .as("format version of %s", file)
                    .isEqualTo(rowFileVersion);
        }
    }

    private void checkPreviousProgramEnds() throws Exception {
        List<NodeProcess> nodes = listZone("zone-0");
        cli.runCommand("cluster", "upgrade-status", "--wait", "zone-0");
        scenario.requireQueries(nodes, () -> {
            NodeProcess.killProcesses(nodes);
            for (NodeProcess node : nodes) {
                node.setProgram(PREVIOUS);
                node.startProcess();
            }
            for (NodeProcess node : nodes) {
                Waiting.waitUntil(node + " to exit", node::hasExitedByItself);
                assertThat(node.readLog())
                        .anyMatch(line -> line.startsWith("gngtree: " + node
                                + " supports feature levels 1 to 2, but the cluster has feature level 3"));
                node.setProgram(next);
            }
            cluster.startNodes(nodes);
        });
    }

    /** Returns a committed build that was submitted after this call. */
    private BuildStatus awaitLaterBuild() throws Exception {
        scenario.getObserver().awaitSuccess(OperationType.SUBMIT_BUILD);
        long latestBuildId = scenario.getObserver().getLatestBuildId();
        Waiting.waitUntil(
                "a commit after build " + latestBuildId,
                () -> scenario.getObserver().getLatestCommit().id() > latestBuildId);
        return scenario.getObserver().getLatestCommit();
    }

    private static List<Path> listRowFiles(List<NodeProcess> workers, BuildStatus build) {
        return workers.stream()
                .flatMap(worker -> worker.getDisk().listBlobs(build.id() + "-rows-.*").stream())
                .toList();
    }

    private List<NodeProcess> listZone(String zone) {
        return cluster.getNodes().stream()
                .filter(node -> node.getConfiguration().zone().equals(zone))
                .toList();
    }
}
