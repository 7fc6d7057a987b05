package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.util.List;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores the catalog together with copies of the workers' disks, so that no node knows what has happened since. */
class RestoredWorkersTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());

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
