package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.Waiting;
import org.junit.jupiter.api.Test;

/** Repair and the operator's procedures, under load. */
@FaultTest
class MaintenanceIT {
    @Test
    @FullSuiteOnly
    void keepsEveryPromiseWithoutFaults() throws Exception {
        Scenario.runScenario(
                "no_faults",
                scenario -> scenario.requireQueries(List.of(), () -> {
                    for (int round = 0; round < 4; round++) {
                        scenario.awaitWrites();
                    }
                }));
    }

    @Test
    @FullSuiteOnly
    void movesAllDataFromDrainedToAddedWorkers() throws Exception {
        Scenario.runScenario("drain_and_add", 2, scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            List<NodeProcess> drained = cluster.getWorkers().subList(0, 3);
            scenario.requireQueries(drained, () -> {
                List<NodeProcess> added = List.of(cluster.addWorker(), cluster.addWorker());
                for (NodeProcess worker : drained) {
                    cluster.sendAdminRequest("PUT", "/v1/nodes/" + worker + "/draining?enabled=true");
                }
                for (NodeProcess worker : drained) {
                    Waiting.waitUntil(worker + " to be empty", () -> cluster.getBlobCount(worker) == 0);
                }
                scenario.logEvent("drained " + drained);
                // Three workers can hold all replicas of a file, so their loss exposes an incomplete drain.
                NodeProcess.killProcesses(drained);
                for (NodeProcess worker : drained) {
                    worker.getDisk().eraseFiles();
                    cluster.removeNode(worker);
                }
                scenario.awaitWrites();
                assertThat(added)
                        .allMatch(worker ->
                                !worker.getDisk().listBlobs(".*-index-.*").isEmpty());
            });
            scenario.awaitRepair();
        });
    }

    @Test
    @FullSuiteOnly
    void replacesEveryCoordinator() throws Exception {
        Scenario.runScenario("replace_coordinators", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            scenario.requireQueries(cluster.getCoordinators(), () -> {
                for (NodeProcess coordinator : cluster.getCoordinators()) {
                    coordinator.killProcess();
                    coordinator.getDisk().eraseFiles();
                    cluster.removeNode(coordinator);
                    scenario.logEvent("removed " + coordinator);
                    scenario.awaitWrites();
                    cluster.readmitCoordinator(coordinator);
                    cluster.addCoordinator(coordinator);
                }
            });
        });
    }

    @Test
    @FullSuiteOnly
    void repairsReplicasOfDeadWorkers() throws Exception {
        Scenario.runScenario("permanent_loss", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            // One worker per zone, so without repair some file loses all three replicas.
            List<NodeProcess> lost = cluster.getWorkers().subList(0, ProcessCluster.ZONE_COUNT);
            scenario.allowDamagedFiles();
            scenario.requireQueries(lost, () -> {
                for (NodeProcess worker : lost) {
                    worker.killProcess();
                    scenario.logEvent("lost " + worker);
                    Waiting.waitUntil(worker + " to hold no replica", () -> cluster.getBlobCount(worker) == 0);
                    scenario.awaitRepair();
                }
            });
        });
    }

    @Test
    void rebuildsShardThatLostAllReplicas() throws Exception {
        Scenario.runScenario("shard_lost", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            scenario.allowDamagedFiles();
            // The workload's next builds must not retire the damaged version before it is rebuilt.
            cluster.sendAdminRequest("PUT", "/v1/datasets/history/retention?version_count=100");
            String shard = scenario.getObserver().getLatestCommit().id() + "-index-0-.*";
            List<String> originalHashes = findHashes(cluster, shard);
            assertThat(originalHashes).hasSizeGreaterThanOrEqualTo(3);
            for (NodeProcess worker : cluster.getWorkers()) {
                for (Path file : worker.getDisk().listBlobs(shard)) {
                    worker.getDisk().truncateFile(file, Files.size(file) / 2);
                }
            }
            scenario.logEvent("truncated every replica of " + shard);
            Waiting.waitUntil(
                    shard + " to be rebuilt", () -> findHashes(cluster, shard).size() >= 3);
            assertThat(findHashes(cluster, shard)).containsOnly(originalHashes.getFirst());
            scenario.awaitRepair();
        });
    }

    private static List<String> findHashes(ProcessCluster cluster, String namePattern) throws IOException {
        List<String> hashes = new ArrayList<>();
        for (NodeProcess worker : cluster.getWorkers()) {
            worker.getDisk().hashVersionFiles().entrySet().stream()
                    .filter(file -> file.getKey().matches(namePattern))
                    .forEach(file -> hashes.add(file.getValue()));
        }
        return hashes;
    }
}
