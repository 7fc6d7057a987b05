package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.DeletionRequest;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores the catalog together with copies of the workers' disks, so that no node knows what has happened since. */
class RestoredWorkersTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private boolean detectsReplacement = true;

    @Test
    void copiesThatFollowTheBackupHaveItsRows() {
        scenario.runWithVersion(() -> {
            long rowId = appendFile();
            Runnable restoreLog = scenario.cluster.backUpLog();

            restoreCluster(restoreLog, copyWorkers());

            checkRow(rowId);
        });
    }

    @Test
    @ExpectedToFail("K110: the rows that are imported between the copies of the workers and the backup are in neither")
    void copiesThatPrecedeTheBackupHaveItsRows() {
        scenario.runWithVersion(() -> {
            List<Runnable> workerRestorers = copyWorkers();
            long rowId = appendFile();

            restoreCluster(scenario.cluster.backUpLog(), workerRestorers);

            checkRow(rowId);
        });
    }

    @ParameterizedTest(name = "empty directories: {0}")
    @ValueSource(booleans = {true, false})
    void datasetWaitsForTheLastHolderOfAnEditFile(boolean areEmpty) {
        scenario.runWithVersion(() -> {
            String lateWorker = loseEditFile(2, areEmpty);

            assertThatThrownBy(() -> checkRow(150)).hasMessageContaining("such as " + lateWorker);
            // The markers survive a restart.
            scenario.stopNodesCleanly();
            scenario.cluster
                    .listNodes(node -> !node.getName().equals(lateWorker))
                    .forEach(scenario.cluster::startNode);
            scenario.client.sleep(Duration.ofMinutes(1));
            assertThatThrownBy(() -> checkRow(150)).hasMessageContaining("such as " + lateWorker);

            scenario.cluster.startNode(scenario.cluster.getNode(lateWorker));
            scenario.scripted.adoptCluster(scenario.cluster.getNode(lateWorker));
            assertThat(scenario.recoverDeletions(true).deletedRowCount()).isPositive();
            scenario.scripted.convergence.waitUntilResolved(
                    "markers",
                    () -> scenario.findFiles(List.of("")).stream()
                            .filter(name -> name.endsWith("/replaced-directory"))
                            .findFirst()
                            .orElse(null));
        });
    }

    @Test
    @ExpectedToFail(
            value = "K1142: a block-level snapshot keeps its inodes, so it counts as a witness of lost edits",
            withExceptions = AssertionError.class)
    void datasetWaitsForTheLastHolderBesideTwoSnapshots() {
        detectsReplacement = false;
        datasetWaitsForTheLastHolderOfAnEditFile(false);
    }

    @Test
    void datasetWaitsForAnAddedWorkerBesideTwoCopies() {
        scenario.runWithVersion(() -> {
            Runnable restoreLog = scenario.cluster.backUpLog();
            scenario.cluster.addWorker("zone-0");
            scenario.scripted.convergence.awaitNodes();
            List<SimulatedNode> workers = scenario.cluster.listNodes(SimulatedNode::isWorker);
            scenario.stopNodesCleanly();
            workers.subList(0, 2)
                    .forEach(worker ->
                            markReplaced(worker, worker.getMachine().getDisk().copyFiles()));
            scenario.forceRecovery(restoreLog, List.of(workers.getLast().getName()));
            scenario.client.sleep(Duration.ofMinutes(1));

            assertThatThrownBy(() -> checkRow(0)).hasMessageContaining("have not run since the recovery");
        });
    }

    /** The second replacement follows the report of its worker's former directory, so it hides no edit file. */
    @Test
    void datasetDoesNotWaitForFewerWorkersThanReplicas() {
        scenario.runWithVersion(() -> {
            String lateWorker = loseEditFile(1, false);
            assertThat(scenario.recoverDeletions(true).deletedRowCount()).isPositive();

            scenario.stopNodesCleanly();
            for (SimulatedNode node :
                    scenario.cluster.listNodes(node -> !node.getName().equals(lateWorker))) {
                if (node.isWorker()) {
                    markReplaced(node, node.getMachine().getDisk().copyFiles());
                }
                scenario.cluster.startNode(node);
            }
            scenario.client.sleep(Duration.ofMinutes(1));

            checkRow(0);
        });
    }

    /** Deletes p3 after a backup, and restores it with {@code replacedCount} holders of the edit file on other directories. Returns a further one, which is stopped. */
    private String loseEditFile(int replacedCount, boolean areEmpty) {
        Runnable restoreLog = scenario.cluster.backUpLog();
        List<SimulatedNode> workers = scenario.cluster.listNodes(SimulatedNode::isWorker);
        var copies = workers.stream()
                .map(worker -> worker.getMachine().getDisk().copyFiles())
                .toList();
        // A duplicate of the request would leave the file of its own attempt on other workers.
        DeletionRequest request = new DeletionRequest(DeletionScenario.selectPersons("p3"), null);
        scenario.client.callNode(scenario.client.drawNode(), api -> api.submitDeletion(DATASET, request, "once"));
        scenario.client.sleep(Duration.ofMinutes(2));
        List<SimulatedNode> holders = scenario.scripted.listHolders(scenario.cluster
                .getCommittedCatalog()
                .requireBlob(scenario.listEdits().getFirst().fileName()));
        scenario.stopNodesCleanly();
        holders.subList(0, replacedCount)
                .forEach(holder ->
                        markReplaced(holder, areEmpty ? new TreeMap<>() : copies.get(workers.indexOf(holder))));
        scenario.forceRecovery(restoreLog, List.of(holders.getLast().getName()));
        scenario.client.sleep(Duration.ofMinutes(1));
        return holders.getLast().getName();
    }

    /** Gives the stopped {@code worker} the {@code files}, and the marker that its server creates in a new or copied directory. */
    private void markReplaced(SimulatedNode worker, SortedMap<String, SimulatedFile> files) {
        if (detectsReplacement) {
            files.put("replaced-directory", new SimulatedFile());
        }
        worker.getMachine().getDisk().replaceFiles(files);
    }

    /** Returns for each worker an action that resets its disk to the present files. */
    private List<Runnable> copyWorkers() {
        return scenario.cluster.listNodes(SimulatedNode::isWorker).stream()
                .<Runnable>map(worker -> {
                    SimulatedDisk disk = worker.getMachine().getDisk();
                    var files = disk.copyFiles();
                    return () -> disk.replaceFiles(files);
                })
                .toList();
    }

    private void restoreCluster(Runnable restoreLog, List<Runnable> workerRestorers) {
        scenario.forceRecovery(
                () -> {
                    restoreLog.run();
                    workerRestorers.forEach(Runnable::run);
                },
                List.of());
        scenario.scripted.convergence.awaitNodes();
    }

    /** Returns the id of the file's first row. */
    private long appendFile() {
        scenario.importPlainFile("appended.csv", 1);
        return scenario.listChunks().getLast().firstId();
    }

    private void checkRow(long rowId) {
        assertThat(scenario.client
                        .callNode(scenario.cluster.getNode("coordinator-0"), api -> api.getRow(DATASET, rowId))
                        .id())
                .isEqualTo(rowId);
    }
}
