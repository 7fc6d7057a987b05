package org.gngtree.system.fault;

import java.util.List;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.history.OperationType;
import org.junit.jupiter.api.Test;

/** Faults while clients also delete rows, rebuild their dataset and read it on every node. */
@FaultTest
class DeletionFaultIT {
    private static final int DELETIONS_PER_STAGE = 4;

    @Test
    void hidesDeletedRowsWhenNodesAreKilledAndAllLosePower() throws Exception {
        Scenario.runScenario("deletion", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            scenario.startDeletions();
            awaitDeletions(scenario);

            List<NodeProcess> killed =
                    List.of(cluster.getLeader(), cluster.getWorkers().getFirst());
            scenario.requireQueries(killed, () -> {
                NodeProcess.killProcesses(killed);
                scenario.logEvent("killed " + killed);
                awaitDeletions(scenario);
            });
            cluster.startNodes(killed);
            awaitDeletions(scenario);

            scenario.losePowerEverywhere("an acknowledged deletion");
            awaitDeletions(scenario);
        });
    }

    /** Each fault follows the first request of an export or the upload of a restore, while rows are deleted and corrected. */
    @Test
    @FullSuiteOnly
    void restoresExportsThatAreInterruptedByKillsAndPowerLoss() throws Exception {
        Scenario.runScenario("export", scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            scenario.startDeletions();
            scenario.startExports();
            for (OperationType moment : List.of(OperationType.BEGIN_EXPORT, OperationType.UPLOAD_RESTORE_PART)) {
                List<NodeProcess> killed =
                        List.of(cluster.getLeader(), cluster.getWorkers().getFirst());
                scenario.getObserver().awaitSuccess(moment);
                NodeProcess.killProcesses(killed);
                scenario.logEvent("killed " + killed + " after " + moment);
                scenario.getObserver().awaitSuccess(OperationType.QUERY_RESTORED_ROWS);
                cluster.startNodes(killed);

                scenario.getObserver().awaitSuccess(moment);
                scenario.losePowerEverywhere(moment.toString());
                scenario.getObserver().awaitSuccess(OperationType.QUERY_RESTORED_ROWS);
            }
        });
    }

    private static void awaitDeletions(Scenario scenario) throws Exception {
        for (int count = 0; count < DELETIONS_PER_STAGE; count++) {
            scenario.getObserver().awaitSuccess(OperationType.DELETE_ROWS);
        }
    }
}
